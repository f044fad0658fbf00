"""A season's record: what clients and the operator sent and were told, and the faults."""

import json
import lzma
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from pathlib import Path

from .. import log
from ..log import Line
from ..verdict import Decision

FINAL = ("counted", "unknown", "refused", "delivered", "expired", "withdrawn")
# Base camp's own messages. `bare-mqtt` never has a date.
BY_CAMP = ("mqtt", "bare-mqtt")
BY_BROKER = (*BY_CAMP, "python-mqtt")
# A station keeps nothing but its keys, or its whole folder is put back.
DISK_LOSSES = ("wipe-disk", "image")
# `wipe-all` takes both copies of the log, and leaves the list of keys and the mark.
LOG_LOSSES = ("wipe-all", *DISK_LOSSES)
STORE_LOSSES = ("wipe", "restore", *LOG_LOSSES)
# Each input of a burst adds 1 to this tally.
BURST_FIELD = "burst_tally"
# One program writes this tally, by running totals and corrections.
TOTAL_FIELD = "total_tally"


# For answers that the judges need again and again.
remembered = lru_cache(4096)


@dataclass(eq=False)
class Record:
    """Each line has `at`, the last time in runs at which the clock was held before it."""

    lines: list[Line]

    @staticmethod
    def read(folder: Path) -> "Record":
        if folder.suffix == ".xz":
            return Record(list(map(json.loads, lzma.decompress(folder.read_bytes()).splitlines())))
        if not (lines := log.read(folder / "record.jsonl")):
            raise SystemExit(f"{folder} has no record of a season")
        return Record(lines)

    @cached_property
    def of_type(self) -> dict[str, list[Line]]:
        return grouped(self.lines, "type")

    @property
    def settings(self) -> Line:
        return self.of_type["season"][0]

    @cached_property
    def relays(self) -> set[str]:
        return {it["machine"] for it in self.of_type["on"] if not it["is_rover"]}

    @cached_property
    def answers(self) -> dict[str, list[Line]]:
        return grouped(self.of_type["answer"], "key")

    @cached_property
    def last_words(self) -> dict[str, list[Line]]:
        """The lines of the last reading of every station, by their type."""
        began = self.of_type["closing"][-1]["t"]
        return grouped([it for it in self.lines if it["t"] >= began], "type")

    @remembered
    def finals(self, key: str) -> list[Line]:
        answers = self.answers[key]
        return [it for it in answers if it["fate"] in FINAL and it.get("error") != "shut-out"]

    def is_refused(self, key: str) -> bool:
        """`undated` says nothing of an earlier sending."""
        finals = [it for it in self.finals(key) if it.get("error") != "undated"]
        return bool(finals) and all(it["fate"] == "refused" for it in finals)

    def tellings(self) -> Iterator[tuple[Line, Decision]]:
        """Each report that has a result, from a station or from the broker."""
        published = (it["message"] for it in self.of_type["published"])
        for report in (*self.of_type["report"], *published):
            if "result" in (told := report.get("learned", report)):
                yield report, Decision(frozenset(told["excluded"]), told["result"])

    @cached_property
    def decisions(self) -> dict[int, Decision]:
        return dict(sorted({report["run"]: it for report, it in self.tellings()}.items()))

    @remembered
    def epoch_in(self, run: int) -> int:
        """A run with no commit is of the next epoch if the last commit has begun that."""
        later = min((its for it, its in self.epochs.items() if it >= run), default=math.inf)
        changes = (it for it in self.changes if it["first_run"] <= run and it["epoch"] <= later)
        return max((it["epoch"] for it in changes), default=0)

    @remembered
    def rests_in(self, run: int) -> bool:
        rests = (
            it["rest"] for it in self.changes if "rest" in it and it["epoch"] <= self.epoch_in(run)
        )
        return bool(run % [1, *rests][-1])

    @cached_property
    def commits(self) -> dict[int, set[str]]:
        """The machines that committed each run."""
        commits = defaultdict(set)
        for it in self.of_type["report"]:
            if it["status"] == "committed":
                commits[it["run"]].add(it["machine"])
        return dict(sorted(commits.items()))

    @cached_property
    def rows(self) -> dict[int, Line]:
        published = (it["message"] for it in self.of_type["published"] if it["topic"] == "rows")
        return dict(sorted({it["run"]: it for it in (*published, *self.of_type["rows"])}.items()))

    def counted(self, run: int, station: int) -> Line:
        own = (it["counted"] for it in self.rows[run]["rows"] if it["station"] == station)
        return next(own, {})

    @cached_property
    def epochs(self) -> dict[int, int]:
        """The epoch of each run that a status has named as its last commit."""
        commits = (it["last_commit"] for it in self.of_type["status"])
        return {it["run"]: it["epoch"] for it in commits if it}

    @cached_property
    def season_starts(self) -> set[int]:
        return {it["season_from"] or 0 for it in self.rows.values()} | {0}

    def season_of(self, run: float) -> int:
        return max(it for it in self.season_starts if it <= run)

    @cached_property
    def changes(self) -> list[Line]:
        """Those that no other went ahead of, in order. `began` is the first commit that had each."""
        told = sorted(map(self.as_carried, self.of_type["changed"]), key=lambda it: it["epoch"])
        dropped = {it["of"] for it in self.of_type["dropped-change"]}

        def began(change: Line) -> float:
            runs = (run for run, it in self.epochs.items() if it >= change["epoch"])
            return min((it for it in runs if it >= change["first_run"]), default=math.inf)

        kept = (it for it in told if it["change"] not in dropped)
        return [it | {"began": began(it)} for it in kept]

    def as_carried(self, change: Line) -> Line:
        """Any change carries a theft that is listed, and a repeat of the theft may then name a later epoch."""
        asked = next(
            (it["t"] for it in self.of_type["changing"] if it["change"] == change["change"]), 0
        )
        dropped = {it["of"] for it in self.of_type["dropped-change"]}
        for it in self.of_type["changed"] if change["kind"] == "stolen" else ():
            is_earlier = (
                asked < it["t"] and it["epoch"] < change["epoch"] and it["change"] not in dropped
            )
            if is_earlier and change["station"] in (it["ground"] or {}).get("retired", ()):
                return change | {"epoch": it["epoch"], "first_run": it["first_run"], "ground": None}
        return change

    @cached_property
    def void_hardware(self) -> set[str]:
        """That of the changes which never began."""
        made = {name for it in self.of_type["changed"] for name in it["hardware"]}
        return made.difference(*(it["hardware"] for it in self.changes))

    @remembered
    def roster(self, run: float) -> dict[int, str]:
        """The machine of each rover, by what the operator was told."""
        roster = {it: f"{it}@0" for it in range(self.settings["rovers"])}
        for change in (it for it in self.changes if it["began"] <= run):
            roster.pop(change["station"], None)
            roster |= {id_of(it): it for it, is_rover in change["hardware"].items() if is_rover}
        return roster

    @cached_property
    def members(self) -> dict[int, set[int]]:
        runs = (it for it in self.decisions if it in self.epochs)
        return {it: self.roster(it).keys() - self.decisions[it].excluded for it in runs}

    @cached_property
    def faults(self) -> list[Line]:
        ends = {it["since"]: it["at"] for it in self.of_type["healed"]}
        faults = [it | {"until": ends.get(it["t"], math.inf)} for it in self.of_type["fault"]]
        return faults + [it for it in self.removals if it["at"] < it["until"]]

    @cached_property
    def removals(self) -> list[Line]:
        """The times from when hardware was taken away until its id had some again."""

        def until(off: Line) -> float:
            own = (it for it in self.of_type["holder"] if it["station"] == off["station"])
            return float(next((it["at"] for it in own if it["t"] > off["t"]), math.inf))

        offs = (it for it in self.of_type["off"] if it["is_holder"])
        return [it | {"target": "station", "kind": "off", "until": until(it)} for it in offs]

    @cached_property
    def off_for_good(self) -> set[int]:
        return {it["station"] for it in self.removals if it["until"] == math.inf}

    @cached_property
    def seasons(self) -> dict[int, int]:
        """The season of each run that a status has named as its last commit."""
        commits = (it["last_commit"] for it in self.of_type["status"])
        return {it["run"]: it["season"] for it in commits if it}

    def seasons_due_by(self, at: float) -> int:
        """How many seasons may have been closed by then. The run before a change commits it."""
        return sum(it["kind"] == "season" and it["first_run"] - 1 <= at for it in self.changes)

    @remembered
    def ground(self, epoch: float) -> Line:
        """The places of the rovers and the relays in that epoch."""
        changes = (it for it in self.changes if it["epoch"] <= epoch and it["ground"])
        return dict([self.of_type["ground"][0], *(it["ground"] for it in changes)][-1])

    def faults_of(self, target: str, station: int | None, since: float, until: float) -> list[Line]:
        """Those that touched that time, at one station or at any."""
        own = (it for it in self.faults if station in (None, it.get("station")))
        return [it for it in own if it["target"] == target and touches(it, since, until)]

    def gaps(self, station: int, since: float, until: float) -> list[Line]:
        """The times at which an id's log was lost or put back, or passed to other hardware."""
        return [
            it for it in self.all_gaps if it["station"] == station and touches(it, since, until)
        ]

    def has_lost_store(self, station: int, since: float, until: float) -> bool:
        faults = self.faults_of("station", station, since, until)
        return any(it["kind"] in STORE_LOSSES for it in faults) or bool(
            self.gaps(station, since, until)
        )

    def lost_disks(self, station: int, since: float, until: float) -> list[Line]:
        """The gaps that also take the list of keys, and the records."""
        return [it for it in self.gaps(station, since, until) if it["kind"] != "wipe-all"]

    def may_lack_date(self, request: Line, until: float, since: float | None = None) -> bool:
        """Whether its client sends none, or may have lost the notes that it had at the first sending, or `since`."""
        since = request["at"] if since is None else since
        has_lost_notes = bool(self.faults_of("notes", request["station"], since, until))
        return request["way"] == "bare-mqtt" or has_lost_notes

    def is_at_image(self, request: Line) -> bool:
        """Whether it was sent before the first commit of an image that nobody had declared."""
        gaps = self.gaps(request["station"], 0, request["at"])
        return any(
            not any(
                it["until"] <= run <= request["at"] - 1 and it["machine"] in machines
                for run, machines in self.commits.items()
                if not self.faults_of("station", request["station"], run + 0.01, run + 0.99)
            )
            for it in gaps
            if it["kind"] == "image" and not it["is_declared"]
        )

    def cannot_vouch(self, request: Line, until: float) -> bool:
        """Whether its client's notes may be as old as a disk that the rover has lost. Only a sending that they have
        from the lost time shows otherwise."""
        station, way = request["station"], request["way"]
        if self.may_lack_date(request, until):
            return True
        own = (
            it
            for it in self.of_type["request"]
            if (it["station"], it["kind"]) == (station, "input")
        )
        # Python's MQTT client has notes of its own, and base camp's messages have none.
        alike = (
            it
            for it in own
            if it["way"] not in BY_CAMP and (it["way"] in BY_BROKER) == (way in BY_BROKER)
        )
        counted = [
            (it["at"], told["at"])
            for it in alike
            for told in self.finals(it["key"])
            if told["fate"] == "counted"
        ]
        since = max((it["until"] for it in self.faults_of("notes", station, 0, until)), default=0)
        for loss in (
            sorted(self.gaps(station, 0, until), key=lambda it: it["at"]) if way != "mqtt" else ()
        ):
            since = max(since, loss.get("made_after", 0) + 2)
            if not any(since < sent and told < loss["at"] for sent, told in counted):
                return True
            since = loss["until"]
        return False

    @cached_property
    def all_gaps(self) -> list[Line]:
        gaps = [it for it in self.faults if it["kind"] in LOG_LOSSES]
        handed_over = {it["machine"]: it["at"] for it in self.of_type["holder"]}
        for change in (it for it in self.changes if it["kind"] == "replace" and it["hardware"]):
            until = max(change["began"], *(handed_over.get(it, 0) for it in change["hardware"]))
            gaps.append(change | {"at": change["first_run"], "until": until})
        return gaps


def touches(span: Line, since: float, until: float) -> bool:
    return bool(span["at"] <= until and since <= span["until"])


def id_of(machine: str) -> int:
    """A machine is named by its station's id and the epoch that gave out its folder, as `3@7`."""
    return int(machine.partition("@")[0])


def epoch_of(machine: str) -> int:
    return int(machine.partition("@")[2])


def grouped(lines: list[Line], field: str) -> dict[str, list[Line]]:
    groups = defaultdict(list)
    for line in lines:
        groups[line[field]].append(line)
    return groups
