"""The operator and the crew: they change the fleet with the real commands, and carry out the rest."""

import asyncio
import json
import math
import random
import re
import shutil
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from ..log import Line
from ..record import quorum_of
from .site import CAMP_KEY, LONGEST_WAIT_S, Machine, Site, ground_of

FLEET = Path("operator/fleet")
BY_FLEET = ("add", "replace", "replace", "stolen", "stolen", "move", "season", "retire", "rename")
# These need the fleet to themselves.
ALONE = ("distant", "by-hand", "algorithm", "flood", *("old-copy", "rest", "rivals") * 2)
MOST_ROVERS, MOST_RETIRED = 14, 2
FLOOR_M, PERIOD_S = 200, 600
LOOK_S = 0.5
# A change that is so many runs late has lapsed.
LAPSE_RUNS = 20
DROPPED = re.compile(r"goes ahead of epoch (\d+)|has not been given \S*change-(\d+)")
WAITING = re.compile(r"Waiting, since (epoch|run) (\d+)")


@dataclass(eq=False)
class Errand:
    """A `fleet` command, from its first try until it has told of its change or been refused."""

    change: Line
    words: list[object]
    via: Machine
    task: asyncio.Task[None] | None = None
    # The epoch whose start it last said it waits for, or the run after which it wants another.
    awaited: tuple[str, int] | None = None
    has_waited: bool = False
    has_spoken: asyncio.Event = field(default_factory=asyncio.Event)

    def hear(self, line: str) -> None:
        if found := WAITING.match(line):
            self.awaited = found[1], int(found[2])
            self.has_spoken.set()


class Crew:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.changes = 0
        # For each id that a change names, when its errands are done.
        self.busy_until: dict[int, float] = {}
        self.last_epoch = 0
        # The change that each epoch makes, and its new hardware.
        self.epochs: dict[int, tuple[Line, list[Machine]]] = {}
        self.dropped: set[int] = set()
        # For new hardware, what had its id before, and whether that was retired.
        self.replaced: dict[Machine, tuple[Machine | None, bool]] = {}
        self.open: list[Errand] = []
        # Two epochs with one parent, and the command that made the second.
        self.rivals: list[tuple[int, int, Errand]] = []
        # No change is made until this epoch has begun, since `FLEET` could not wait for it.
        self.held_for = 0
        # The change that is to be made once the fleet has no other.
        self.due: str | None = None
        # The latest folder with the operator key, and by epoch those with the scenario.
        self.with_key, self.scenarios = FLEET, {0: FLEET}
        # The commands that wait for runs, with the clock going on.
        self.watchers: list[asyncio.Task[None]] = []
        # From a flood until all relays have the vote again.
        self.is_mending_flood = False

    @property
    def with_scenario(self) -> Path:
        return self.scenarios[max(self.scenarios)]

    @property
    def is_done(self) -> bool:
        return not (self.open or self.watchers or self.is_mending_flood)

    async def step(self) -> None:
        await self.attend()
        draw = self.site.draw("crew")
        if self.is_held or len(self.open) > 1:
            return
        if self.due and self.is_idle(self.due):
            kind, self.due = self.due, None
            await self.change(kind, draw)
        elif self.due or draw.random() < 0.06:
            self.due = self.due or draw.choice(ALONE)
        elif draw.random() < 0.22:
            kinds = draw.choices(BY_FLEET, k=draw.choice((1, 1, 2)))
            # Two of a kind that names no station would be a command and its repeat.
            is_twice = [it.change["kind"] for it in self.open] + kinds
            kinds = [it for it in kinds if it not in ("move", "season") or is_twice.count(it) == 1]
            draws = [self.site.draw(f"change {it}") for it in range(len(kinds))]
            await asyncio.gather(*map(self.change, kinds, draws))

    @property
    def is_held(self) -> bool:
        return bool(self.site.epoch < self.held_for or self.watchers or self.is_mending_flood)

    def is_idle(self, kind: str) -> bool:
        """Whether no other change is under way. A visit to every station needs them all sound."""
        site = self.site
        is_over = site.epoch >= self.last_epoch and site.at > site.last_first_run + 2
        can_visit = not any(
            it.fault in ("pause", "sleep", "full-disk", "image") for it in site.machines
        )
        if kind == "rivals":
            is_over &= not site.cuts
        if kind == "flood":
            relays = (
                it for it in site.machines if not it.is_rover and it is site.holders.get(it.id)
            )
            is_over &= site.at == site.next_run and not any(self.new_hardware())
            is_over &= all(not it.fault and it.last_commit == site.last_played for it in relays)
            is_over &= not site.cuts
        return not self.open and is_over and (kind != "by-hand" or can_visit)

    def new_hardware(self) -> list[Machine]:
        """What has a folder, and has yet to take its id over."""
        return [it for _, machines in self.epochs.values() for it in machines if not it.has_clients]

    def later(
        self, change: Line, at: float, errand: Callable[[], Awaitable[None]], is_wary: bool = False
    ) -> None:
        """A wary crew also waits until the change has won, and is in force."""

        async def unless_dropped() -> None:
            contested = (self.epochs.get(epoch) for it in self.rivals for epoch in it[:2])
            epochs = (
                epoch for epoch, it in self.epochs.items() if it[0]["change"] == change["change"]
            )
            is_open = any(it and it[0]["change"] == change["change"] for it in contested)
            if is_wary and (is_open or any(it > self.site.begun for it in epochs)):
                self.site.later(self.site.at + 0.01, unless_dropped)
            elif change["change"] not in self.dropped:
                await errand()

        self.site.later(at, unless_dropped)

    def is_free(self, station: int) -> bool:
        is_named = any(station in (it.change["station"], it.via.id) for it in self.open)
        is_named |= any(it.id == station for it in self.new_hardware())
        return self.busy_until.get(station, 0) <= self.site.at and not is_named

    def via(self, draw: random.Random) -> Machine | None:
        last = self.site.last_played
        # A relay serves at night, and in one case of four.
        sound = [it for it in self.site.holders.values() if not it.fault and it.last_commit == last]
        rovers = [it for it in sound if it in self.site.rovers()]
        sound = (
            rovers if rovers and draw.random() < 0.75 else [it for it in sound if not it.is_rover]
        )
        free = [it for it in sound if self.is_free(it.id) and it.answers]
        if via := draw.choice(free) if free else None:
            self.rely_on(via)
        return via

    def rely_on(self, via: Machine) -> None:
        """It alone has a change until it has passed it on."""
        self.busy_until[via.id] = via.carries_until = self.site.at + 3 * self.site.rest

    async def change(self, kind: str, draw: random.Random) -> None:
        site = self.site
        if not (via := self.via(draw)):
            return
        takes_relay = kind not in ("retire", "distant") and draw.random() < 0.25
        free = [it for it in site.holders.values() if self.is_free(it.id) and it in site.machines]
        free = [it for it in free if it.is_rover != takes_relay]
        gone = [it for it in free if it.id in site.retired]
        leaving = sum(it.change["kind"] in ("stolen", "retire") for it in self.open)
        present = [
            it.id for it in free if it not in gone and len(site.retired) + leaving < MOST_RETIRED
        ]
        start = partial(self.start, via=via, draw=draw)
        match kind:
            case "add" if len(site.rovers()) < MOST_ROVERS:
                file = Path(f"operator/rovers-{draw.getrandbits(32)}.csv")
                file.write_text(
                    f"x_m,y_m\n{draw.uniform(10, FLOOR_M - 10):.1f},{draw.uniform(-30, 30):.1f}\n"
                )
                await start(kind, None, [kind, FLEET, file])
            case "replace" if free:
                station = draw.choice(gone or free).id
                await start(kind, station, [kind, FLEET, f"id:{station}"])
            case "stolen" | "retire" if present:
                station = draw.choice(present)
                no_wait = ["--no-wait"] if kind == "stolen" else []
                await start(kind, station, [kind, FLEET, f"id:{station}", *no_wait])
            case "old-copy" if present:
                station, copy = draw.choice(present), self.copy_of_folder()
                words: list[object] = ["stolen", copy, f"id:{station}", "--no-wait"]
                await start("stolen", station, words, is_by_copy=True)
            case "rename" if free:
                name = f"name-{draw.getrandbits(16)}"
                await start(kind, None, [kind, FLEET, f"id:{draw.choice(free).id}", name])
            case "season":
                await start(kind, None, [kind, FLEET])
            case "move" if site.is_fenced:
                file = Path(f"operator/ground-{draw.getrandbits(32)}.csv")
                end = FLOOR_M + draw.choice((0, 60, 120))
                file.write_text(f"line,x_m,y_m,width_m\n0,0,0,100\n0,{end},0,100\n")
                await start(kind, None, [kind, FLEET, "--ground", file])
            case "algorithm" if '"min"' not in self.settings():
                await start(kind, None, ["apply", FLEET, self.edited('"max"', '"max", "min"')])
            case "rest":
                rest = 1 if site.rest > 1 else draw.choice((2, 2, 3))
                scenario = self.edited(r"period_s = \d+", f"period_s = {rest * PERIOD_S}")
                await start(kind, None, ["apply", FLEET, scenario], rest=rest)
            case "distant":
                await self.plan_ahead(draw.choice((None, *present[:1])), via, draw)
            case "by-hand":
                await self.go_by_hand(via, draw)
            case "rivals" if (other := self.via(draw)) and len(present) > 2:
                self.compete([via, other], [it for it in present if it != other.id], draw)
            case "flood" if site.is_fenced and site.rest == 1:
                await self.flood(draw)

    def copy_of_folder(self) -> Path:
        copy, left_out = Path(f"safe/{self.changes}/fleet"), ("epoch-*", "given.json")
        shutil.copytree(self.with_key, copy, ignore=shutil.ignore_patterns(*left_out))
        return copy

    def compete(self, vias: list[Machine], stations: list[int], draw: random.Random) -> None:
        """Two operators, each with a folder of their own, sign at once. Both changes must take force."""

        async def run(change: Line, words: list[object], via: Machine) -> None:
            line = ["fleet", *words, "--via", via.station.folder, "--json"]
            code, out, errors = await site.command(*line, hear=lambda _: None)
            if spare := re.search(r"say (--joined) (\d+)", errors):
                return await run(change, [*words, *spare.groups()], via)
            text = " ".join(map(str, line))
            site.note("command", change=change["change"], line=text, code=code, errors=errors)
            via.is_attended = False
            if code == 0:
                return await self.carry_out(change, json.loads(out.splitlines()[-1]))
            site.note("unchanged", **change, errors=errors)
            if "has seen no run commit" in errors and change["kind"] != "stolen":
                # It may yet begin, or lapse.
                await self.carry_out(change, json.loads(out.splitlines()[-1]))
            # Any later change would carry a theft that is listed, so the crew sees that through.
            while "is listed as stolen" in errors:
                await site.stepped.wait()
                if other := self.via(site.draw(f"again {change['change']}")):
                    other.is_attended = True
                    return await run(change | {"via": other.name, "since": site.at}, words, other)

        site, folders = self.site, (FLEET, self.copy_of_folder())
        kinds = draw.sample(("stolen", "season", "replace"), 2)
        for kind, folder, via, named in zip(kinds, folders, vias, draw.sample(stations, 2)):
            station, via.is_attended = None if kind == "season" else named, True
            change = self.begin(kind, station, via, is_by_copy=folder != FLEET, is_rival=True)
            words = [kind, folder, *[f"id:{station}"] * (kind != "season")]
            words += ["--wait"] * (kind != "stolen")
            self.watchers.append(asyncio.create_task(run(change, words, via)))

    async def flood(self, draw: random.Random) -> None:
        """Most relays go off, and the rest are given the vote. The others then come back as the manual says."""
        site, ground = self.site, ground_of(self.with_scenario)
        places = {int(key): at for key, at in (ground["guard"] | ground["listener"]).items()}
        nearest = sorted(places, key=lambda it: math.dist(places[it], (FLOOR_M / 2, 0)))
        relays = [site.holders[it] for it in nearest]
        left, lost = relays[: quorum_of(len(relays)) - 1], relays[quorum_of(len(relays)) - 1 :]
        site.is_flooded = self.is_mending_flood = True
        for relay in lost:
            await site.switch_off(relay)

        async def start_force() -> None:
            if any(it.fault for it in left):
                return site.later(site.at + 0.01, start_force)
            await site.await_radios()
            self.watchers.append(asyncio.create_task(force()))
            await self.watch()

        async def force() -> None:
            change = self.begin(
                "force", None, via := draw.choice(left), voters=[it.id for it in left]
            )
            words = ["fleet", "force", FLEET, "--via", via.station.folder]
            told, errors = await self.command(change, words, draw)
            if not told:
                site.note("unchanged", **change, errors=errors)
                return site.later(site.at + 1, start_force)
            await self.carry_out(change, told)
            self.later(change, told["first_run"] + 1, partial(come_back, told), is_wary=True)

        async def come_back(told: Line) -> None:
            if site.epoch < told["epoch"]:
                return site.later(site.at + 0.01, partial(come_back, told))
            site.is_flooded, announcement = False, Path(told["out"], "announcement")
            for relay in lost:
                words = ["rekey", relay.station.folder, "--from", announcement, "--catch-up"]
                code, _, errors = await site.command(*words)
                assert code == 0, errors
                await site.switch_on(relay)
                await site.hand_over(relay)
            site.later(site.at + 2, give_votes_back)

        async def give_votes_back() -> None:
            if via := self.via(draw):
                await self.start("voters", None, ["voters", FLEET, "--all"], via, draw, voters=None)
            if self.is_mending_flood and not self.open:
                site.later(site.at + 0.01, give_votes_back)

        site.later(site.at + draw.choice((1, 2)), start_force)

    def settings(self) -> str:
        return (self.with_scenario / "scenario/scenario.toml").read_text()

    def edited(self, old: str, new: str) -> Path:
        scenario = Path(f"scenario-{self.changes}")
        shutil.copytree(self.with_scenario / "scenario", scenario)
        (scenario / "scenario.toml").write_text(re.sub(old, new, self.settings()))
        return scenario

    async def bring_back(self, stations: set[int]) -> None:
        """Gives new hardware to those of these ids that are retired, so that clients can ask it."""
        for station in sorted(stations & self.site.retired):
            draw = self.site.draw(f"bring back {station}")
            is_due = self.is_free(station) and not self.is_held
            if is_due and (via := self.via(draw)):
                await self.start("replace", station, ["replace", FLEET, f"id:{station}"], via, draw)

    def begin(self, kind: str, station: int | None, via: Machine, **more: object) -> Line:
        self.changes += 1
        about = {"change": self.changes, "kind": kind, "station": station, "via": via.name}
        self.site.note("changing", **about, **more)
        return about | more | {"since": self.site.at}

    async def start(
        self,
        kind: str,
        station: int | None,
        words: list[object],
        via: Machine,
        draw: random.Random,
        **more: object,
    ) -> None:
        """Runs a `fleet` command until it has ended, or waits for another change."""
        errand = Errand(self.begin(kind, station, via, **more), words, via)
        self.open.append(errand)
        await self.try_once(errand, draw)

    async def try_once(self, errand: Errand, draw: random.Random) -> None:
        async def run() -> None:
            change, line = (
                errand.change,
                ["fleet", *errand.words, "--via", errand.via.station.folder],
            )
            told, errors = await self.command(change, line, draw, errand.hear)
            if told:
                await self.carry_out(change | {"has_waited": bool(errand.awaited)}, told, errand)
            else:
                self.site.note(
                    "unchanged", **change, errors=errors, has_waited=bool(errand.awaited)
                )
            # What befell the station during a wait is no reason to give the change up.
            errand.has_waited |= bool(errand.awaited)
            # Any later change would carry a theft that is listed, so the crew sees that through.
            is_owed = "is listed as stolen" in errors or errand.has_waited and "is silent" in errors
            if told or not (errand.awaited or is_owed or change["kind"] == "voters"):
                self.open.remove(errand)

        errand.awaited, errand.change["since"] = None, self.site.at
        errand.change.pop("waited_until", None)
        errand.task = asyncio.create_task(run())
        await self.listen_to(errand)

    async def listen_to(self, errand: Errand) -> None:
        assert errand.task
        speaks = asyncio.create_task(errand.has_spoken.wait())
        done, _ = await asyncio.wait(
            (errand.task, speaks), timeout=LONGEST_WAIT_S, return_when=asyncio.FIRST_COMPLETED
        )
        speaks.cancel()
        errand.has_spoken.clear()
        assert done, f"{errand.words} neither ends nor waits"
        await asyncio.gather(*done)

    async def watch(self) -> None:
        """Holds the clock only for as long as the commands need to look at their stations."""
        if self.watchers:
            done, waiting = await asyncio.wait(self.watchers, timeout=LOOK_S)
            await asyncio.gather(*done)
            self.watchers = list(waiting)

    async def attend(self) -> None:
        """Lets each waiting command go on, if it can. One that has failed is repeated via another station."""
        await self.settle_rivals()
        await self.notice_lapses()
        await self.watch()
        for errand in list(self.open):
            while errand in self.open and errand.task and not errand.task.done():
                self.rely_on(errand.via)
                if not errand.via.answers or errand.awaited in await self.state_of(errand.via):
                    # A theft is signed as its wait begins.
                    is_theft = errand.change["kind"] == "stolen"
                    errand.change["waited_until" if is_theft else "since"] = self.site.at
                    break
                await self.listen_to(errand)
            draw = self.site.draw(f"again {errand.change['change']}")
            if errand in self.open and errand.task and errand.task.done():
                await errand.task
                if via := self.via(draw):
                    errand.via, errand.change["via"] = via, via.name
                    await self.try_once(errand, draw)

    async def state_of(self, via: Machine) -> list[tuple[str, int | None]]:
        status = await via.station.insist("/v1/status")
        return [("epoch", (status["next_epoch"] or {}).get("epoch")), ("run", status["last_run"])]

    async def command(
        self,
        change: Line,
        words: list[object],
        draw: random.Random,
        hear: Callable[[str], None] = lambda _: None,
    ) -> tuple[Line | None, str]:
        """Runs a command to its end. Before that, it may be killed or meet a full disk."""
        site = self.site
        killed = ("timeout", "--signal=KILL", f"{0.002 * 100 ** draw.random():.4f}")
        full = ("prlimit", f"--fsize={draw.choice((0, 300, 1000, 2000))}")
        for prefix in [*draw.choices((killed, killed, full), k=draw.choice((0, 0, 1, 2))), ()]:
            listener = hear if prefix != killed else None
            code, out, errors = await site.command(*words, "--json", prefix=prefix, hear=listener)
            line = " ".join(map(str, [*prefix, *words]))
            site.note("command", change=change["change"], line=line, code=code, errors=errors)
            # One that was killed once it had told of its change has still made it.
            if out.endswith("\n"):
                return dict(json.loads(out.splitlines()[-1])), errors
            if "--share-air" in errors and "--share-air" not in words:
                return await self.command(change, [*words, "--share-air"], draw, hear)
            # The crew means the hardware that has the id now, though that is a theft's spare.
            if spare := re.search(r"say (--joined) (\d+)", errors):
                return await self.command(change, [*words, *spare.groups()], draw, hear)
            # `provision` refuses to repeat what it has finished.
            if words[0] == "provision" and (whole := Path(f"{words[3]}/roster.json")).exists():
                return dict(json.loads(whole.read_text())), errors
        return None, errors

    async def provision(
        self, change: Line, options: list[object], via: Machine, draw: random.Random
    ) -> tuple[Line | None, Path]:
        out = Path(f"operator/change-{change['change']}")
        words = ["provision", self.with_scenario / "scenario", "--out", out, "--after", FLEET]
        told, errors = await self.command(
            change, [*words, "--via", via.station.folder, *options], draw
        )
        if not told:
            self.site.note("unchanged", **change, errors=errors)
        return told and told | {"out": str(out)}, out

    async def plan_ahead(self, station: int | None, via: Machine, draw: random.Random) -> None:
        """Hands over a change for a later run. Other changes wait for it, and a theft drops it."""
        change = self.begin("season" if station is None else "retire", station, via)
        what = ["--new-season"] if station is None else ["--retire", f"id:{station}"]
        when = ["--over-the-air", "--first-run", self.site.next_run + 9 * self.site.rest]
        told, out = await self.provision(change, [*what, *when], via, draw)
        if told:
            taken, errors = await self.command(
                change, ["rekey", via.station.folder, "--from", out], draw
            )
            if taken:
                await self.carry_out(change, told)
            else:
                self.site.note("unchanged", **change, errors=errors)
                shutil.rmtree(out)

    async def go_by_hand(self, via: Machine, draw: random.Random) -> None:
        site, change = self.site, self.begin("by-hand", None, via)
        told, out = await self.provision(change, ["--first-run", site.next_run + 2], via, draw)
        if told:
            # New hardware may still be in its crate.
            latest = site.holders | {it.id: it for it in self.new_hardware()}
            for machine in (it for it in latest.values() if not it.is_gone_for_good):
                if (own := out / f"station-{machine.id}").exists():
                    taken, errors = await self.command(
                        change, ["rekey", machine.station.folder, "--from", own], draw
                    )
                    assert taken, errors
                    shutil.rmtree(own)
            await self.carry_out(change, told)
            # An image from before has the old operator key.
            self.with_key, site.fence_from = out, told["first_run"] + 1
            if site.has_reports:
                site.later(told["first_run"], partial(self.give_camp_key, out))

    async def give_camp_key(self, made: Path) -> None:
        shutil.copy(made / CAMP_KEY, CAMP_KEY)
        for machine in (it for it in (*self.site.rovers(), *self.new_hardware()) if it.gateway):
            shutil.copy(CAMP_KEY, machine.station.folder.parent)
            if machine.gateway and machine.gateway.process:
                about = {"machine": machine.name, "station": machine.id}
                began = self.site.note("fault", target="gateway", kind="kill", **about)
                await machine.gateway.kill()
                machine.gateway.start()
                self.site.note("healed", since=began["t"])

    async def carry_out(self, change: Line, told: Line, errand: Errand | None = None) -> None:
        site, first_run, station = self.site, told["first_run"], change["station"]
        draw = site.draw(f"errands {change['kind']} {station}")
        for number, folder in DROPPED.findall(str(told.get("crew"))):
            for epoch, (rival, _) in self.epochs.items():
                if errand and (str(epoch) == number or str(rival["change"]) == folder):
                    self.rivals.append((epoch, told["epoch"], errand))
        new = [await site.unpack(Path(it)) for it in told.get("folders", [])]
        has_ground = (
            told["out"] and Path(told["out"], "scenario").exists() and not change.get("is_by_copy")
        )
        site.note(
            "changed",
            **change,
            epoch=told["epoch"],
            first_run=first_run,
            hardware={it.name: it.is_rover for it in new},
            crew=told.get("crew"),
            ground=ground_of(Path(told["out"])) if has_ground else None,
        )
        if change["kind"] in ("stolen", "retire") and site.holders[station].is_rover:
            # It stays on, as in a thief's hands.
            site.retired.add(station)
            self.busy_until[station] = first_run + 2
        # A command that has nothing left to do names the epoch that did it.
        if not told["out"] or told["epoch"] < self.last_epoch and told["epoch"] in self.epochs:
            return
        self.epochs.setdefault(told["epoch"], (change | {"first_run": first_run}, new))
        site.last_first_run = max(first_run, site.last_first_run * change.get("is_rival", False))
        self.last_epoch = max(told["epoch"], self.last_epoch * change.get("is_rival", False))
        if change.get("is_by_copy") or change["kind"] in ("by-hand", "rest", "voters"):
            self.held_for = told["epoch"]
        self.is_mending_flood &= change["kind"] != "voters"
        if has_ground:
            self.scenarios[told["epoch"]] = Path(told["out"])
        if "rest" in change:
            site.rests[told["epoch"]] = change["rest"]
        for machine in new:
            lead, lag = draw.choice((3, 1, 0, 0, -1)), draw.choice((0, 0, 1, 2))
            # The old hardware goes at once, or with the run that was named, or once that has committed.
            haste = (
                draw.choice(("at once", "as told", "wary")) if site.can_spare_hardware() else "wary"
            )
            if not (old := site.holders.get(machine.id)):
                haste = "wary"
            if haste == "at once" and change["kind"] == "replace" and old:
                self.later(change, site.at, partial(self.take_away, old))
            self.later(change, first_run - lead, partial(site.switch_on, machine))
            at, hand_over = first_run + max(lag, -lead), partial(site.hand_over, machine)
            self.later(change, at, hand_over, is_wary=haste == "wary")
            self.replaced[machine] = old, machine.id in site.retired
            self.busy_until[machine.id] = first_run + 3
        if (announcement := Path(told["out"], "announcement")).exists():
            self.later(
                change, first_run + 1, partial(self.catch_up, change, told["epoch"], announcement)
            )
        if change["kind"] == "move":
            site.fence_from = max(site.fence_from, first_run)
            roster = json.loads(Path(told["out"], "roster.json").read_text())
            for freed in (it for it in roster["retired"] if it in site.holders):
                if not site.holders[freed].is_rover:
                    self.busy_until[freed] = float("inf")
                    self.later(change, first_run + 3, partial(self.collect, freed), is_wary=True)

    async def settle_rivals(self) -> None:
        """A change that was to go ahead of another may lose to it instead, and is then made again."""
        site = self.site
        for first, second, errand in [it for it in self.rivals if it[0] <= site.epoch]:
            self.rivals.remove((first, second, errand))
            has_lost = first in site.epochs
            if (lost := second if has_lost else first) in self.epochs:
                change = await self.give_up(lost, has_lost=has_lost)
                if has_lost and (via := self.via(draw := site.draw(f"lost {second}"))):
                    await self.start(change["kind"], change["station"], errand.words, via, draw)

    async def notice_lapses(self) -> None:
        site = self.site
        contested = {epoch for it in self.rivals for epoch in it[:2]}
        for epoch in sorted(self.epochs.keys() - site.epochs - contested):
            change = self.epochs[epoch][0]
            is_past = site.epoch > epoch or site.at > change["first_run"] + LAPSE_RUNS * site.rest
            if is_past and change["kind"] not in ("stolen", "force", "by-hand"):
                await self.give_up(epoch, has_lapsed=True)

    async def give_up(self, epoch: int, **why: object) -> Line:
        """Undoes what the crew has done for a change that will never begin."""
        site, (change, new) = self.site, self.epochs.pop(epoch)
        site.note("dropped-change", of=change["change"], **why)
        self.dropped.add(change["change"])
        self.last_epoch = max(self.epochs, default=0)
        self.held_for = min(self.held_for, self.last_epoch)
        self.scenarios.pop(epoch, None)
        site.rests.pop(epoch, None)
        for machine in new:
            await self.take_back(machine)
        if change["kind"] in ("stolen", "retire"):
            site.retired.discard(change["station"])
        return change

    async def take_away(self, machine: Machine) -> None:
        if machine in self.site.machines:
            await self.site.switch_off(machine)

    async def take_back(self, new: Machine) -> None:
        """Its folder opens nothing, so the old hardware goes back to its place."""
        site, (old, was_retired) = self.site, self.replaced[new]

        async def put_back() -> None:
            assert old
            if old.fault:
                return site.later(site.at + 0.01, put_back)
            await site.switch_on(old)
            await site.hand_over(old)
            site.retired |= {old.id} if was_retired else set()

        await self.take_away(new)
        if old and old not in site.machines and not old.is_gone_for_good:
            await put_back()

    async def catch_up(self, change: Line, epoch: int, announcement: Path) -> None:
        """Once the fleet is in an epoch, carries that to a station that may have missed it."""
        draw = self.site.draw("catch up")
        machine = draw.choice(list(self.site.holders.values()))
        if self.site.epoch == epoch and not machine.fault and machine in self.site.machines:
            words = ["rekey", machine.station.folder, "--from", announcement, "--catch-up"]
            await self.command(change, words, draw)

    async def collect(self, relay: int) -> None:
        for machine in [it for it in self.site.machines if it.id == relay]:
            await self.site.switch_off(machine)
