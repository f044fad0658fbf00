"""Sends orders until they are delivered, and judges them by docs/orders.md."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from .client import Client
from .log import Line
from .record import Record, Rover, quorum_of
from .station import NoAnswerError
from .verdict import Decision, Verdict

ORDERS_A_RUN = 2
OPEN = ("waiting", "carried")


async def send_orders(client: Client, rovers: list[int], is_loaded: Callable[[], bool]) -> None:
    """Sends this rover's share of the orders, half of them to all. An order's text is its key."""
    station, draw = client.station, client.random
    own = [it for it in client.log.earlier if it.get("station") == station.id]
    ended = {it["text"] for it in own if it["type"] == "order-fate" and it["status"] not in OPEN}
    addressees = {
        it["text"]: it["to"] for it in own if it["type"] == "order" and it["text"] not in ended
    }
    while True:
        run = client.next_run
        if is_loaded() and draw.random() < ORDERS_A_RUN / len(rovers):
            text = f"order {draw.getrandbits(64)}"
            addressees[text] = draw.choice((None, draw.choice(rovers)))
            client.note("order", text=text, to=addressees[text])
        for text, to in list(addressees.items()):
            with suppress(NoAnswerError):
                answer = await station.call("/v1/orders", {"text": text, "key": text, "to": to})
                if "error" not in answer:
                    client.note("order-fate", text=text, **answer)
                    if answer["status"] not in OPEN:
                        del addressees[text]
        while client.next_run == run:
            await asyncio.sleep(0.1)


def judge_orders(
    record: Record, rovers: dict[int, Rover], decisions: dict[int, Decision], verdict: Verdict
) -> None:
    sent = {it["text"]: it for it in record.events if it["type"] == "order"}

    def is_as_sent(order: Line) -> bool:
        own = sent.get(order["text"])
        return own is not None and (own["station"], own["to"]) == (order["from"], order["to"])

    carriers: dict[str, set[int]] = defaultdict(set)
    arrived: set[str] = set()
    for run, decision in sorted(decisions.items()):
        follows = decision.result.get("follows", -1)
        witnesses = {
            station
            for station, it in rovers.items()
            if it.outcomes.get(follows) == "committed" and station not in decision.excluded
        }
        for text in (it for it in sent if follows in carriers[it]):
            to = sent[text]["to"]
            if len(witnesses) >= quorum_of(len(rovers)) if to is None else to in witnesses:
                arrived.add(text)
        for order in decision.result.get("orders", []):
            sender, text = order["from"], order["text"]
            verdict.require(is_as_sent(order), "orders", sender, run, "was never sent")
            is_due = text not in arrived or bool(rovers[sender].losses)
            verdict.require(is_due, "orders", sender, run, "carried again after it had arrived")
            carriers[text].add(run)
    epochs = [it for it in record.events if it["type"] == "epoch"]
    # A rover that has learned a result gives a receipt too.
    learned_in: dict[tuple[int, int], int] = {}
    for event in (it for it in record.events if it["type"] == "learned"):
        learned_in.setdefault((event["station"], event["run"]), event["at"]["run"])

    # So does one to which the relays have brought the order itself, in a later run than that.
    received_in: dict[tuple[int, str], float] = defaultdict(lambda: math.inf)
    for event in (it for it in record.events if it["type"] == "received"):
        station, text, run = event["station"], event["text"], event["run"]
        was_sent = is_as_sent(event) and event["to"] in (None, station)
        verdict.require(was_sent, "orders", station, run, "received what was never sent to it")
        if was_sent:
            received_in[station, text] = min(received_in[station, text], run)

    def has_learned(rover: int, run: int, by: int) -> bool:
        """It may have been asked long after. Its receipt then took a later run that counted it."""
        later = (it for at, it in decisions.items() if run < at <= by)
        return (rover, run) in learned_in and (
            learned_in[rover, run] <= by or any(rover not in it.excluded for it in later)
        )

    last_status: dict[str, str] = {}
    for fate in (it for it in record.events if it["type"] == "order-fate"):
        text, sender, status, run = (
            fate["text"],
            fate["station"],
            fate["status"],
            fate.get("run", 0),
        )
        last_status[text], to = status, sent[text]["to"]
        if status in ("carried", "delivered"):
            verdict.require(run in carriers[text], "orders", sender, run, "is not in the run named")
        if status == "delivered":
            retired = (
                it for epoch in epochs if epoch["first_run"] <= run + 1 for it in epoch["retired"]
            )
            addressees = rovers.keys() - set(retired) if to is None else {to}
            held_in = [it for it in carriers[text] if it <= run]
            lacking = sum(
                rovers[it].outcomes.get(run) == "aborted"
                and received_in[it, text] >= fate["at"]["run"]
                and not any(
                    rovers[it].outcomes.get(at) == "committed"
                    or has_learned(it, at, fate["at"]["run"])
                    for at in held_in
                )
                for it in addressees
            )
            is_true = lacking <= fate.get("unconfirmed", 0)
            verdict.require(is_true, "arrived", sender, run, "never reached its addressee")
        elif status not in OPEN:
            sent_in, told_in = sent[text]["at"]["run"], fate["at"]["run"]
            is_excused = status == "unknown" and rovers[sender].may_doubt(sent_in, told_in)
            verdict.require(is_excused, "orders", sender, 0, f"a sound disk calls it {status}")
    last_runs = range(record.summary["runs"] - 4, record.summary["runs"])
    for text, order in sent.items():
        sender, status = order["station"], last_status.get(text, "unanswered")
        verdict.figures[f"orders {status}"] += 1
        verdict.figures["orders carried twice"] += len(carriers[text]) > 1
        parties = [rovers[it] for it in (sender, order["to"]) if it is not None]
        is_steady = all(it.outcomes.get(run) == "committed" for it in parties for run in last_runs)
        has_ended = status not in (*OPEN, "unanswered") or not is_steady
        verdict.require(has_ended, "orders", sender, last_runs[-1], "was never delivered")
