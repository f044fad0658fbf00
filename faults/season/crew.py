"""The operator and the crew: they change the fleet with the real commands, and carry out the rest."""

import asyncio
import json
import random
import re
import shutil
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from ..log import Line
from .record import DROPPED, REMADE
from .site import Machine, Site

FLEET = Path("operator/fleet")
CHANGES = ("add", "replace", "replace", "stolen", "stolen", "move", "season", "retire", "draft")
MOST_ROVERS, MOST_RETIRED = 14, 2
FLOOR_M = 200
PERIODS_S = (300, 600, 1200)


class Crew:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.changes = 0
        # For each id that a change names, when its errands are done.
        self.busy_until: dict[int, float] = {}
        # The change that waits for a distant run, and is to be taken back.
        self.draft: Line | None = None
        self.last_first_run = site.first_run
        # The change that each epoch makes, and its new hardware.
        self.epochs: dict[int, tuple[Line, list[Machine]]] = {}
        # What commands have told the crew, and it has yet to act on.
        self.news: list[str] = []
        self.cancelled: set[int] = set()

    async def step(self) -> None:
        draw = self.site.draw("crew")
        if draw.random() < 0.18:
            kinds = draw.choices(CHANGES, k=draw.choice((1, 1, 2)))
            # `provision` is told which epoch to follow, so only `fleet` commands run side by side.
            if not set(kinds) <= {"add", "replace", "stolen", "move"} or kinds == ["move"] * 2:
                del kinds[1:]
            draws = [self.site.draw(f"change {it}") for it in range(len(kinds))]
            await asyncio.gather(*map(self.change, kinds, draws))
        elif draw.random() < 0.012:
            await self.change("period", draw)
        await self.give_up_dropped()

    async def give_up_dropped(self) -> None:
        """A theft drops a waiting change that would leave it no quorum."""
        site, news, self.news = self.site, str(self.news), []
        for old, again in sorted((int(it[0]), int(it[1])) for it in REMADE.findall(news)):
            if old in self.epochs:
                self.epochs[again] = self.epochs[old]
        for epoch in self.epochs.keys() & map(int, DROPPED.findall(news)):
            change, new = self.epochs.pop(epoch)
            site.note("cancelled", of=change["change"])
            self.cancelled.add(change["change"])
            for machine in (it for it in new if it in site.machines):
                await site.switch_off(machine)
            if change.get("is_draft"):
                self.draft = None
            elif change["kind"] == "retire":
                site.retired.discard(change["station"])

    def later(self, change: Line, at: float, errand: Callable[[], Awaitable[None]]) -> None:
        async def unless_cancelled() -> None:
            if change["change"] not in self.cancelled:
                await errand()

        self.site.later(at, unless_cancelled)

    def is_free(self, station: int) -> bool:
        return self.busy_until.get(station, 0) <= self.site.at

    def via(self, draw: random.Random) -> Machine | None:
        last = self.site.last_run
        sound = [it for it in self.site.rovers() if not it.fault and it.last_commit == last]
        leaving = self.draft and self.draft["station"]
        free = [it for it in sound if self.is_free(it.id) and it.answers and it.id != leaving]
        if via := draw.choice(free) if free else None:
            # It alone has the change until it has passed it on.
            self.busy_until[via.id] = via.carries_until = self.site.at + 3
        return via

    async def change(self, kind: str, draw: random.Random) -> None:
        site = self.site
        if not (via := self.via(draw)):
            return
        kind = "stolen" if self.draft else kind
        takes_relay = kind != "retire" and draw.random() < 0.25
        free = [it for it in site.holders.values() if self.is_free(it.id) and it in site.machines]
        free = [it for it in free if it.is_rover != takes_relay and it.id not in site.keep_logs]
        gone = [it for it in free if it.id in site.retired]
        present = [it for it in free if it not in gone]
        match kind:
            case "add" if len(site.rovers()) < MOST_ROVERS:
                file = Path(f"operator/rovers-{draw.getrandbits(32)}.csv")
                file.write_text(
                    f"x_m,y_m\n{draw.uniform(10, FLOOR_M - 10):.1f},{draw.uniform(-30, 30):.1f}\n"
                )
                await self.fleet(kind, None, [str(file)], via, draw)
            case "replace" if free:
                await self.replace(draw.choice(gone or free).id, via, draw)
            case "stolen" | "retire" if present and len(site.retired) < MOST_RETIRED:
                machine = draw.choice(present)
                self.busy_until[machine.id] = site.at + 1
                if kind == "stolen":
                    await self.fleet(kind, machine.id, [f"id:{machine.id}"], via, draw)
                else:
                    await self.provision(kind, machine.id, draw.randrange(4, 7), via, draw)
            case "move" if site.is_fenced:
                file = Path(f"operator/ground-{draw.getrandbits(32)}.csv")
                end = FLOOR_M + draw.choice((0, 60, 120))
                file.write_text(f"line,x_m,y_m,width_m\n0,0,0,100\n0,{end},0,100\n")
                await self.fleet(kind, None, ["--ground", str(file)], via, draw)
            case "season" | "period":
                await self.provision(kind, None, draw.randrange(4, 7), via, draw)
            case "draft" if rovers := [it.id for it in present if it.is_rover]:
                station = draw.choice((None, draw.choice(rovers)))
                kind = "season" if station is None else "retire"
                self.draft = await self.provision(kind, station, 40, via, draw, is_draft=True)
                site.later(site.at + draw.uniform(0.5, 5), self.take_back)

    async def replace(self, station: int, via: Machine, draw: random.Random) -> None:
        self.busy_until[station] = self.site.at + 1
        await self.fleet("replace", station, [f"id:{station}"], via, draw)

    async def bring_back(self, stations: set[int]) -> None:
        """Gives new hardware to those of these ids that are retired, so that clients can ask it."""
        for station in sorted(stations & self.site.retired):
            draw = self.site.draw(f"bring back {station}")
            if self.is_free(station) and not self.draft and (via := self.via(draw)):
                await self.replace(station, via, draw)

    def begin(self, kind: str, station: int | None, via: Machine, **more: object) -> Line:
        self.changes += 1
        about = {"change": self.changes, "kind": kind, "station": station, "via": via.name}
        self.site.note("changing", **about, **more)
        return about | more

    async def command(self, change: Line, words: list[object], draw: random.Random) -> Line | None:
        """Runs a command to its end. Before that, it may be killed or meet a full disk."""
        site = self.site
        killed = ("timeout", "--signal=KILL", f"{0.002 * 100 ** draw.random():.4f}")
        full = ("prlimit", f"--fsize={draw.choice((0, 300, 1000, 2000))}")
        for prefix in [*draw.choices((killed, killed, full), k=draw.choice((0, 0, 1, 2))), ()]:
            code, out, errors = await site.command(*words, "--json", prefix=prefix)
            line = " ".join(map(str, [*prefix, *words]))
            site.note("command", change=change["change"], line=line, code=code, errors=errors)
            if code == 0:
                return dict(json.loads(out))
            if "--share-air" in errors and "--share-air" not in words:
                return await self.command(change, [*words[:2], "--share-air", *words[2:]], draw)
            # `provision` refuses to repeat what it has finished.
            if words[0] == "provision" and (whole := Path(f"{words[-1]}/roster.json")).exists():
                return dict(json.loads(whole.read_text()))
        site.note("unchanged", **change, errors=errors)
        return None

    async def fleet(
        self, kind: str, station: int | None, words: list[str], via: Machine, draw: random.Random
    ) -> None:
        change = self.begin(kind, station, via)
        line = ["fleet", kind, FLEET, *words, "--via", via.station.folder]
        if told := await self.command(change, line, draw):
            await self.carry_out(change, told)
            for errand in told["crew"]:
                if rekey := re.search("To hand it over: quiet-mesh (.*)", errand):
                    await self.command(change, [*rekey[1].split()], draw)

    async def provision(
        self,
        kind: str,
        station: int | None,
        runs_ahead: int,
        via: Machine,
        draw: random.Random,
        **more: object,
    ) -> Line | None:
        change, after = self.begin(kind, station, via, **more), latest_epoch()
        out = Path(f"operator/change-{change['change']}")
        # A change waits its turn behind any that starts sooner.
        first_run = max(self.site.next_run, self.last_first_run) + runs_ahead
        first_run += 3 * (not self.site.is_fenced)
        what = {"season": ["--new-season"], "retire": ["--retire", f"id:{station}"]}.get(kind, [])
        scenario = after / "scenario"
        if kind == "period":
            scenario = shutil.copytree(scenario, Path(f"scenario-{change['change']}"))
            settings, period = scenario / "scenario.toml", f"period_s = {draw.choice(PERIODS_S)}"
            settings.write_text(re.sub(r"period_s = \d+", period, settings.read_text()))
        words = ["provision", scenario, *what, "--after", after, "--over-the-air"]
        words += ["--via", via.station.folder, "--first-run", first_run]
        if await self.command(change, [*words, "--out", out], draw):
            rekey = ["rekey", via.station.folder, "--from", out]
            if told := await self.command(change, rekey, draw):
                await self.carry_out(change, told | {"out": str(out)})
                return change
            shutil.rmtree(out)
        return None

    async def take_back(self) -> None:
        draw = self.site.draw("take back")
        if self.draft and (via := self.via(draw)):
            # A theft makes the draft again, so that is the latest epoch in any case.
            if not self.draft.get("is_erased"):
                shutil.rmtree(latest_epoch())
                self.draft["is_erased"] = True
            if await self.provision("take-back", None, 4, via, draw, of=self.draft["change"]):
                self.draft = None
        if self.draft:
            self.site.later(self.site.at + 1, self.take_back)

    async def carry_out(self, change: Line, told: Line) -> None:
        site, first_run, station = self.site, told["first_run"], change["station"]
        draw = site.draw(f"errands {change['kind']} {station}")
        new = [await site.unpack(Path(it)) for it in told.get("folders", [])]
        hardware = {it.name: it.is_rover for it in new}
        site.note(
            "changed",
            **change,
            epoch=told["epoch"],
            first_run=first_run,
            hardware=hardware,
            crew=told.get("crew"),
        )
        self.epochs.setdefault(told["epoch"], (change, new))
        self.news += told.get("crew") or []
        if change.get("is_draft"):
            return
        self.last_first_run = max(self.last_first_run, first_run)
        if change["kind"] in ("stolen", "retire") and not new:
            # It stays on, as in a thief's hands.
            site.retired.add(station)
            self.busy_until[station] = first_run + 2
        for machine in new:
            lead, lag = draw.choice((3, 1, 0, 0, -1)), draw.choice((0, 0, 1, 2))
            self.later(change, first_run - lead, partial(site.switch_on, machine))
            self.later(change, first_run + max(lag, -lead), partial(site.hand_over, machine))
            self.busy_until[machine.id] = first_run + 3
        if change["kind"] == "move":
            site.fence_from = max(site.fence_from, first_run)
            roster = json.loads(Path(told["out"], "roster.json").read_text())
            for freed in (it for it in roster["retired"] if it in site.holders):
                if not site.holders[freed].is_rover:
                    self.busy_until[freed] = float("inf")
                    self.later(change, first_run + 3, partial(self.collect, freed))

    async def collect(self, relay: int) -> None:
        for machine in [it for it in self.site.machines if it.id == relay]:
            await self.site.switch_off(machine)


def latest_epoch() -> Path:
    rosters = [*Path("operator").glob("*/roster.json"), *FLEET.glob("epoch-*/roster.json")]
    return max(rosters, key=lambda it: int(json.loads(it.read_text())["epoch"])).parent
