"""A tally that one program writes is always what its totals, additions and corrections make it, in order.

A late repeat changes nothing, so it has no place in that order.
"""

import math
from collections.abc import Iterator

from ...log import Line
from ...verdict import Verdict
from ..record import TOTAL_FIELD, Record

# How many of the writer's requests are past, and the tally that they leave.
State = tuple[int, int]


def judge_totals(record: Record, verdict: Verdict) -> None:
    requests = [it for it in record.of_type["request"] if it.get("field") == TOTAL_FIELD]
    for station in {it["station"] for it in record.of_type["on"] if it["is_rover"]}:
        own = [it for it in requests if it["station"] == station]
        stuck = first_unexplained(record, station, own)
        verdict.require(not stuck, "totals", station, *(stuck or (0, "")))
        for total in (it for it in own if it["kind"] == "total"):
            for it in record.finals(total["key"]):
                what = f"{total['key']} is {it['fate']} by {it['way']} {it.get('message', '')}"
                verdict.require(
                    is_true(record, total, it, own), "told-total", station, it["at"], what
                )


def first_unexplained(record: Record, station: int, own: list[Line]) -> tuple[int, str] | None:
    states, season = {(0, 0)}, 0
    for run in (it for it in record.rows if it in record.seasons):
        while season < record.seasons[run]:
            # The record may lack the rows of the season's last runs.
            end = min(it for it, its in record.seasons.items() if its > season) - 1
            states = {(past, 0) for it in states for past, _ in after(record, own, it, end, season)}
            season += 1
        tally = record.counted(run, station).get(TOTAL_FIELD, 0)
        possible = {it for state in states for it in after(record, own, state, run, season)}
        if not (states := {it for it in possible if it[1] == tally}):
            return run, f"the tally is {tally}, and not one of {sorted({it[1] for it in possible})}"
    return None


def after(record: Record, own: list[Line], state: State, run: int, season: int) -> Iterator[State]:
    """The states in which that run can leave it."""
    past, tally = state
    if all(counted_in(record, it) > run for it in own[past:]):
        yield state
    if past < len(own) and (request := own[past])["at"] <= run:
        if counted_in(record, request) == math.inf:
            yield from after(record, own, (past + 1, tally), run, season)
        if request["kind"] == "total" and request["season"] == season:
            yield from after(record, own, (past + 1, max(tally, request["total"])), run, season)
        elif request["kind"] == "input" and not record.is_refused(request["key"]):
            yield from after(record, own, (past + 1, tally + request["add"]), run, season)


def counted_in(record: Record, request: Line) -> float:
    """A total can name a run from before it was sent, which had counted as much, or none."""
    runs = (it["run"] for it in record.finals(request["key"]) if it["fate"] == "counted")
    return float(min((it for it in runs if it and it >= request["at"]), default=math.inf))


def is_true(record: Record, total: Line, answer: Line, own: list[Line]) -> bool:
    station, season = total["station"], total["season"]
    if answer["fate"] == "counted":
        run = answer["run"]
        # The same run may have counted a correction of it.
        later = (it for it in own if total["t"] < it["t"] and it["at"] <= (run or answer["at"]))
        least = total["total"] + sum(min(it.get("add", 0), 0) for it in later)
        if run is None:
            return bool(least <= 0)
        has_it = run not in record.rows or record.counted(run, station)[TOTAL_FIELD] >= least
        return bool(has_it and record.seasons.get(run, season) == season)
    if answer["fate"] != "refused":
        return False
    is_closed = record.seasons_due_by(answer["at"]) > season
    if answer["error"] == "season-closed":
        last = max((it for it, its in record.seasons.items() if its == season), default=-1)
        counted = record.counted(last, station).get(TOTAL_FIELD, 0) if last in record.rows else None
        return is_closed and (counted is None or answer.get("counted") in (None, counted))
    # Only an addition or a correction gives a tally a revision, and one may be carried into a season.
    inputs = (it for it in own if it["kind"] == "input" and it["t"] < answer["t"])
    start = min((it for it, its in record.seasons.items() if its == season), default=math.inf)
    has_revision = any(counted_in(record, it) >= start for it in inputs)
    return has_revision or (is_closed and answer["error"] == "other")
