"""Rovers that no fault touches commit each run as members, whatever changes are under way."""

import math

from ...log import Line
from ...verdict import Verdict
from ..record import Record, id_of
from .presence import Presence

# The percentage of the runs that must be owed to some rover.
LEAST_OWED = 50


def judge_progress(record: Record, presence: Presence, verdict: Verdict) -> None:
    began, ended = record.settings["at"], record.of_type["closing"][-1]["at"]
    # The clock starts within the fleet's first run.
    runs = [it for it in range(int(began) + 1, int(ended)) if not record.rests_in(it)]
    owed = [(run, it) for run in runs for it in sorted(owed_in(presence, run))]
    verdict.figures["owed commits"] = len(owed)
    share = verdict.figures["percent of runs owed"] = 100 * len(dict(owed)) // len(runs)
    verdict.require(share >= LEAST_OWED, "tested", None, runs[-1], "too few runs were owed")
    missed = []
    for run, machine in owed:
        if machine not in record.commits.get(run, ()):
            missed.append((id_of(machine), run, "did not commit"))
        elif id_of(machine) not in record.members.get(run, ()) and has_place(
            presence, machine, run
        ):
            missed.append((id_of(machine), run, "is excluded"))
    is_enough = 100 * (len(owed) - len(missed)) >= record.settings["min_progress"] * len(owed)
    for it in missed:
        verdict.require(is_enough, "progress", *it)
    has_all = record.members.get(runs[-1]) == record.roster(runs[-1]).keys() - record.off_for_good
    verdict.require(has_all, "caught-up", None, runs[-1], "the last run lacks a rover")


def owed_in(presence: Presence, run: int) -> set[str]:
    return {it for it in presence.served(run) if not presence.is_recovering(it, run)}


def has_place(presence: Presence, machine: str, run: int) -> bool:
    """A rover that is unsure of an input's season sits out its first commit in the new one."""
    season = presence.record.season_of(run)
    is_first = season > 0 and not presence.has_seen_commit(machine, season, run)
    return not (is_first and awaits_season(presence, machine, season, run))


def awaits_season(presence: Presence, machine: str, season: int, run: int) -> bool:
    """Whether the rover cannot tell which season an input is of. It has missed the last run before `season` that
    may have counted it and a new input, or it has an uncounted correction and has been out of touch."""
    record, station = presence.record, id_of(machine)
    struck = {
        it["at"] // 1 for it in record.faults if it.get("machine") == machine and it["at"] % 1
    }
    runs = (it for it in record.epochs if it < season)
    counted = [it for it in runs if station in record.members.get(it, [station] * (it in struck))]
    seen = max((it for it in counted if machine in record.commits.get(it, ())), default=-1)

    def is_pending(request: Line, after: int) -> bool:
        runs = (told.get("run", math.inf) for told in record.finals(request["key"]))
        return min(runs, default=math.inf) > after

    own = (it for it in record.of_type["request"] if it["station"] == station)
    inputs = [
        it
        for it in own
        if it["kind"] in ("input", "total") and "set" not in it and it["at"] < run + 1
    ]
    has_missed = bool(counted) and not any(
        presence.has_committed(machine, it) for it in range(max(counted), run)
    )
    if has_missed and any(it["at"] < max(counted) + 1 and is_pending(it, seen) for it in inputs):
        return True
    last = max((it for it in record.epochs if it < run), default=-1)
    is_in_touch = machine in record.commits.get(last, ())
    corrections = (it for it in inputs if it.get("add", 0) < 0)
    return not is_in_touch and any(is_pending(it, season - 1) for it in corrections)
