"""Rovers that no fault touches commit each run as members, whatever changes are under way."""

import math

from ...log import Line
from ...record import quorum_of
from ...verdict import Verdict
from ..record import LOG_LOSSES, STORE_LOSSES, Record, epoch_of, id_of

KEEP_TIMETABLE = ("stolen", "replace", "season", "rename", "rest")
RUNS_BETWEEN_SEARCHES = 6
# The percentage of the runs that must be owed to some rover.
LEAST_OWED = 50


def judge_progress(record: Record, verdict: Verdict) -> None:
    began, ended = record.settings["at"], record.of_type["closing"][-1]["at"]
    # The clock starts within the fleet's first run.
    runs = [it for it in range(int(began) + 1, int(ended)) if not record.rests_in(it)]
    owed = [(run, it) for run in runs for it in owed_in(record, run)]
    verdict.figures["owed commits"] = len(owed)
    share = verdict.figures["percent of runs owed"] = 100 * len(dict(owed)) // len(runs)
    verdict.require(share >= LEAST_OWED, "tested", None, runs[-1], "too few runs were owed")
    missed = []
    for run, machine in owed:
        if machine not in record.commits.get(run, ()):
            missed.append((id_of(machine), run, "did not commit"))
        elif id_of(machine) not in record.members.get(run, ()) and has_place(record, machine, run):
            missed.append((id_of(machine), run, "is excluded"))
    is_enough = 100 * (len(owed) - len(missed)) >= record.settings["min_progress"] * len(owed)
    for it in missed:
        verdict.require(is_enough, "progress", *it)
    last = max(it for it in range(int(began), int(ended)) if not record.rests_in(it))
    has_all = record.members.get(last) == record.roster(last).keys()
    verdict.require(has_all, "caught-up", None, last, "the last run lacks a rover")


def owed_in(record: Record, run: int) -> set[str]:
    """The sound rovers, if one relay at most is away and enough can vote. With no fence they must be a
    quorum of each recent roster."""
    faults = [it for it in record.faults if hinders(record, it, run)]
    unsound = {it.get("machine") for it in faults}
    sound = {it["machine"] for it in record.of_type["on"] if it["at"] <= run}
    for cut in (it for it in record.faults if it["target"] == "fleet" and it["until"] <= run):
        unsound |= {it for it in sound if lacks_epoch(record, cut | {"machine": it}, run)}
    for change in (it for it in record.changes if it["first_run"] <= run):
        earlier = (
            it for it in sound if epoch_of(it) < change["epoch"] and it not in change["hardware"]
        )
        sound -= {it for it in earlier if id_of(it) == change["station"]}
        if run <= change["began"] + 1 and not adds_at_once(record, change):
            unsound |= change["hardware"].keys()
    relays = record.relays
    # A relay with a full disk still serves its cells.
    full = {it["machine"] for it in faults if it["kind"] == "full-disk"} & relays
    away = relays & unsound - (
        full - {it.get("machine") for it in faults if it["kind"] != "full-disk"}
    )
    if any(it["target"] == "fleet" for it in faults) or len(away) > 1:
        return set()
    here = sound - unsound - relays
    sound = {it for it in here if has_joined(record, it, run)}
    if relays:
        # No later commit than the one at hand can be missing.
        holders = record.commits.get(run - 1, set()) & here
        is_newest = bool(holders) or (run - 1 in record.epochs and has_keeper(record, run))
        has_all_rovers = here >= set(record.roster(run).values())
        is_newest |= not relays & unsound and (has_keeper(record, run) or has_all_rovers)
        behind = set() if is_newest else lost_disks(record, run, STORE_LOSSES)
        return sound if len(relays & unsound | behind) <= spare_relays(record) else set()
    statuses = record.of_type["status"]
    commits = [it["last_commit"] for it in statuses if it["last_commit"] and it["at"] <= run]
    voters = sorted(commits, key=lambda it: it["run"])[-1:]
    quorums = [it["quorum"] for it in statuses if it["at"] == run and it["machine"] in sound]
    quorum = max([1, *quorums, *(it["voters"]["quorum"] for it in voters)])
    recent = [it for it in record.commits if it < run][-3:]
    rosters = (set(record.roster(it).values()) for it in (*recent, run))
    return sound if all(len(it & sound) >= quorum for it in rosters) else set()


def has_place(record: Record, machine: str, run: int) -> bool:
    sits_out = run in record.season_starts and awaits_season(record, machine, run, run)
    return not sits_out and (not record.relays or has_keeper(record, run))


def spare_relays(record: Record) -> int:
    """How many a quorum can do without. No later fence is smaller than the first."""
    first = sum(epoch_of(it) == 0 for it in record.relays)
    return first - quorum_of(first)


def lost_disks(record: Record, run: int, kinds: tuple[str, ...]) -> set[str]:
    """The relays that have had such a fault, and have not been there for a commit since."""
    faults = (it for it in record.faults if it["kind"] in kinds and it["at"] <= run)
    return {
        it["machine"]
        for it in faults
        if it.get("machine") in record.relays
        and not any(
            it["until"] <= since < run and is_whole(record, it["machine"], since)
            for since in record.epochs
        )
    }


def has_keeper(record: Record, run: int) -> bool:
    """Whether some relay must still have the last commit. Otherwise a run may go to fetching it."""
    return len(lost_disks(record, run, LOG_LOSSES)) <= spare_relays(record)


def hinders(record: Record, fault: Line, run: int) -> bool:
    """A fault that ends between two runs costs neither, unless it takes the store or an epoch."""
    if fault["target"] not in ("station", "fleet") or fault["at"] >= run + 1:
        return False
    has_lost_store = fault["kind"] in STORE_LOSSES
    if has_lost_store and fault["machine"] in record.roster(run).values():
        return not has_committed(record, fault["machine"], fault["until"], run)
    has_lost_store &= fault.get("machine") not in record.relays
    return bool(run < fault["until"] + has_lost_store) or lacks_epoch(record, fault, run)


def lacks_epoch(record: Record, fault: Line, run: int) -> bool:
    """With no fence, one that missed the commit of an epoch catches up from the beacon of its next whole run.
    If the runs have moved, it must first search for them."""
    machine, later = fault.get("machine"), range(math.ceil(fault["until"]), run)

    def is_behind(change: Line) -> bool:
        return bool(record.epochs_held.get((machine, run), math.inf) < change["epoch"])

    def has_missed(it: Line) -> bool:
        was_away = any(fault["at"] < at <= fault["until"] for at in (it["decided"], it["began"]))
        return was_away or (fault["at"] < it["decided"] < fault["until"] + 1 and is_behind(it))

    if not (missed := list(filter(has_missed, record.changes))):
        return False
    whole = sum(is_whole(record, machine, it) for it in later if not record.rests_in(it))
    has_moved = any(it["kind"] not in KEEP_TIMETABLE for it in missed)
    searches = has_moved and is_behind(missed[-1])
    return not record.relays and whole <= RUNS_BETWEEN_SEARCHES * searches


def adds_at_once(record: Record, change: Line) -> bool:
    """On a fence an added rover is owed its epoch's first run."""
    return bool(record.relays) and change["kind"] == "add"


def has_joined(record: Record, machine: str, run: int) -> bool:
    """Hardware that replaces other sits out one committed run, and so may a rover in a new season."""
    since = record.season_of(run - 1)
    since *= awaits_season(record, machine, since, run)
    added = (it for it in record.changes if adds_at_once(record, it) and it["began"] <= run)
    is_first = machine.endswith("@0") or any(machine in it["hardware"] for it in added)
    return (is_first and not since) or has_committed(record, machine, since, run)


def awaits_season(record: Record, machine: str, season: int, run: int) -> bool:
    """Whether the rover cannot tell which season an input is of. It has missed the last run before `season` that
    may have counted it and a new input, or it has an uncounted correction and has been out of touch."""
    station = id_of(machine)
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
    inputs = [it for it in own if it["kind"] != "order" and "set" not in it and it["at"] < run + 1]
    has_missed = bool(counted) and not has_committed(record, machine, max(counted), run)
    if has_missed and any(it["at"] < max(counted) + 1 and is_pending(it, seen) for it in inputs):
        return True
    last = max((it for it in record.epochs if it < run), default=-1)
    is_in_touch = machine in record.commits.get(last, ())
    corrections = (it for it in inputs if it.get("add", 0) < 0)
    return not is_in_touch and any(is_pending(it, season - 1) for it in corrections)


def has_committed(record: Record, machine: str, since: float, before: int) -> bool:
    runs = (run for run, machines in record.commits.items() if machine in machines)
    return any(since <= it < before and is_whole(record, machine, it) for it in runs)


def is_whole(record: Record, machine: str | None, run: int) -> bool:
    own = (
        it
        for it in record.faults
        if it["target"] == "fleet" or (it["target"], it.get("machine")) == ("station", machine)
    )
    return not any(it["at"] < run + 1 and run < it["until"] for it in own)
