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
AIR = "air"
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
    """A process and all that it starts, which fail together."""

    def __init__(self, *arguments: object) -> None:
        self.command = [sys.executable, "-m", "faults", *map(str, arguments)]
        self.is_linked = asyncio.Event()
        self.is_linked.set()

    def start(self) -> None:
        self.process = subprocess.Popen(self.command, start_new_session=True)

    def signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    async def link(self, port: int, channel: int) -> asyncio.Server:
        """Passes its stations' bytes to the channel and back, and holds them during a partition."""

        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    await self.is_linked.wait()
                    sink.write(data)
                    await sink.drain()
            sink.close()

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                await self.is_linked.wait()
                back, onward = await asyncio.open_connection("127.0.0.1", channel)
                await asyncio.gather(pump(reader, onward), pump(back, writer))
            writer.close()

        return await asyncio.start_server(serve, "127.0.0.1", port)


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
                node.process.wait()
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
    live = ["--program", args.program, "--record", args.record, args.scenario]
    air = ["--dir", args.fleet / AIR, "--listen", f"127.0.0.1:{args.port}", "--clock", args.clock]
    nodes = {AIR: Node("air", *live, *air, "--pace", args.pace)}
    stations, epochs, links = sorted(args.fleet.glob("station-*")), iter(args.epoch), []
    for index, name in enumerate(EVERY_NODE):
        folder, port = args.fleet / name, args.port + 1 + index
        folder.mkdir()
        for station in stations[index::NODES]:
            station.rename(folder / station.name)
        host = [folder, "--name", name, "--channel", f"127.0.0.1:{port}"]
        epoch = ["--epoch", it] if (it := next(epochs, None)) else []
        nodes[name] = Node("host", *live, *host, *epoch)
        links.append(await nodes[name].link(port, args.port))
    try:
        for node in nodes.values():
            node.start()
        await strike(nodes, args.record, Scenario(args.scenario).runs)
        return not any([await asyncio.to_thread(it.process.wait) for it in nodes.values()])
    finally:
        for node in nodes.values():
            node.signal(signal.SIGKILL)
