"""A copy of station 0 runs while the original is away, and then the original returns.

Only station 0 takes inputs, and each is another power of 4. So a run's sum says which inputs it
counted, and how often.
"""

import asyncio
import json
import shutil
import signal
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import asdict, dataclass
from itertools import product
from pathlib import Path

from .log import Line, Log
from .record import clones_in
from .station import PATIENCE_S, NoAnswerError, Station, stations_in
from .verdict import Verdict

STATIONS = 12


@dataclass
class Case:
    # `alone` has a clock and no neighbour, and `unplugged` has no radio.
    away: str
    is_copy_old: bool
    leaves_mid_run: bool
    returns: str
    # The channel refuses a process that a copy has displaced, until one of the two is restarted.
    is_restarted: bool


def cases() -> Iterator[Case]:
    aways = ("alone", "unplugged", "paused", "stopped")
    returns = ("between runs", "mid-run", "while the copy runs")
    either = (False, True)
    every = (Case(*it) for it in product(aways, either, either, returns, either))
    return (it for it in every if it.is_restarted or it.away != "stopped")


class Cable:
    """The original's link to a channel, which can be pulled or moved to another."""

    def __init__(self, channel: Path) -> None:
        self.channel: Path | None = channel
        self.ends: list[asyncio.StreamWriter] = []

    def plug(self, channel: Path | None) -> None:
        self.channel = channel
        while self.ends:
            self.ends.pop().close()

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    sink.write(data)
            sink.close()

        with suppress(OSError):
            if self.channel:
                far_reader, far_writer = await asyncio.open_unix_connection(
                    self.channel / "air.sock"
                )
                self.ends += [writer, far_writer]
                await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
        writer.close()


class Play:
    def __init__(self, program: str, folder: Path, case: Case) -> None:
        self.program, self.folder, self.case = program, folder, case
        self.log = Log(folder / "record.jsonl")
        self.air, self.empty_air = folder / "air", folder / "empty-air"
        self.channels: list[asyncio.subprocess.Process] = []
        self.stations: list[Station] = []
        self.inputs: list[tuple[Station, int, int]] = []
        self.run = 0

    async def command(self, *arguments: object) -> bytes:
        pipe = asyncio.subprocess.PIPE
        words = map(str, arguments)
        process = await asyncio.create_subprocess_exec(
            self.program, *words, stdout=pipe, stderr=pipe
        )
        out, error = await asyncio.wait_for(process.communicate(), PATIENCE_S)
        if process.returncode:
            raise RuntimeError(f"{arguments}: {error.decode()}")
        return out

    async def start_channel(self, air: Path) -> None:
        words = ["channel", str(self.folder / "basin"), "--dir", str(air), "--clock", "virtual"]
        words += ["--hold", "--patience", "2"]
        with (self.folder / "channel.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(self.program, *words, stderr=log)
        self.channels.append(process)

    async def attached(self, air: Path, count: int) -> Line:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(RuntimeError):
                    status: Line = json.loads(await self.command("steer", air, "status", "--json"))
                    if status["attached"] == count:
                        return status
                await asyncio.sleep(0.1)

    async def play_to(self, slot: int | None, *others: Path) -> None:
        at = () if slot is None else ("--slot", slot)
        for air in (self.air, *others):
            await self.command("steer", air, "hold", self.run, *at, "--wait")
        self.run += slot is None

    async def add(self, station: Station) -> None:
        add = 4 ** len(self.inputs)
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(NoAnswerError):
                    body = {"add": add, "key": str(add)}
                    if resend := (await station.call("/v1/status")).get("resend"):
                        body["date"] = resend["date"]
                    answer = await station.call("/v1/inputs", body)
                    self.log.add("answer", at=station.folder.name, add=add, **answer)
                    if "error" not in answer:
                        return self.inputs.append((station, add, answer["first_run"]))
                await asyncio.sleep(0.1)

    def copy(self, original: Station) -> Station:
        folder = self.folder / "copy/station-0"
        shutil.copytree(original.folder, folder, ignore=shutil.ignore_patterns("*.sock"))
        self.stations.append(Station(self.program, folder, str(self.air), self.folder / "copy.log"))
        return self.stations[-1]

    async def play(self) -> Verdict:
        case, folder = self.case, self.folder
        await self.command("generate", "basin", "--stations", STATIONS, "--out", folder / "basin")
        await self.command("provision", folder / "basin", "--out", folder / "fleet", "--unfenced")
        await self.start_channel(self.air)
        cable = Cable(self.air)
        server = await asyncio.start_server(cable.carry, "127.0.0.1", 0)
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        rest = stations_in(folder / "fleet", self.program, str(self.air), folder / "rest.log")[1:]
        original = Station(self.program, folder / "fleet/station-0", address, folder / "0.log")
        self.stations = [original, *rest]
        for station in self.stations:
            station.start()
        middle = (await self.attached(self.air, STATIONS))["timing"]["slots_per_run"] // 3

        for run in range(3):
            await self.add(original)
            await self.play_to(None)
            if run == (0 if case.is_copy_old else 2):
                await original.insist(f"/v1/runs/{run}?wait=5")
                copy = self.copy(original)
        await self.add(original)
        if case.leaves_mid_run:
            await self.play_to(middle)
            await self.add(original)

        others = [self.empty_air] if case.away == "alone" else []
        if case.away == "stopped":
            await original.kill()
        elif case.away == "paused":
            original.signal(signal.SIGSTOP)
        cable.plug(self.empty_air if others else None)
        if others:
            # One station cannot move a channel's clock.
            self.empty_air.mkdir()
            shutil.copy(self.air / "clock.json", self.empty_air)
            await self.start_channel(self.empty_air)
            await self.attached(self.empty_air, 1)
        await self.attached(self.air, STATIONS - 1)
        copy.start()
        await self.attached(self.air, STATIONS)
        for run in range(4):
            await self.add(copy)
            await self.play_to(None, *others)
            if others and run % 2:
                await self.add(original)
        if case.returns == "mid-run":
            await self.play_to(middle, *others)

        if case.returns != "while the copy runs":
            await copy.kill()
            await self.attached(self.air, STATIONS - 1)
        cable.plug(self.air)
        original.signal(signal.SIGCONT)
        is_overlapped = case.returns == "while the copy runs"
        if is_overlapped:
            if case.away == "stopped":
                original.start()
            await asyncio.sleep(2)
            status = await original.insist("/v1/status")
            self.log.add("status", **status)
            was_refused = status["radio"] == "refused" and "clone" in str(status["alarms"])
            await self.play_to(None)
            await copy.kill()
        if case.is_restarted:
            await original.kill()
            original.start()
        else:
            self.channels[0].kill()
            await self.channels.pop(0).wait()
            await self.start_channel(self.air)
        await self.attached(self.air, STATIONS)
        await self.add(original)
        alarms = set()
        for run in range(5):
            await self.play_to(None)
            alarms |= set((await original.insist("/v1/status"))["alarms"])
            if run == 2:
                await self.add(original)
        self.log.add("alarms", alarms=sorted(alarms))
        verdict = await self.judge(original, copy, rest)
        is_reported = any("a clone entered" in it for it in alarms)
        verdict.figures["clones reported"] += is_reported
        # After a restart, only a disk that saw the copy's runs end shows more than a rollback.
        can_tell = not case.is_restarted or case.away == "alone"
        verdict.require(is_reported or not can_tell, "clone", 0, self.run, "reported no clone")
        is_logged = bool(clones_in(original.stderr))
        verdict.require(is_logged or not is_reported, "clone", 0, self.run, "logged no clone")
        is_mistaken = bool(clones_in(rest[0].stderr))
        verdict.require(not is_mistaken, "clone", None, self.run, "has no copy, and reported one")
        verdict.require(not is_overlapped or was_refused, "clone", 0, self.run, "was not refused")
        server.close()
        return verdict

    async def judge(self, original: Station, copy: Station, rest: list[Station]) -> Verdict:
        verdict = Verdict()
        decisions: dict[int, Line] = {}
        for station in (original, *rest, copy):
            told = station.reports_after_restart() if station is copy else self.reports(station)
            for report in await told:
                self.log.add("report", **report)
                if report["status"] == "committed":
                    decision = {key: report[key] for key in ("excluded", "result")}
                    is_agreed = decisions.setdefault(report["run"], decision) == decision
                    verdict.require(is_agreed, "agreement", station.id, report["run"], "differs")
        counted = 0
        for run, decision in sorted(decisions.items()):
            result = decision["result"]
            is_once = result["count"] == STATIONS - len(decision["excluded"])
            verdict.require(is_once, "exact", 0, run, "wrong count")
            if 0 not in decision["excluded"]:
                due = sum(add for _, add, first_run in self.inputs if first_run <= run)
                verdict.require(not result["sum"] & ~due, "exact", 0, run, "counted twice or early")
                verdict.require(not counted & ~result["sum"], "kept", 0, run, "dropped an input")
                counted = result["sum"]
        by_copy = sum(add for station, add, _ in self.inputs if station is copy)
        for holds, what in (
            (counted & by_copy == by_copy, "the copy's inputs are not all counted"),
            (counted & self.inputs[-1][1] != 0, "the original is not counted again"),
        ):
            verdict.require(holds, "counted", 0, self.run, what)
        for station, add, first_run in self.inputs:
            verdict.figures["inputs acknowledged"] += 1
            if station is original:
                fate = await station.call(f"/v1/fate?first_run={first_run}&key={add}")
                self.log.add("fate", add=add, **fate)
                truth = "counted" if counted & add else "dropped"
                verdict.figures[f"{truth} and called {fate['fate']}"] += 1
                is_true = fate["fate"] in (truth, "unknown")
                verdict.require(is_true, "reported", 0, first_run, f"{add} is {truth}: {fate}")
        return verdict

    async def reports(self, station: Station) -> list[Line]:
        await station.insist(f"/v1/runs/{self.run - 1}?wait=5")
        return list((await station.insist("/v1/runs?from=0"))["runs"])

    async def stop(self) -> None:
        for station in self.stations:
            await station.kill()
        for channel in self.channels:
            channel.kill()
            await channel.wait()


async def play_copies(program: str, out: Path) -> Verdict:
    total, turns = Verdict(), asyncio.Semaphore(4)

    async def play(number: int, case: Case) -> None:
        async with turns:
            it = Play(program, out / str(number), case)
            try:
                verdict = await it.play()
            except TimeoutError:
                verdict = Verdict()
                verdict.require(False, "ends", None, it.run, "the fleet did not go on")
            finally:
                await it.stop()
        print(number, json.dumps(asdict(case) | verdict.figures), flush=True)
        total.figures.update(verdict.figures, cases=1)
        for rule, breaches in verdict.breaches.items():
            total.breaches[rule] += (f"case {number}, {it}" for it in breaches)

    await asyncio.gather(*(play(*it) for it in enumerate(cases())))
    return total
