"""The channel's machine: runs the channel, logs its clock, and plays the cuts and the moves."""

import json
import random
import socket
import subprocess
import time
from argparse import Namespace
from pathlib import Path
from typing import Any

from .backlog import Backlog
from .log import Line, Log
from .scenario import Scenario

SAMPLE_S = 0.02
# Long enough for every host to see a deadline.
LINGER_S = 2


class Channel:
    def __init__(self, program: str, folder: Path, options: list[str], record: Path) -> None:
        self.program = program
        self.folder = folder
        self.log = Log(record / "air.jsonl")
        self.arguments = ["channel", "--dir", str(folder), "--hold", *options]
        self.stderr = (record / "air.log").open("ab")
        self.last_sample: Line = {}

    def start(self) -> None:
        self.log.add("start")
        self.process = subprocess.Popen([self.program, *self.arguments], stderr=self.stderr)
        while True:
            if self.process.poll() is not None:
                raise SystemExit(f"the channel ended: see {self.stderr.name}")
            with socket.socket(socket.AF_UNIX) as control:
                if control.connect_ex(str(self.folder / "control.sock")) == 0:
                    self.control = control.makefile("rw")
                    return
            time.sleep(SAMPLE_S)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def ask(self, request: object) -> Any:
        print(json.dumps(request), file=self.control, flush=True)
        reply = json.loads(self.control.readline())
        if "error" in reply:
            raise SystemExit(f"the channel refused a request: {reply}")
        return reply

    def sample(self) -> Line:
        """The channel's status, logged if the time or who is on the air has changed."""
        time.sleep(SAMPLE_S)
        while not (status := self.ask("status")["status"])["timing"]:
            time.sleep(SAMPLE_S)
        now = {"run": -1, "slot": 0} if status["time"] == "BeforeFirstRun" else status["time"]["At"]
        sample: Line = now | {"slots": status["timing"]["slots_per_run"], "held": status["held"]}
        sample["away"] = status["absent"] + status["unresponsive"]
        if sample != self.last_sample:
            self.last_sample = sample
            self.log.add("clock", **sample, planned_slots=status["counts"]["planned_slots"])
        return sample


def play(args: Namespace) -> None:
    options = [str(args.scenario), "--listen", args.listen, "--clock", args.clock]
    options += ["--patience", "3", *(f"--{it}" for it in args.option)]
    channel = Channel(args.program, args.dir, options, args.record)
    log, scenario = channel.log, Scenario(args.scenario)
    if args.previous and not any(it["type"] == "upgrade" for it in log.earlier):
        channel.program = args.previous
    channel.start()
    try:
        if not log.earlier:
            log.add("stations", stations=channel.ask("status")["status"]["absent"])
            while channel.sample()["away"] or channel.ask("status")["status"]["absent_shards"]:
                pass
        while (run := run_to_play(channel.sample())) < scenario.runs:
            if channel.program != args.program and run >= args.upgrade_at:
                time.sleep(LINGER_S)
                channel.kill()
                channel.program = args.program
                log.add("upgrade")
                channel.start()
            began = time.time()
            is_killed = args.kill_channel and run % args.kill_channel == args.kill_channel - 1
            kill_at = run + random.Random(run).random() if is_killed and not log.earlier else None
            play_run(channel, scenario, run, kill_at)
            # A shard that has skipped to the others' time must not hold them up.
            while time.time() < began + args.pace and channel.sample()["run"] == run:
                pass
            while args.wait_for and Backlog(args.record, args.wait_for).read() <= run + 1:
                channel.sample()
        time.sleep(LINGER_S)
        log.add("end")
    finally:
        channel.kill()


def run_to_play(now: Line) -> int:
    return int(now["run"] + (now["run"] < 0 or now["slot"] >= now["slots"]))


def play_run(channel: Channel, scenario: Scenario, run: int, kill_at: float | None) -> None:
    places = scenario.places(run).items()
    channel.ask({"move": [[it, {"x_m": x, "y_m": y}] for it, (x, y) in places]})
    channel.ask({"hold-at": {"At": {"run": run, "slot": channel.sample()["slots"]}}})
    sides: list[list[int]] | None = None
    while not (now := channel.sample())["held"]:
        at = now["run"] + now["slot"] / now["slots"]
        if kill_at is not None and at >= kill_at:
            channel.kill()
            channel.start()
            return play_run(channel, scenario, run, None)
        due = [it.stations for it in scenario.faults if it.kind == "cut" and it.at <= at < it.until]
        if due != sides:
            for side in due + (sides or []):
                channel.log.add("cut", run=run, stations=side)
            channel.ask({"set-cuts": due})
            sides = due
    channel.ask({"set-cuts": []})
