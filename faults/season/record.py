"""A season's record: what clients and the operator sent and were told, and the faults."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from .. import log
from ..log import Line
from ..verdict import Decision

FINAL = ("counted", "unknown", "refused", "delivered", "expired", "withdrawn")
BY_BROKER = ("mqtt", "python-mqtt")
# A rover loses both copies of its log, or its whole folder is put back.
LOG_LOSSES = ("wipe-all", "image")
STORE_LOSSES = ("wipe", "restore", *LOG_LOSSES)
# Each input of a burst adds 1 to this tally.
BURST_FIELD = "burst_tally"


@dataclass
class Record:
    """Each line has `at`, the last time in runs at which the clock was held before it."""

    lines: list[Line]

    @staticmethod
    def read(folder: Path) -> "Record":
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

    def finals(self, key: str) -> list[Line]:
        answers = self.answers[key]
        return [it for it in answers if it["fate"] in FINAL and it.get("error") != "shut-out"]

    def tellings(self) -> Iterator[tuple[Line, Decision]]:
        """Each report that has a result, from a station or from the broker."""
        published = (it["message"] for it in self.of_type["published"])
        for report in (*self.of_type["report"], *published):
            if "result" in (told := report.get("learned", report)):
                yield report, Decision(frozenset(told["excluded"]), told["result"])

    @cached_property
    def decisions(self) -> dict[int, Decision]:
        return dict(sorted({report["run"]: it for report, it in self.tellings()}.items()))

    def rests_in(self, run: int) -> bool:
        """Whether the fleet leaves that run out, or a change of its rest may have begun by then."""
        changes = [it for it in self.changes if "rest" in it and it["first_run"] <= run]
        rests = [it["rest"] for it in changes if run < it["began"]]
        rests += [it["rest"] for it in changes if run >= it["began"]][-1:]
        return any(run % it for it in rests)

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
        told = sorted(self.of_type["changed"], key=lambda it: it["epoch"])
        dropped = {it["of"] for it in self.of_type["dropped-change"]}

        def began(change: Line) -> float:
            runs = (run for run, it in self.epochs.items() if it >= change["epoch"])
            return min((it for it in runs if it >= change["first_run"]), default=math.inf)

        def decided(change: Line) -> float:
            """The deadline of the last commit before it."""
            return max(
                (run + 1 for run, it in self.epochs.items() if it < change["epoch"]), default=0
            )

        kept = (it for it in told if it["change"] not in dropped)
        return [it | {"began": began(it), "decided": decided(it)} for it in kept]

    @cached_property
    def epochs_held(self) -> dict[tuple[str | None, float], int]:
        """By machine and deadline."""
        return {(it["machine"], it["at"]): it["epoch"] for it in self.of_type["status"]}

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
        return [it | {"until": ends.get(it["t"], math.inf)} for it in self.of_type["fault"]]

    def faults_of(self, target: str, station: int | None, since: float, until: float) -> list[Line]:
        """Those that touched that time, at one station or at any."""
        own = (it for it in self.faults if station in (None, it.get("station")))
        return [it for it in own if it["target"] == target and touches(it, since, until)]

    def gaps(self, station: int, since: float, until: float) -> list[Line]:
        """The times at which an id's log was lost or put back, or passed to other hardware."""
        return [
            it for it in self.all_gaps if it["station"] == station and touches(it, since, until)
        ]

    @cached_property
    def all_gaps(self) -> list[Line]:
        gaps = [it for it in self.faults if it["kind"] in LOG_LOSSES]
        handed_over = {it["machine"]: it["at"] for it in self.of_type["holder"]}
        for change in (it for it in self.changes if it["kind"] == "replace"):
            until = max(change["began"], *(handed_over[it] for it in change["hardware"]), 0)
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
