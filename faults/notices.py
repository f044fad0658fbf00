"""Judges what a station tells of the runs that left it out, of its recoveries, of what is
current, of repeats, of epochs and of clones."""

from .record import Record, Rover
from .verdict import Decision, Verdict


def judge_fate_details(
    station: int, rover: Rover, decisions: dict[int, Decision], verdict: Verdict
) -> None:
    """The runs that a fate names. `cluster` does not record them."""
    excluding = {run for run, it in decisions.items() if station in it.excluded}
    counting = decisions.keys() - excluding
    last_loss = max((it.run for it in rover.losses), default=-2)
    # The run after a loss may have been told just before it, by the clocks' skew.
    kept = {run: t for run, t in rover.commit_told_at.items() if run > last_loss + 1}
    for entered in (it for it in rover.inputs if it.first_run is not None):
        for fate in (it for it in entered.fates if "asked" in it):
            first_run = entered.first_run or 0
            if fate["fate"] != "waiting":
                is_true = fate["run"] >= first_run and fate["run"] in counting
                verdict.require(is_true, "told", station, fate["run"], "settled as no member")
                continue
            listed = fate["excluded_from"]
            known = {run for run, t in kept.items() if run >= first_run and t < fate["asked"]}
            verdict.figures["exclusions told"] += len(listed)
            for holds, what in (
                (listed == sorted(set(listed)), "listed exclusions out of order"),
                (all(it >= first_run and it not in counting for it in listed), "false exclusion"),
                (known & excluding <= set(listed), "kept quiet about an exclusion"),
                (known & counting <= rover.troubled_in, "waited though it had been counted"),
            ):
                verdict.require(holds, "told", station, first_run, what)


def judge_recoveries(
    station: int, rover: Rover, decisions: dict[int, Decision], verdict: Verdict
) -> None:
    for run in sorted(it + 1 for it in rover.started_empty_in if it + 1 in decisions):
        verdict.figures["runs sat out after a wipe"] += 1
        is_out = station in decisions[run].excluded
        verdict.require(is_out, "recovers", station, run, "counted before it had recovered")
    for run, was_old in rover.disk_was_old.items():
        verdict.figures["recoveries told"] += 1
        is_true = not was_old or any(it.run <= run for it in rover.losses)
        verdict.require(is_true, "told", station, run, "called a sound disk old")
    if rover.losses and (loss := rover.losses[-1]).kind == "wipe":
        had_a_tally = any(tally for run, tally in rover.counted.items() if run < loss.run)
        since = [run for run in rover.disk_was_old if run > loss.run]
        # A power cut can end the driver before it has removed the store.
        last_told = rover.commit_last_told.items()
        remembers = any(run < loss.run and at >= loss.healed_at for run, at in last_told)
        kept_its_store = loss.ended_in_a_crash and remembers
        if had_a_tally and since and not kept_its_store:
            verdict.figures["wipes that had to be told"] += 1
            is_told = rover.disk_was_old[min(since)]
            verdict.require(is_told, "told", station, min(since), "kept quiet about an empty disk")


def judge_freshness(record: Record, rovers: dict[int, Rover], verdict: Verdict) -> None:
    """What a station gives as current, with no flag, is no older than what it has told before."""
    answers = (it for it in record.events if it["type"] in ("latest", "status"))
    for it in (it for it in answers if it["station"] in rovers):
        station, run = it["station"], it["at"]["run"]
        rover = rovers[station]
        told = [run for run, t in rover.commit_told_at.items() if t < it["asked"]]
        if it.get("stale") or it.get("recovering"):
            verdict.figures["answers flagged as old"] += 1
        elif it["type"] == "status":
            tally = next(field["value"] for field in it["input"] if field["field"] == "tally")
            least = max((rover.counted.get(it, 0) for it in told), default=0)
            verdict.require(tally >= least, "fresh", station, run, f"a tally of {tally} < {least}")
        else:
            verdict.figures["latest runs compared"] += 1
            what = f"gave run {it['run']} as the latest"
            verdict.require(it["run"] >= max(told, default=0), "fresh", station, run, what)
            # The next run's start can take a moment to arrive, and never does across a partition.
            has_just_begun = it["at"]["slot"] < record.summary["slots_per_run"] // 10
            is_current = it["run"] >= run - 1 - has_just_begun or run in rover.unreached_in
            verdict.require(is_current, "current", station, run, what)


def judge_repeats(record: Record, rovers: dict[int, Rover], verdict: Verdict) -> None:
    for it in (it for it in record.events if it["type"] == "repeat"):
        verdict.figures["old keys repeated"] += 1
        is_known = it["repeat"] and it["first_run"] == it["first_answer"]
        verdict.require(is_known, "repeat", it["station"], it["at"]["run"], "forgot a key")
    for it in (it for it in record.events if it["type"] == "undated"):
        station, run = it["station"], it["at"]["run"]
        verdict.figures["keys refused for having no date"] += 1
        has_lost_log = any(loss.run <= run and not loss.kept_log for loss in rovers[station].losses)
        verdict.require(has_lost_log, "repeat", station, run, "kept its log and doubts a key")


def judge_epoch(record: Record, rovers: dict[int, Rover], verdict: Verdict) -> None:
    """Every station that stays takes the new keys from the air, and a retired one gets nothing."""
    epochs = [it for it in record.events if it["type"] == "epoch"]
    for epoch in epochs:
        first = epoch["first_run"]
        owed = (it["run"] for it in record.events if it["type"] == "joined" and it["stations"])
        late = [it for it in owed if epoch.get("due", first) <= it < first]
        verdict.figures["owed runs that an epoch was late"] += len(late)
        verdict.require(len(late) <= 2, "in-force", None, first, f"late by runs {late}")
        later = [it for it in epochs if it["epoch"] >= epoch["epoch"]]
        last = {it["station"]: it for it in record.events if it["type"] == "status"}
        for station in (rovers.keys() | last.keys()) - set(epoch["retired"]):
            due = max(it["epoch"] for it in later if station not in it["retired"])
            has_changed = last[station]["epoch"] == due
            verdict.figures["stations in the new epoch"] += has_changed
            verdict.require(has_changed, "epoch", station, first, "never took the new keys")
        for it in record.history + record.events:
            if it.get("station") in epoch["retired"] and "result" in it:
                verdict.require(
                    it["run"] < first, "epoch", it["station"], it["run"], "read a result"
                )


def judge_clones(record: Record, verdict: Verdict) -> None:
    """Each id has one process, so every report of a clone is false."""
    for it in (it for it in record.events if it["type"] == "log"):
        verdict.figures["logs read"] += 1
        for run in it["clones"]:
            verdict.require(False, "clone", None, run, f"{it['name']} reports a clone")
