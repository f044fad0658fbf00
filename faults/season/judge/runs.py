"""Results are the same everywhere, exact over the rows, kept, and never undone."""

from ...log import Line
from ...verdict import Verdict
from ..record import STORE_LOSSES, Record, id_of


def judge_runs(record: Record, verdict: Verdict) -> None:
    verdict.figures["committed runs"] = len(record.commits)
    started: dict[str, float] = {}
    for it in record.of_type["exit"]:
        # A gateway whose store fails stops, for its supervisor to start it again.
        faults = record.faults_of("gateway", None, started.get(it["process"], 0), it["at"])
        started[it["process"]] = it["at"]
        full = {f"{fault['machine']}-gateway" for fault in faults if fault["kind"] == "full-disk"}
        may_end = it["process"] in full or awaits_new_keys(record, it)
        verdict.require(may_end, "stays-up", None, it["at"], f"{it['process']} ended")
    for report, decision in record.tellings():
        is_agreed = decision == record.decisions[report["run"]]
        verdict.require(is_agreed, "agreement", report["station"], report["run"], "other result")
    for it in record.of_type["rows"]:
        is_agreed = filled(it) == filled(record.rows[it["run"]])
        verdict.require(is_agreed, "agreement", it["station"], it["run"], "other rows")
    judge_outcomes(record, verdict)
    for run, epoch in record.epochs.items():
        rests = [it["rest"] for it in record.changes if "rest" in it and it["epoch"] <= epoch]
        verdict.require(run % [1, *rests][-1] == 0, "on-time", None, run, "is played in a rest")
    for run, decision in record.decisions.items():
        last = max((it for it in record.commits if it < run), default=0)
        is_kept = (decision.result["follows"] or 0) >= last
        verdict.require(is_kept, "follows", None, run, f"undoes run {last}")
    for run in record.members.keys() & record.rows.keys():
        result, members = record.decisions[run].result, record.members[run]
        tallies = {it["station"]: it["counted"]["tally"] for it in record.rows[run]["rows"]}
        sums = sum(tallies.get(it, 0) for it in members), sum(tallies.values())
        is_exact = (result["sum"], result["season_sum"]) == sums
        verdict.require(is_exact, "exact", None, run, f"the rows add up to {sums}")


def awaits_new_keys(record: Record, end: Line) -> bool:
    """A gateway stops if it has the camp key of an epoch by hand that its station has yet to begin."""
    machine = end["process"].removesuffix("-gateway")
    rounds = (it["first_run"] for it in record.changes if it["kind"] == "by-hand")
    away = (it for run in rounds for it in record.faults_of("station", id_of(machine), run, run))
    return machine != end["process"] and any(it["at"] < end["at"] <= it["until"] + 2 for it in away)


def filled(rows: Line) -> list[Line]:
    """A rover that no run has counted may be listed or not."""
    return [it for it in rows["rows"] if any(it["counted"].values())]


def judge_outcomes(record: Record, verdict: Verdict) -> None:
    first: dict[tuple[str, int], Line] = {}
    for it in record.of_type["report"]:
        station, run, status = it["station"], it["run"], it["status"]
        if status in ("committed", "aborted"):
            verdict.require(run + 1 <= it["at"], "on-time", station, run, "told before its end")
            first[it["machine"], run] = earlier = first.get((it["machine"], run), it)
            verdict.require(earlier["status"] == status, "write-once", station, run, status)
        elif (told := first.get((it["machine"], run))) and told["status"] == "committed":
            faults = record.faults_of("station", station, told["at"], it["at"])
            is_lost = any(fault["kind"] in STORE_LOSSES for fault in faults)
            verdict.require(is_lost, "kept", station, run, f"a commit is now {status}")
        for heard in it.get("abort", {}).get("heard", []):
            machine = record.roster(run).get(heard, f"{heard}@0")
            own = (
                it
                for it in record.faults_of("station", heard, run, run)
                if it["machine"] == machine
            )
            lasting = (it for it in own if it["until"] >= run + 1)
            is_apart = heard != station and any(it["kind"] != "full-disk" for it in lasting)
            # A spare may be on the air before its first commit.
            is_true = status == "aborted" and (not is_apart or bool(record.gaps(heard, run, run)))
            verdict.require(is_true, "heard", station, run, f"names rover {heard}")
        if "counted" in it and run in record.rows:
            is_same = it["counted"] == record.counted(run, station)
            verdict.require(is_same, "rows", station, run, f"its row is not {it['counted']}")
