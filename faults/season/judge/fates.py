"""Every request gets a final answer, and for an input that is `counted` unless it cannot be."""

import math

from ...log import Line
from ...verdict import Verdict
from ..record import BY_BROKER, LOG_LOSSES, STORE_LOSSES, Record


def judge_fates(record: Record, verdict: Verdict) -> None:
    for request in record.of_type["request"]:
        station, key = request["station"], request["key"]
        finals = record.finals(key)
        verdict.require(bool(finals), "answered", station, request["at"], f"{key} is still open")
        verdict.figures[f"{request['kind']}s {finals[0]['fate'] if finals else 'open'}"] += 1
        for it in finals if request["kind"] == "input" else ():
            holds = {"counted": may_count, "unknown": may_doubt, "refused": may_refuse}[it["fate"]]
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
    seasons = (it for it in record.changes if it["kind"] == "season")
    closing = (it for it in seasons if it["first_run"] - 1 <= answer["at"])
    return request["add"] < 0 and any(
        may_predate(record, request, answer, it["began"]) for it in closing
    )


def may_predate(record: Record, correction: Line, answer: Line, season: float) -> bool:
    """Whether its client can have failed to show that it was first sent in that season."""
    if answer["way"] in BY_BROKER:
        own = f"station/{correction['station']}/runs/"
        reports = (it for it in record.of_type["published"] if it["topic"].startswith(own))
        return not any(
            it["t"] < correction["t"] and it["message"]["run"] >= season for it in reports
        )
    # Hardware that has committed no run of the season has only dates from before it.
    machine = next(it for it in record.of_type["attempt"] if it["t"] == answer["attempt"])[
        "machine"
    ]
    runs = (run for run, it in record.commits.items() if machine in it)
    images = (it for it in record.faults if it["kind"] == "image" and it["machine"] == machine)
    season = max([season, *(it["until"] for it in images if it["at"] <= correction["at"])])
    return not any(season <= it <= correction["at"] - 1 for it in runs) or lacks_notes(
        record, correction, answer
    )


def lacks_notes(record: Record, request: Line, answer: Line) -> bool:
    return bool(record.faults_of("notes", request["station"], request["at"], answer["at"]))


def may_doubt(record: Record, request: Line, answer: Line) -> bool:
    """The closed list of promise 3. Each of its cases needs a lost log, or other hardware."""
    station, since, until = request["station"], request["at"], answer["at"]
    if answer.get("error") == "undated":
        return bool(record.gaps(station, 0, until))
    if answer["way"] == "mqtt":
        # A gateway that has just lost its state has only dates from before that.
        dates = (it for it in record.of_type["date"] if it["t"] < request["t"])
        dated = max((it["at"] for it in dates if it["station"] == station), default=since)
        faults = record.faults_of("gateway", station, dated, since)
        since = min([since, *(it["at"] for it in faults if it["kind"] in STORE_LOSSES)])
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
