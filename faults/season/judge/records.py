"""Base camp gets each record whole, once and in order, and keeps those that were called `delivered`."""

import base64
import math
from collections import Counter
from itertools import combinations

from ...log import Line
from ...verdict import Verdict
from ..record import Record


def judge_records(record: Record, verdict: Verdict) -> None:
    sent = {it["key"]: it for it in record.of_type["request"] if it["kind"] == "record"}
    histories = record.last_words["history"]
    kept = [
        it | {"station": int(it["station"]), "at": at["at"]}
        for at in histories
        for it in at["items"]
    ]
    for it in (*record.of_type["record"], *kept):
        request = sent.get(it["key"], {"station": None, "text": ""})
        data = base64.b64encode(request["text"].encode()).decode()
        is_whole = (request["station"], data) == (it["station"], it["data"])
        verdict.require(
            is_whole, "records", it["station"], it["at"], f"{it['key']} was never sent so"
        )
    for history in histories:
        keys = Counter(it["key"] for it in history["items"])
        for key, request in sent.items():
            station, at = request["station"], history["at"]
            if not has_lost_records(record, request, at):
                verdict.require(keys[key] <= 1, "records", station, at, f"{key} is there twice")
                is_on = station in record.roster(at).keys() - record.off_for_good
                is_owed = is_on and any(it["fate"] == "delivered" for it in record.finals(key))
                what = f"the history of {history['machine']} lacks {key}"
                verdict.require(keys[key] >= is_owed, "history", station, at, what)
    for request in sent.values():
        for it in record.finals(request["key"]):
            what = f"{request['key']} is {it['fate']} {it.get('message', '')}"
            verdict.require(
                it["fate"] == "delivered", "records", request["station"], it["at"], what
            )
    judge_published(record, sent, verdict)


def has_lost_records(record: Record, request: Line, until: float) -> bool:
    """Its client may then have sent it again, as a new record."""
    return bool(record.lost_disks(request["station"], request["at"], until))


def judge_published(record: Record, sent: dict[str, Line], verdict: Verdict) -> None:
    first: dict[str, Line] = {}
    for it in (it for it in record.of_type["record"] if it["key"] in sent):
        earlier = first.setdefault(it["key"], it)
        if earlier is not it and not has_lost_records(record, sent[it["key"]], it["at"]):
            # A new subscription is given each rover's last, and a broker that is killed forgets.
            faults = record.faults_of("broker", None, earlier["at"], it["at"])
            may_repeat = it["is_old"] or any(fault["kind"] == "kill" for fault in faults)
            is_once = may_repeat and it["id"] == earlier["id"]
            verdict.require(is_once, "records", it["station"], it["at"], f"{it['key']} came twice")
    for one, later in combinations((it for it in first.values() if not it["is_old"]), 2):
        request = sent[later["key"]]
        saved = min((it["t"] for it in record.answers[later["key"]]), default=math.inf)
        is_overtaken = one["station"] == later["station"] and saved < sent[one["key"]]["t"]
        # Base camp's subscriber has no lasting session, so it may have missed the first time.
        if is_overtaken and not record.faults_of("broker", None, request["at"], later["at"]):
            what = f"{later['key']} came after {one['key']}"
            may_be_late = has_lost_records(record, request, later["at"])
            verdict.require(may_be_late, "records", one["station"], later["at"], what)
