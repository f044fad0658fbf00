"""Each change of the fleet does what its command said, when it said, and nothing else."""

import math
from itertools import count, islice, pairwise

from ...log import Line
from ...record import quorum_of
from ...verdict import Verdict
from ..record import Record, epoch_of, id_of
from .presence import Presence

SHUTS_OUT = ("stolen", "retire", "replace")


def judge_changes(record: Record, presence: Presence, verdict: Verdict) -> None:
    verdict.figures.update(it["kind"] for it in record.of_type["changed"])
    for run, members in record.members.items():
        decision, roster = record.decisions[run], record.roster(run)
        is_right = decision.result["count"] == len(members) and decision.excluded <= roster.keys()
        verdict.require(is_right, "roster", None, run, f"the rovers are not {sorted(roster)}")
    starts = [it["began"] for it in record.changes if it["kind"] == "season"]
    for last, run in pairwise(it for it in record.rows if it in record.epochs):
        began = record.rows[last]["season_from"] != record.rows[run]["season_from"]
        is_due = any(last < it <= run for it in starts)
        verdict.require(began == is_due, "season", None, run, "began" if began else "did not begin")
    for change in record.changes:
        # A repeat hands over the same epoch, which the first station may not have passed on.
        tries = (it for it in record.of_type["unchanged"] if it["change"] == change["change"])
        twins = (it for it in record.changes if it["epoch"] == change["epoch"])
        is_repeat = any(it["since"] < change["since"] for it in (*tries, *twins))
        due = due_again(record, change, change["since"]) if is_repeat else change
        judge_start(presence, due, change["since"], verdict)
        if since := change.get("waited_until"):
            # What befell a theft during its wait excuses nothing beyond the third run after that.
            judge_start(presence, due_again(record, change, since), since, verdict)
        if change["kind"] in SHUTS_OUT:
            judge_shutting_out(record, change, verdict)
    for it in record.of_type["unchanged"]:
        verdict.figures["changes refused"] += 1
        verdict.require(may_refuse(presence, it), "commands", it["station"], it["at"], it["errors"])
    refused = (it for it in record.of_type["unchanged"] if not it.get("has_waited"))
    ended = {it["change"] for it in (*record.of_type["changed"], *refused)}
    lost = {it["of"]: it["at"] for it in record.of_type["dropped-change"] if it.get("has_lost")}
    for it in (it for it in record.of_type["changed"] if it["change"] in lost):
        may_lose = was_hindered(record, it["via"], it["since"], lost[it["change"]])
        verdict.require(may_lose, "in-force", None, it["at"], f"lost: {it}")
    for it in lapsed(record):
        runs = (run for run in range(it["first_run"], int(it["until"])) if run in record.epochs)
        could_begin = [run for run in runs if not presence.needs_lost_disks(run, it["since"])]
        verdict.require(
            len(could_begin) < 3, "in-force", None, it["at"], f"{it['kind']} has lapsed"
        )
    for it in record.of_type["changing"]:
        verdict.require(it["change"] in ended, "caught-up", None, it["at"], f"still waits: {it}")
    for it in record.changes:
        verdict.require(it["began"] < math.inf, "caught-up", None, it["at"], f"never began: {it}")
    judge_last_state(record, verdict)


def lapsed(record: Record) -> list[Line]:
    ends = {it["of"]: it["at"] for it in record.of_type["dropped-change"] if it.get("has_lapsed")}
    return [
        it | {"until": ends[it["change"]]}
        for it in record.of_type["changed"]
        if it["change"] in ends
    ]


def due_again(record: Record, change: Line, since: float) -> Line:
    """That change, due no sooner than the third run from then."""
    runs = (it for it in count(math.ceil(since)) if not record.rests_in(it))
    return change | {"first_run": max(change["first_run"], *islice(runs, 3))}


def judge_start(presence: Presence, change: Line, since: float, verdict: Verdict) -> None:
    """It is one run late for each that could not commit it, or in which its station could not pass it on."""
    record, first_run, via = presence.record, change["first_run"], id_of(change["via"])
    # Only a run of its parent can commit it, and the parent answers for its own start.
    parent = max((it["began"] for it in record.changes if it["epoch"] < change["epoch"]), default=0)
    late = [it for it in record.epochs if max(first_run, parent + 1) <= it < change["began"]]
    until = min(change["began"], max(record.epochs) + 1)
    runs = [it for it in range(int(since), int(until)) if not record.rests_in(it)]
    lost = {
        it for it in runs if it not in record.epochs or not presence.is_heard(change["via"], it)
    }
    lost |= {it for it in runs if presence.needs_lost_disks(it, since)}
    if not record.relays:
        # Hardware that it shuts out has no vote on it.
        others = {it: record.members.get(it, set()) - {change["station"]} for it in runs}
        lost |= {it for it in others if len(others[it]) < quorum_of(len(record.roster(it)))}
    is_in_time = len(late) <= len(lost) + change.get("is_rival", False)
    about = {it: change[it] for it in ("change", "kind", "first_run", "began")}
    verdict.require(is_in_time, "in-force", via, first_run, f"late: {about}")
    if change["kind"] == "stolen" and record.relays and change.get("has_waited") is False:
        before = [it for it in range(math.ceil(change["at"]), first_run) if not record.rests_in(it)]
        verdict.require(len(before) <= 2, "in-force", via, first_run, f"slow: {about}")


def failed_runs(record: Record, since: float, until: float) -> set[int]:
    runs = (it for it in range(int(since), math.ceil(until)) if not record.rests_in(it))
    return {it for it in runs if it not in record.epochs}


def was_struck(record: Record, via: str, since: float, until: float) -> bool:
    own = record.faults_of("station", id_of(via), since, until)
    return bool(own or record.faults_of("fleet", None, since, until))


def was_hindered(record: Record, via: str, since: float, until: float) -> bool:
    return was_struck(record, via, since, until) or bool(failed_runs(record, since, until))


def judge_shutting_out(record: Record, change: Line, verdict: Verdict) -> None:
    read = [(it.get("machine"), it["run"]) for it, _ in record.tellings()]
    read += [
        (it["machine"], it["last_commit"]["run"])
        for it in record.of_type["status"]
        if it["last_commit"]
    ]
    for machine, run in read:
        if machine and id_of(machine) == change["station"] and machine not in change["hardware"]:
            is_out = epoch_of(machine) < change["epoch"] and run >= change["began"]
            verdict.require(not is_out, "shut-out", id_of(machine), run, f"{machine} has read it")


def may_refuse(presence: Presence, refusal: Line) -> bool:
    """The refusals of docs/fleet.md, each where the record shows its cause."""
    record, at, errors = presence.record, refusal["at"], refusal["errors"]
    if refusal.get("is_rival") and "has seen no run commit" in errors:
        return presence.needs_lost_disks(presence.played_before(int(at)), refusal["since"])
    earlier = [it for it in record.of_type["changed"] if it["t"] < refusal["t"]]
    if refusal.get("has_waited"):
        # The crew repeats these via another station.
        is_held = (
            "clock is held" in errors
            or "has not begun at that station" in errors
            and any(
                it["first_run"] < at for it in earlier if it["epoch"] > record.epoch_in(int(at) - 1)
            )
        )
        if is_held or was_hindered(record, refusal["via"], refusal["since"] - 1, at):
            return True
    if "that station is to be shut out" in errors:
        own = (it for it in record.of_type["changing"] if it["station"] == id_of(refusal["via"]))
        begun = {it["change"] for it in record.changes if it["began"] <= at}
        return any(it["t"] < refusal["t"] and it["change"] not in begun for it in own)
    if "no run can commit this until" in errors:
        last = max(it for it in record.decisions if it + 1 <= at)
        return refusal["kind"] in ("replace", "retire") and bool(record.decisions[last].excluded)
    if "might never commit" in errors:
        # New voters take over in two commits.
        since = min([it for it in record.commits if it + 1 <= at][-3:])
        return sum(it["kind"] in SHUTS_OUT and it["first_run"] >= since for it in earlier) > 1
    # An old copy of the folder learns of later stations only from one that is with the fleet.
    is_silent = "silent" in errors or (
        refusal.get("is_by_copy") and "there is no station" in errors
    )
    return bool(is_silent) and is_cut_off(record, refusal["via"], at)


def is_cut_off(record: Record, via: str, at: float) -> bool:
    """Whether it has had a fault since the last run began, or is on a side with no quorum."""
    last = int(at) - 1
    has_quorum = all(via in record.commits.get(it, ()) for it in (last, last + 1))
    # Across a break, a rover can hear the relays and be in none of their cells.
    if any(it["kind"] == "cut" for it in record.faults_of("fleet", None, last, at)):
        has_quorum &= id_of(via) in record.members.get(last, ())
    has_failed = not all(it in record.epochs or record.rests_in(it) for it in (last, last + 1))
    is_apart = not has_quorum and (has_failed or record.faults_of("fleet", None, last, at))
    return bool(is_apart or record.faults_of("station", id_of(via), last, at))


def judge_last_state(record: Record, verdict: Verdict) -> None:
    latest = max(record.epochs.values(), default=0)
    holders = {it["station"]: it["machine"] for it in record.of_type["holder"]}
    for change in record.changes:
        if change["kind"] in SHUTS_OUT and epoch_of(holders[change["station"]]) < change["epoch"]:
            holders[change["station"]] = next(iter(change["hardware"]), "none@0")
    for it in record.last_words["disk"]:
        station, at = it["station"], it["at"]
        verdict.require(not it["open"], "secret", station, at, f"others can read {it['open']}")
        # A change that has lapsed stays held, in case a run that the station missed has named it.
        held = set(it["epochs"]) - {it["epoch"] for it in lapsed(record) if it["epoch"] > latest}
        is_current = held == {latest} or it["machine"] != holders.get(station)
        verdict.require(is_current, "caught-up", station, at, f"has keys of epochs {it['epochs']}")
