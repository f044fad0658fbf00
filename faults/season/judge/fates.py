"""Every request gets a final answer, and for an input that is `counted` unless it cannot be."""

import math

from ...log import Line
from ...verdict import Verdict
from ..record import BY_BROKER, LOG_LOSSES, STORE_LOSSES, TOTAL_FIELD, Record


def judge_fates(record: Record, verdict: Verdict) -> None:
    for request in record.of_type["request"]:
        station, key = request["station"], request["key"]
        finals = record.finals(key)
        # An input that was vouched for needs an answer to that.
        vouched = [it["t"] for it in record.of_type["vouched"] if it["key"] == key]
        has_ended = any(it["t"] > max(vouched, default=0) for it in finals)
        can_end = not {station, request.get("to")} & record.off_for_good
        verdict.require(
            has_ended or not can_end, "answered", station, request["at"], f"{key} is still open"
        )
        verdict.figures[f"{request['kind']}s {finals[0]['fate'] if finals else 'open'}"] += 1
        for it in finals if request["kind"] == "input" else ():
            holds = {"counted": may_count, "unknown": may_doubt, "refused": may_refuse}[it["fate"]]
            holds = may_want_date if it.get("error") == "undated" else holds
            what = f"{key} is {it['fate']} by {it['way']} {it.get('message', '')}"
            verdict.require(
                holds(record, request, it), f"told-{it['fate']}", station, it["at"], what
            )


def may_count(record: Record, request: Line, answer: Line) -> bool:
    run = answer["run"]
    followed = {it.result["follows"] for it in record.decisions.values()}
    # Only relays may have heard it commit.
    if run not in record.decisions and run not in followed and run not in record.epochs:
        return False
    if request["station"] not in record.members.get(run, [request["station"]]):
        return False
    if request.get("add", 0) >= 0 or lacks_notes(record, request, answer):
        return True
    return stays_in_season(record, request, record.season_of(run))


def stays_in_season(record: Record, correction: Line, season: int) -> bool:
    """A correction goes on into a later season only with inputs of the old one that cover it."""
    remarks = (it for it in record.of_type["remark"] if it["key"] == correction["key"])
    # Hardware that is shut out has not taken it, and gives it no date.
    taken = (it for it in record.answers[correction["key"]] if it.get("error") != "shut-out")
    heard = [*taken, *(it for it in remarks if "safe to" in it["text"])]
    if all(it["at"] >= season for it in heard):
        return True
    cover = 0
    for it in record.of_type["request"]:
        if (it["station"], it.get("field")) == (correction["station"], correction["field"]):
            goes_on = all(told.get("run", season) >= season for told in record.finals(it["key"]))
            cover += max(it["add"], 0) * (it["at"] <= season and goes_on)
    return bool(cover + correction["add"] >= 0)


def may_refuse(record: Record, request: Line, answer: Line) -> bool:
    """A correction may come too late for its season, and a reading may have been overtaken."""
    station, span = request["station"], (request["at"], answer["at"])
    if "set" in request:
        others = (it for it in record.of_type["request"] if "set" in it and it is not request)
        rivals = (it for it in others if it["station"] == station and it["t"] < answer["t"])
        ends = (
            min((told["t"] for told in record.finals(it["key"])), default=math.inf) for it in rivals
        )
        return any(it > request["t"] for it in ends) or bool(record.gaps(station, *span))
    if request["add"] >= 0:
        return False
    # With no notes it could be a repeat from any season.
    if record.seasons_due_by(answer["at"]) > request["meant_for"] * (
        not lacks_notes(record, request, answer)
    ):
        return True
    return request["field"] == TOTAL_FIELD and has_met_total(record, request, answer)


def has_met_total(record: Record, correction: Line, answer: Line) -> bool:
    """Whether a total may have come since, or the one that it corrects may have been lost or refused."""
    own = [it for it in record.of_type["request"] if it["station"] == correction["station"]]
    totals = [it for it in own if it["kind"] == "total" and it["t"] < answer["t"]]
    if any(it["t"] > correction["t"] for it in totals):
        return True
    return any(
        not any(
            told["fate"] == "counted" and told["t"] < correction["t"]
            for told in record.finals(it["key"])
        )
        for it in totals[-1:]
    )


def may_want_date(record: Record, request: Line, answer: Line) -> bool:
    """A key that has no date, at a rover that may have had it and lost it."""
    station, at = request["station"], answer["at"]
    if (
        request.get("add", 0) < 0
        and lacks_notes(record, request, answer)
        and record.seasons_due_by(at)
    ):
        return True
    since = min(request["at"], record.season_of(request["at"] - 2))
    is_lost = record.gaps(station, request["at"], at) or record.lost_disks(station, since, at)
    return bool(is_lost) and record.cannot_vouch(request, at)


def lacks_notes(record: Record, request: Line, answer: Line) -> bool:
    return bool(record.faults_of("notes", request["station"], request["at"], answer["at"]))


def may_doubt(record: Record, request: Line, answer: Line) -> bool:
    """The closed list of promise 3. Each of its cases needs a lost log, or other hardware."""
    station, since, until = request["station"], request["at"], answer["at"]
    if request["way"] == "mqtt" and request.get("add", 0) >= 0:
        # Its date is the last that base camp had heard.
        dates = (it for it in record.of_type["date"] if it["t"] < request["t"])
        since = max((it["at"] for it in dates if it["station"] == station), default=0)
    if record.cannot_vouch(request, until) and record.is_at_image(request):
        return True
    if len(gaps := record.gaps(station, since, until)) != 1:
        return bool(gaps)
    heard = last_heard(record, request, answer, gaps[0])
    if not heard or record.season_of(until) >= since - 1:
        return True
    # Its client may not have asked between two recoveries.
    faults = record.faults_of("station", station, heard["at"], gaps[0]["until"])
    return any(it["kind"] not in ("cut", "full-disk", "sleep", *LOG_LOSSES) for it in faults)


def last_heard(record: Record, request: Line, answer: Line, gap: Line) -> Line | None:
    """The answer before the gap whose receipt the client asked with, if it had one."""
    acks = [it for it in record.answers[request["key"]] if it["fate"] in ("waiting", "counted")]
    acks = [it for it in acks if it["at"] < gap["at"] or it["t"] < gap["t"]]
    if answer["way"] in BY_BROKER:
        faults = record.faults_of("gateway", request["station"], request["at"], answer["at"])
        is_lost = gap["kind"] == "replace" or any(it["kind"] in STORE_LOSSES for it in faults)
        return acks[0] if acks and not is_lost else None
    attempt = next(it for it in record.of_type["attempt"] if it["t"] == answer["attempt"])
    resumed = [it for it in acks if it.get("receipt", "") == attempt["receipt"]]
    own = resumed[:1] + [it for it in acks if it["attempt"] == answer["attempt"]]
    return own[-1] if own else None
