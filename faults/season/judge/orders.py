"""Runs carry only orders that were sent and are still wanted, and their senders are told the truth."""

import math

from ...log import Line
from ...verdict import Verdict
from ..record import BY_BROKER, Record


def judge_orders(record: Record, verdict: Verdict) -> None:
    sent = {it["text"]: it for it in record.of_type["request"] if it["kind"] == "order"}
    carriers: dict[str, list[int]] = {it: [] for it in sent}
    latest_first = sorted(record.of_type["withdrawn"], key=lambda it: -it["at"])
    withdrawn = {it["key"]: it["at"] for it in latest_first}
    for run, decision in record.decisions.items():
        for it in decision.result["orders"]:
            sender, text, order = it["from"], it["text"], sent.get(it["text"])
            if not order or (order["station"], order["to"]) != (sender, it["to"]):
                verdict.require(False, "orders", sender, run, f"{it} was never sent")
                continue
            is_wanted = run <= (order["last_run"] or run) and run < withdrawn.get(
                order["key"], math.inf
            )
            verdict.require(is_wanted, "orders", sender, run, f"{text} had ended")
            carriers[text].append(run)
    for text, order in sent.items():
        for answer in record.finals(order["key"]):
            is_true = is_true_of(record, order, answer, carriers[text])
            what = f"{text} is called {answer['fate']} {answer.get('message', '')}"
            verdict.require(is_true, "orders", order["station"], answer["at"], what)
            if answer["fate"] == "delivered":
                judge_inboxes(record, order, answer["run"], verdict)


def is_true_of(record: Record, order: Line, answer: Line, carriers: list[int]) -> bool:
    station, last_run = order["station"], order["last_run"] or math.inf
    has_lost_it = record.has_lost_store(station, order["at"], answer["at"])
    changes = (it for it in record.changes if it["kind"] in ("stolen", "retire"))
    is_gone = any(
        it["station"] == order["to"] and it["first_run"] <= answer["at"] + 1 for it in changes
    )
    has_receipt = any(has_shown_receipt(record, order["to"], it) for it in carriers)
    match answer["fate"]:
        case "delivered":
            return answer["run"] in carriers
        case "withdrawn":
            # A gateway withdraws its orders to a rover that has left the fleet.
            is_asked = any(it["key"] == order["key"] for it in record.of_type["withdrawing"])
            return is_asked or (is_gone and order["way"] in BY_BROKER and not has_receipt)
        case "expired":
            return answer["at"] >= last_run and (has_lost_it or not has_receipt)
        case "refused":
            return (is_gone or answer["at"] >= last_run) and (has_lost_it or not carriers)
    return has_lost_it


def has_shown_receipt(record: Record, addressee: int | None, run: int) -> bool:
    """Whether the addressee, or every rover, committed that run and was a member of the next."""
    roster, members = record.roster(run), record.members.get(run + 1, ())
    addressees = roster.keys() if addressee is None else [addressee]
    return all(roster.get(it) in record.commits.get(run, ()) and it in members for it in addressees)


def judge_inboxes(record: Record, order: Line, run: int, verdict: Verdict) -> None:
    """Each addressee that was on then, and has kept its store since, has it once."""
    was_on = {it["machine"] for it in record.of_type["on"] if it["at"] <= run}
    for inbox in record.last_words["inbox"]:
        station, machine = inbox["station"], inbox["machine"]
        times = sum(it["text"] == order["text"] for it in inbox["items"])
        is_meant = order["to"] in (None, station)
        has_stayed = all(record.roster(it).get(station) == machine for it in (run, inbox["at"]))
        is_owed = (
            is_meant
            and has_stayed
            and machine in was_on
            and not record.has_lost_store(station, run, inbox["at"])
        )
        what = f"has {order['text']} {times} times"
        verdict.require(is_owed <= times <= is_meant, "inbox", station, run, what)
