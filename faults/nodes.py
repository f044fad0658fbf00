"""Plays the test of several machines on one. Each node is a `host` with a link of its own."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from argparse import Namespace
from contextlib import suppress
from pathlib import Path

from .log import Log
from .scenario import Scenario

NODES = 8
AIR, HERE = "air", "127.0.0.1"
EVERY_NODE = [str(it) for it in range(NODES)]
# Each fault's kind, its nodes, and its start and end in sixtieths of the scenario's runs. A power cut
# ends at once, but for the time that the stations take to start.
FAULTS = [
    ("power", ["3"], 8.5, 0),
    ("partition", ["2"], 12.5, 21.5),
    ("freeze", ["4"], 25.4, 27.1),
    ("partition", ["5", "6"], 30.3, 32.2),
    ("power", ["7"], 43.2, 0),
    ("power", [AIR], 46.7, 0),
    ("power", [AIR, *EVERY_NODE], 49.5, 0),
]


class Node:
    """Processes and all that they start, which fail together."""

    def __init__(self) -> None:
        self.commands: list[list[str]] = []
        self.is_linked = asyncio.Event()
        self.is_linked.set()

    def start(self) -> None:
        self.processes = [subprocess.Popen(it, start_new_session=True) for it in self.commands]

    def signal(self, number: signal.Signals) -> None:
        for process in self.processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, number)

    def has_failed(self) -> bool:
        return sum(it.wait() != 0 for it in self.processes) > 0


async def link(ends: list[Node], port: int, host: str = HERE) -> asyncio.Server:
    """Passes bytes to a port and back, and holds them while either end is partitioned."""

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                await asyncio.gather(*(it.is_linked.wait() for it in ends))
                sink.write(data)
                await sink.drain()
        sink.close()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            await asyncio.gather(*(it.is_linked.wait() for it in ends))
            back, onward = await asyncio.open_connection(host, port)
            await asyncio.gather(pump(reader, onward), pump(back, writer))
        writer.close()

    return await asyncio.start_server(serve, HERE)


async def reach(record: Path, moment: float) -> None:
    """Waits until the channel's log has come to a moment, in runs."""
    while True:
        with suppress(OSError, ValueError, LookupError), (record / "air.jsonl").open("rb") as file:
            file.seek(max(file.seek(0, os.SEEK_END) - 4096, 0))
            now = json.loads(file.readlines()[-1])
            if now["run"] + now["slot"] / now["slots"] >= moment:
                return
        await asyncio.sleep(0.02)


async def strike(nodes: dict[str, Node], record: Path, runs: int) -> None:
    notes = Log(record / "notes.jsonl")
    for kind, names, start, end in FAULTS:
        struck = [nodes[it] for it in names]
        await reach(record, start * runs / 60)
        if kind == "power":
            for node in struck:
                node.signal(signal.SIGKILL)
                node.has_failed()
            await asyncio.sleep(1)
            for node in struck:
                node.start()
            continue
        notes.add("fault", kind=kind, hosts=names)
        for node in struck:
            node.is_linked.clear() if kind == "partition" else node.signal(signal.SIGSTOP)
        await reach(record, end * runs / 60)
        for node in struck:
            node.is_linked.set() if kind == "partition" else node.signal(signal.SIGCONT)
        notes.add("healed", kind=kind, hosts=names)


async def play(args: Namespace) -> bool:
    """Deals the fleet's folders out to the nodes, and plays. Returns whether every node ended well."""
    nodes, links = {name: Node() for name in [AIR, *EVERY_NODE]}, []
    stations, epochs = sorted(args.fleet.glob("station-*")), iter(args.epoch)

    def record(name: str) -> Path:
        return Path(args.record / name if args.shards else args.record)

    def add(name: str, command: str, *arguments: object) -> None:
        live = [command, "--program", args.program, "--record", record(name), args.scenario]
        nodes[name].commands.append(
            [sys.executable, "-m", "faults", *map(str, live + [*arguments])]
        )

    def add_air(name: str, port: int, *options: str) -> None:
        place = ["--dir", args.fleet / f"air-{name}", "--listen", f"{HERE}:{port}"]
        add(name, "air", *place, "--clock", args.clock, "--pace", args.pace, *options)

    async def address(port: int, *ends: str) -> str:
        links.append(await link([nodes[it] for it in ends], port))
        return f"{HERE}:{links[-1].sockets[0].getsockname()[1]}"

    if not args.shards:
        add_air(AIR, args.port)
    for index, name in enumerate(EVERY_NODE):
        if args.shards:
            shards = ",".join([await address(args.port + int(it), name, it) for it in EVERY_NODE])
            add_air(name, args.port + index, f"--option=shards={shards}", f"--option=shard={name}")
            folder, channel = args.fleet, args.fleet / f"air-{name}"
        else:
            folder, channel = args.fleet / name, await address(args.port, name)
            folder.mkdir()
            for station in stations[index::NODES]:
                station.rename(folder / station.name)
        epoch = ["--epoch", it] if (it := next(epochs, None)) else []
        add(name, "host", folder, "--name", name, "--channel", channel, "--load", args.load, *epoch)
    try:
        for node in nodes.values():
            node.start()
        await strike(nodes, record("0"), Scenario(args.scenario).runs)
        return not any([await asyncio.to_thread(it.has_failed) for it in nodes.values()])
    finally:
        for node in nodes.values():
            node.signal(signal.SIGKILL)
