"""A tapped fleet whose channel has several shards."""

from __future__ import annotations

import json
import subprocess
from pathlib import Path

from fleet import Json, connect, free_port
from rival import Tap
from tapped import Tapped, heard


class Sharded(Tapped):
    def __init__(self, home: Path, scenario: Path, count: int, clock: str = "virtual") -> None:
        super().__init__(home, scenario)
        ports: set[int] = set()
        while len(ports) < count:
            ports.add(free_port())
        self.clock, self.addresses = clock, [f"127.0.0.1:{it}" for it in ports]
        self.shards: dict[int, subprocess.Popen[bytes]] = {}
        self.shard_of: dict[int, int] = {}

    def ask(self, shard: int, request: Json) -> Json:
        with connect(self.home / f"air-{shard}" / "control.sock", 60) as sock:
            sock.sendall(json.dumps(request).encode() + b"\n")
            return json.loads(sock.makefile().readline())

    def steer(self, request: Json) -> Json:
        answers = [self.ask(it, request) for it in self.shards]
        return answers[0]

    def start_shard(self, shard: int, *options: object) -> None:
        args = ["channel", self.scenario, "--dir", self.home / f"air-{shard}", "--patience", 1]
        args += ["--clock", self.clock, "--tap", "csv", "--snaplen", 8, "--shard", shard]
        args += ["--listen", self.addresses[shard], "--shards", ",".join(self.addresses)]
        self.shards[shard] = self.spawn(f"shard-{shard}", [*args, *options])
        self.until(lambda: self.ask(shard, "status"), "a shard did not start")

    def kill_shard(self, shard: int) -> None:
        self.shards[shard].kill()
        self.shards.pop(shard).wait()

    def start_channel(self) -> None:
        for shard in range(len(self.addresses)):
            self.start_shard(shard, "--hold")
            self.shard_of |= dict.fromkeys(self.ask(shard, "status")["status"]["absent"], shard)

    def kill_channel(self) -> None:
        for shard in list(self.shards):
            self.kill_shard(shard)

    def start(self, *ids: int, wait: bool = True) -> None:
        for id in ids:
            air = self.home / f"air-{self.shard_of[id]}"
            self.procs[id] = self.spawn(str(id), ["station", self.folders[id], "--channel", air])

        def are_attached() -> bool:
            statuses = [self.ask(it, "status")["status"] for it in self.shards]
            return not any({*ids} & {*it["absent"]} for it in statuses)

        if wait:
            self.until(are_attached, "the stations did not attach")

    def tap(self, run: int) -> Tap:
        return {row for path in self.home.glob(f"air-*/tap/run-{run}.csv") for row in heard(path)}
