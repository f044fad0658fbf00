"""The broker has every run that a gateway's rover has committed, and retains the newest."""

from ...verdict import Verdict
from ..record import STORE_LOSSES, Record


def judge_broker(record: Record, verdict: Verdict) -> None:
    camps = record.settings["camps"]
    (last,) = record.last_words["retained"]
    topics, roster = last["topics"], record.roster(last["at"])
    own = (it for it in record.of_type["report"] if it["machine"] == roster.get(it["station"]))
    reports = {(it["station"], it["run"]): it for it in own if it["station"] in camps}
    for (station, run), report in reports.items():
        if report["status"] == "committed":
            kept = topics.get(f"station/{station}/runs/{run}", {})
            # A rover may have told it as learned before it got its store back.
            faults = record.faults_of("station", station, run + 1, last["at"])
            is_learned = "learned" in kept and any(it["kind"] in STORE_LOSSES for it in faults)
            has_result = kept.get("status") == "committed" or is_learned
            is_there = has_result and run <= topics.get("result", {}).get("run", 0)
            verdict.require(is_there, "published", station, run, "the broker lacks it")
    # Two gateways race for the topic, and can only mend it afterwards.
    if len(camps) == 1:
        judge_order(record, verdict)


def judge_order(record: Record, verdict: Verdict) -> None:
    newest = 0
    for it in record.lines:
        if it["type"] == "subscribed":
            newest = 0
        elif it["type"] == "published" and it["topic"] == "result" and it["is_retained"]:
            station, run = it["message"]["station"], it["message"]["run"]
            is_newest = newest <= run
            verdict.require(is_newest, "retained", station, run, "took the place of a later run")
            newest = run
