"""Each tally is the sum of its inputs, each counted once, in the runs that its client was told.

Every input gets a window of runs from what its client heard. One way of placing the inputs in their
windows must then explain the rover's row in every run.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby

from ...log import Line
from ...verdict import Verdict
from ..record import BURST_FIELD, Record


@dataclass(frozen=True, order=True)
class Input:
    amount: int
    latest: float
    earliest: float
    key: str


def judge_tallies(record: Record, verdict: Verdict) -> None:
    for station in {it["station"] for it in record.of_type["on"] if it["is_rover"]}:
        for field in ("tally", BURST_FIELD):
            own = [
                it
                for it in record.of_type["request"]
                if (it["station"], it.get("field")) == (station, field)
            ]
            inputs = frozenset(it for request in own for it in windows(record, request))
            stuck = first_unexplained(record, station, field, inputs)
            verdict.require(not stuck, "counted", station, *(stuck or (0, "")))


def windows(record: Record, request: Line) -> list[Input]:
    """A key with no date is a new input in a season after the one in which a whole disk was lost with it."""
    key, station, end = request["key"], request["station"], record.lines[-1]["at"]
    answers, losses = record.answers[key], record.lost_disks(station, request["at"], end)
    later = [it for it in record.season_starts if any(loss["at"] < it for loss in losses)]
    if not later or not record.may_lack_date(request, end):
        return [window(record, request, answers)]
    first = window(record, request, [it for it in answers if it["at"] <= min(later)])
    is_repeated = any(it["at"] > min(later) for it in answers)
    return [first, *[Input(request["add"], math.inf, min(later), f"{key} again")] * is_repeated]


def window(record: Record, request: Line, answers: list[Line]) -> Input:
    key, station = request["key"], request["station"]
    earliest, latest = float(math.ceil(request["at"])), math.inf
    for answer in answers:
        first_run, is_acknowledged, _ = answer.get("receipt", "").partition("-")
        if is_acknowledged and answer["fate"] != "unknown":
            runs = (run for run, members in record.members.items() if station in members)
            due = next((it for it in runs if it >= int(first_run)), math.inf)
            may_be_dropped = record.cannot_vouch(request, answer["at"]) and record.is_at_image(
                request
            )
            if not record.gaps(station, request["at"], due + 1) and not may_be_dropped:
                earliest, latest = max(earliest, int(first_run)), min(latest, due)
        if answer["fate"] == "counted":
            earliest = max(earliest, earliest_meant(record, request, answer))
            latest = min(latest, answer["run"])
    if record.is_refused(key):
        earliest = latest = math.inf
    return Input(request["add"], latest, earliest, key)


def earliest_meant(record: Record, request: Line, answer: Line) -> int:
    """`counted` names the first run that counted it, of those that the rover has committed and kept."""
    station, named = request["station"], answer["run"]
    earliest = record.season_of(named)
    if record.has_lost_store(station, request["at"], answer["at"]):
        return earliest
    own = (run for run, it in record.commits.items() if record.roster(run).get(station) in it)
    return max(
        [earliest, *(it + 1 for it in own if it < named and station in record.members.get(it, ()))]
    )


def first_unexplained(
    record: Record, station: int, field: str, inputs: frozenset[Input]
) -> tuple[int, str] | None:
    # For each way of explaining the rows so far, the inputs that it has not used.
    ways, tally, season = {inputs}, 0, 0
    for run in record.rows:
        if record.season_of(run) != season:
            tally, season = 0, record.season_of(run)
            ways = {frozenset(it for it in left if it.latest >= season) for left in ways}
        step = record.counted(run, station).get(field, 0) - tally
        tally += step
        before, ways = ways, {it for left in ways for it in explanations(left, run, step)}
        if not ways:
            left = sorted(it for it in min(before, key=len) if min(it.earliest, it.latest) <= run)
            return run, f"no choice among {left[:12]} changes {field} by {step}"
    return None


def explanations(left: frozenset[Input], run: int, step: int) -> Iterator[frozenset[Input]]:
    due = {it for it in left if it.latest <= run}
    if all(it.earliest <= run for it in due):
        free = sorted(it for it in left - due if it.earliest <= run)
        # Of equal amounts, those that are due soonest are taken first.
        groups = [tuple(it) for _, it in groupby(free, lambda it: it.amount)]
        some, others = choices(tuple(groups[::2])), choices(tuple(groups[1::2]))
        rest = step - sum(it.amount for it in due)
        for total, firsts in some.items():
            for first in firsts:
                for second in others.get(rest - total, ()):
                    yield left.difference(due, first, second)


def choices(groups: tuple[tuple[Input, ...], ...]) -> dict[int, list[tuple[Input, ...]]]:
    """Each sum that the first few of each group can have, and the ways to it."""
    if not groups:
        return {0: [()]}
    sums: dict[int, list[tuple[Input, ...]]] = {}
    for total, ways in choices(groups[1:]).items():
        for count in range(len(groups[0]) + 1):
            more = sums.setdefault(total + count * groups[0][0].amount, [])
            more += (it + groups[0][:count] for it in ways)
    return sums
