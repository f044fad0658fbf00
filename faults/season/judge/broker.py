"""The broker has every run that a gateway's rover has committed, and retains the newest."""

from ...verdict import Verdict
from ..record import CAMPS, Record


def judge_broker(record: Record, verdict: Verdict) -> None:
    (last,) = record.last_words["retained"]
    topics, roster = last["topics"], record.roster(last["at"])
    own = (it for it in record.of_type["report"] if it["machine"] == roster.get(it["station"]))
    reports = {(it["station"], it["run"]): it for it in own if it["station"] in CAMPS}
    for (station, run), report in reports.items():
        if report["status"] == "committed":
            kept = topics.get(f"station/{station}/runs/{run}", {})
            is_there = kept.get("status") == "committed" and run <= topics.get("result", {}).get(
                "run", 0
            )
            verdict.require(is_there, "published", station, run, "the broker lacks it")
    # Two gateways race for the topic, so each is held to its own order.
    newest: dict[int, int] = {}
    for it in record.lines:
        if it["type"] == "subscribed":
            newest = {}
        elif it["type"] == "published" and it["topic"] == "result" and it["is_retained"]:
            station, run = it["message"]["station"], it["message"]["run"]
            is_newest = newest.get(station, run) <= run
            verdict.require(is_newest, "retained", station, run, "took the place of a later run")
            newest[station] = run
