"""The processes of a season, its clock and its record. They live in the working directory."""

import asyncio
import csv
import json
import math
import os
import random
import shutil
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from ..air import Channel
from ..log import Line, Log
from ..nodes import HERE, Node, link
from ..process import Process
from ..station import Station

# No other process has this loopback address, and Linux hands out no port so low by itself.
BROKER = socket.inet_ntoa((0x7F800000 | os.getpid()).to_bytes(4, "big")), 11883
# Only ends a play that would hang.
LONGEST_WAIT_S = 300
ROVERS = 9
# The rover whose clients have full disks, and lose their notes.
CARELESS = 0
CAMP_KEY = "camp-key"


def notes_of(station: int) -> Path:
    return Path(f"notes/{station}").absolute()


def ground_of(made: Path) -> Line:
    """The places in a folder that `provision` or `fleet` has made, by id."""
    retired = json.loads((made / "roster.json").read_text())["retired"]
    ground: Line = {"rover": {}, "guard": {}, "listener": {}, "retired": retired}
    for it in csv.DictReader((made / "scenario/stations.csv").read_text().splitlines()):
        if not it.get("fence") or int(it["id"]) not in retired:
            ground[it.get("fence") or "rover"][it["id"]] = float(it["x_m"]), float(it["y_m"])
    return ground


@dataclass(eq=False)
class Machine:
    """One piece of hardware. Several may have had one station's id."""

    name: str
    station: Station
    is_rover: bool
    gateway: Process | None = None
    uplink: Node = field(default_factory=Node)
    # The fault that its station is under, and its gateway.
    fault: str | None = None
    gateway_fault: str | None = None
    is_paused: bool = False
    has_clients: bool = False
    last_commit: int = -1
    # Its last commit before each of its backups, by their names.
    backups: dict[str, int] = field(default_factory=dict)
    # Until when it may be the only one to hold a change of the fleet.
    carries_until: float = 0
    # An operator's command goes through it, and must be able to tell how that ends.
    is_attended: bool = False
    is_gone_for_good: bool = False

    @property
    def id(self) -> int:
        return self.station.id

    @property
    def answers(self) -> bool:
        return self.station.process is not None and not self.is_paused


class Site:
    def __init__(self, program: str, seed: int, first_run: int) -> None:
        self.program, self.seed, self.first_run = program, seed, first_run
        self.is_fenced, self.has_reports = seed % 4 != 0, seed % 2 == 1
        self.log = Log(Path("record.jsonl"))
        # Where the clock was last held, in runs. The deadline of run 7 is 8.0.
        self.at = float(first_run)
        self.last_run = first_run - 1
        self.stepped = asyncio.Event()
        self.errands: list[tuple[float, Callable[[], Awaitable[None]]]] = []
        # The hardware that is in the field, and for each id the one that its clients use.
        self.machines: list[Machine] = []
        self.holders: dict[int, Machine] = {}
        # The rover of each request, in order.
        self.busy_rovers: list[int] = []
        self.retired: set[int] = set()
        self.cuts: list[list[int]] = []
        self.season_from = self.fence_from = first_run
        # That of the latest change.
        self.last_first_run = first_run
        # The season that began with `season_from`.
        self.season = 0
        # The epochs that have been seen to commit, and the rest that epochs have set.
        self.epochs, self.rests = {0}, {0: 1}
        # The latest that a station has changed over to.
        self.begun = 0
        # The rovers that have a gateway.
        self.camps = (1, 2) if seed % 5 > 1 else (1,)
        self.is_broker_forgetful = seed % 3 == 0
        # From the loss of most relays until the rest have the vote. Any other loss would undo runs.
        self.is_flooded = False
        options = ["scenario", "--clock", "virtual", "--patience", str(LONGEST_WAIT_S // 10)]
        self.channel = Channel(program, Path("air"), options, Path("logs"))
        self.broker = Process("mosquitto", ["-c", "broker.conf"], Path("logs/broker.log"))
        self.processes = [self.broker]

    @property
    def next_run(self) -> int:
        return math.ceil(self.at)

    @property
    def epoch(self) -> int:
        return max(self.epochs)

    @property
    def rest(self) -> int:
        return self.rests[max(it for it in self.rests if it <= self.epoch)]

    @property
    def last_played(self) -> int:
        return self.last_run - self.last_run % self.rest

    def note(self, kind: str, /, **fields: object) -> Line:
        return self.log.add(kind, at=self.at, **fields)

    def draw(self, purpose: str) -> random.Random:
        """Each moment has its own draws, so that a race in one leaves the later ones as they are."""
        return random.Random(f"{self.seed} {self.at} {purpose}")

    def rovers(self) -> list[Machine]:
        rovers = (it for it in self.holders.values() if it.is_rover and not it.is_gone_for_good)
        return [it for it in rovers if it.id not in self.retired]

    def can_spare_hardware(self) -> bool:
        """With no fence, a second voter that stays away could leave no quorum."""
        holders = (it for it in self.holders.values() if it.id not in self.retired)
        return self.is_fenced or all(it in self.machines for it in holders)

    def start(self) -> None:
        Path("air").mkdir()
        clock = {"version": 1, "resume_at": {"At": {"run": self.first_run, "slot": 0}}}
        Path("air/clock.json").write_text(json.dumps(clock))
        self.channel.start()
        Path("broker.conf").write_text(
            f"user root\nlistener {BROKER[1]} {BROKER[0]}\nallow_anonymous true\npersistence true\n"
        )
        self.broker.start()

    async def stop(self) -> None:
        self.channel.kill()
        await asyncio.gather(*(it.kill() for it in self.processes))

    async def unpack(self, folder: Path) -> Machine:
        """Moves a folder that an epoch gave out to new hardware."""
        roster = json.loads((folder.parent / "roster.json").read_text())
        name = f"{folder.name.removeprefix('station-')}@{roster['epoch']}"
        home = Path("machines", name)
        home.mkdir(parents=True)
        folder = folder.rename(home / folder.name)
        station = Station(self.program, folder, "air", Path(f"logs/{name}.log"))
        machine = Machine(name, station, station.id not in roster.get("relays", []))
        self.processes.append(station)
        if station.id in self.camps:
            port = (await link([machine.uplink], BROKER[1], BROKER[0])).sockets[0].getsockname()[1]
            words = ["gateway", str(folder), "--state", str(home / "gateway")]
            words += ["--mqtt", f"{HERE}:{port}", "--listen", f"{HERE}:0"]
            if self.has_reports:
                words += ["--camp-key", str(shutil.copy(CAMP_KEY, home))]
            machine.gateway = Process(self.program, words, Path(f"logs/{name}-gateway.log"))
            machine.gateway.prefix = ["env", f"XDG_STATE_HOME={notes_of(machine.id)}"]
            self.processes.append(machine.gateway)
        return machine

    async def switch_on(self, machine: Machine) -> None:
        self.note("on", machine=machine.name, station=machine.id, is_rover=machine.is_rover)
        self.machines.append(machine)
        machine.station.start()

    async def switch_off(self, machine: Machine) -> None:
        is_holder = self.holders.get(machine.id) is machine
        self.note("off", machine=machine.name, station=machine.id, is_holder=is_holder)
        self.machines.remove(machine)
        await machine.station.kill()
        if machine.gateway:
            await machine.gateway.kill()

    async def hand_over(self, machine: Machine) -> None:
        """The clients of its id move to it, and the hardware that they used is taken away."""
        if (old := self.holders.get(machine.id)) and old in self.machines and old is not machine:
            await self.switch_off(old)
        self.note("holder", machine=machine.name, station=machine.id)
        self.holders[machine.id], machine.has_clients = machine, True
        self.retired.discard(machine.id)
        if machine.gateway and not machine.gateway.process and not machine.gateway_fault:
            machine.gateway.start()

    def later(self, at: float, errand: Callable[[], Awaitable[None]]) -> None:
        self.errands.append((at, errand))
        self.errands.sort(key=lambda it: it[0])

    async def do_errands(self) -> None:
        while self.errands and self.errands[0][0] <= self.at:
            await self.errands.pop(0)[1]()

    async def command(
        self,
        *words: object,
        prefix: tuple[str, ...] = (),
        hear: Callable[[str], None] | None = None,
    ) -> tuple[int, str, str]:
        """The program's exit code, output and errors. Any listener can `hear` each error at once, and
        must then see to the time itself."""
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *prefix, self.program, *map(str, words), stdout=pipe, stderr=pipe, restore_signals=False
        )

        async def read_errors() -> str:
            assert process.stderr
            lines = []
            async for line in process.stderr:
                lines.append(line.decode())
                if hear:
                    hear(lines[-1])
            return "".join(lines)

        assert process.stdout
        try:
            both = asyncio.gather(process.stdout.read(), read_errors())
            out, errors = await asyncio.wait_for(both, None if hear else LONGEST_WAIT_S)
            return await process.wait(), out.decode(), errors
        finally:
            with suppress(ProcessLookupError):
                process.kill()

    async def await_radios(self) -> None:
        """A station takes far less than a run to start, however slow this machine is."""
        for machine in (it for it in self.machines if it.answers):
            end = time.monotonic() + LONGEST_WAIT_S
            while (status := await machine.station.insist("/v1/status"))["clock"] is None:
                if status["radio"] == "refused" or status["silent"]:
                    break
                assert time.monotonic() < end, f"{machine.name} finds no radio"
                await asyncio.sleep(0.02)

    async def play_to(self, at: float) -> None:
        await self.await_radios()
        run = math.ceil(at) - 1
        slots = (await asyncio.to_thread(self.channel.sample))["slots"]
        # An epoch may change the length of this run, so its deadline is given as the last slot.
        moment = {"At": {"run": run, "slot": int(slots * (at - run)) if at % 1 else 2**64 - 1}}
        self.channel.ask({"hold-at": moment})
        wait = {"wait-until": {"time": moment, "timeout_ms": LONGEST_WAIT_S * 1000}}
        is_done = await asyncio.to_thread(self.channel.ask, wait) == "done"
        assert is_done, f"the clock stands: {self.channel.ask('status')}"
        self.at, self.last_run = at, self.last_run if at % 1 else run
        assert (await asyncio.to_thread(self.channel.sample))["run"] <= run, "a number is skipped"
        self.stepped.set()
        self.stepped.clear()
