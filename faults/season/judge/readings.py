"""A counted reading was sent, and stays until one that was not sent before it takes its place."""

import math

from ...log import Line
from ...verdict import Verdict
from ..record import Record


def judge_readings(record: Record, verdict: Verdict) -> None:
    sent = {(it["station"], it["set"]): it for it in record.of_type["request"] if "set" in it}
    for station in {it["station"] for it in record.of_type["on"] if it["is_rover"]}:
        own = [it for it in sent.values() if it["station"] == station]
        seen: list[Line] = []
        for run in (it for it in record.rows if record.counted(it, station)):
            value = record.counted(run, station)["reading"]
            now = sent.get((station, value))
            was_sent = now["at"] <= run if now else value is None
            verdict.require(was_sent, "readings", station, run, f"{value} was never sent")
            if now and seen[-1:] != [now]:
                verdict.require(
                    now not in seen or is_new_again(record, now, run),
                    "readings",
                    station,
                    run,
                    f"{value} came back",
                )
                seen.append(now)
            for it in (it for it in own if it in seen or counted_in(record, it) <= run):
                stays = now is not None and (
                    taken_at(record, now) >= it["t"] or is_new_again(record, now, run)
                )
                verdict.require(stays, "readings", station, run, f"{it['key']} gave way to {value}")


def is_new_again(record: Record, request: Line, run: int) -> bool:
    """Whether the whole disk and its client's notes have both lost its key, so that nothing dates a repeat."""
    is_lost = bool(record.lost_disks(request["station"], request["at"], run))
    return is_lost and record.may_lack_date(request, run)


def counted_in(record: Record, request: Line) -> float:
    answers = record.answers[request["key"]]
    return min((it["run"] for it in answers if it["fate"] == "counted"), default=math.inf)


def taken_at(record: Record, request: Line) -> float:
    answers = record.answers[request["key"]]
    return min(
        (it["t"] for it in answers if it["fate"] in ("waiting", "counted")), default=math.inf
    )
