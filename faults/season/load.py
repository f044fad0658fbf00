"""What the clients send: additions, corrections, readings, orders, records, bursts and repeats."""

import json
import random

from ..log import Line
from .record import BURST_FIELD
from .requests import LOCAL, Request, Requests
from .site import CARELESS, ROVERS, Site, notes_of

REQUESTS_A_STEP = 3
# The judge tells which inputs a tally has by their amounts, so those must be many and these few.
LARGEST_AMOUNT, MOST_OPEN = 1 << 23, 10
# The largest is more than the broker's queue holds.
BURSTS = (20, 20, 150, 1200)


class Load:
    def __init__(self, site: Site, requests: Requests) -> None:
        self.site, self.requests = site, requests

    async def step(self) -> None:
        draw = self.site.draw("load")
        for number in range(round(draw.expovariate(1 / REQUESTS_A_STEP))):
            self.send_one(f"{self.site.at - self.site.first_run:.2f}/{number}")
        if self.site.has_reports and (own := self.site.draw("record")).random() < 0.3:
            self.send_record(f"{self.site.at - self.site.first_run:.2f}/record", own)
        if draw.random() < 0.02:
            self.burst(draw.choice(self.site.camps), draw.choice(BURSTS))
        repeats, withdraws = draw.random() < 0.5, draw.random() < 0.15
        singles = [it for it in self.requests.all.values() if it.body.get("field") != BURST_FIELD]
        if repeats and singles:
            self.repeat(draw.choice(singles[-draw.choice((5, 30, 1000)) :]))
        orders = [it for it in singles if it.kind == "order" and not it.is_over and it.answer]
        if withdraws and orders:
            await self.withdraw(draw.choice(orders))

    def send_one(self, key: str) -> None:
        site, draw = self.site, self.site.draw(key)
        rovers = sorted(it.id for it in site.rovers())
        (station,) = draw.choices(rovers, [self.busyness(it) for it in rovers])
        site.busy_rovers.append(station)
        way = draw.choice([*LOCAL, *("mqtt", "mqtt", "python-mqtt") * 2 * (station in site.camps)])
        own = [it for it in self.requests.all.values() if it.station == station]
        if sum(not it.is_over and it.body.get("field") != BURST_FIELD for it in own) >= MOST_OPEN:
            return
        amount = draw.randrange(LARGEST_AMOUNT // 4, LARGEST_AMOUNT)
        body: Line = {"field": "tally", "add": amount}
        match draw.choice(("add", "add", "add", "correct", "read", "read", "order")):
            case "correct" if self.covers(own, amount // 4):
                body["add"] = -(amount // 4)
            case "read":
                body = {"field": "reading", "set": amount}
            case "order":
                last_run = draw.choice((None, site.next_run + draw.randrange(1, 8)))
                # A sender that was away may not know of a rover that was added.
                to = draw.choice([None, *draw.sample([it for it in rovers if it < ROVERS], 2)])
                body = {"text": f"order {key}", "to": to, "last_run": last_run}
        if way == "mqtt" and body.get("add", 0) > 0 and draw.random() < 0.4:
            way = "bare-mqtt"
        kind = "order" if "text" in body else "input"
        self.requests.send(station, kind, body | {"key": key}, way, meant_for=site.season)

    def send_record(self, key: str, draw: random.Random) -> None:
        """Some take several runs to send."""
        station = draw.choice(sorted(it.id for it in self.site.rovers()))
        text = draw.randbytes(draw.choice((1, 10, 10, 120))).hex()
        way = draw.choice(("command", "python"))
        self.requests.send(station, "record", {"key": key, "text": text}, way)

    def busyness(self, station: int) -> float:
        share = random.Random(f"{self.site.seed} {station}").paretovariate(1.2)
        return min(share, 8) + 3 * (station in (*self.site.camps, CARELESS))

    def covers(self, own: list[Request], amount: int) -> bool:
        """Whether what this season is known to have counted covers one more correction."""
        tally = 0
        for it in (it for it in own if it.body.get("field") == "tally"):
            is_counted = it.answer.get("fate") == "counted"
            is_recent = is_counted and it.answer["run"] >= self.site.season_from
            tally += it.body["add"] * (is_recent or it.body["add"] < 0 and not is_counted)
        return tally >= amount

    def burst(self, station: int, inputs: int) -> None:
        for number in range(inputs):
            key = f"{self.site.at - self.site.first_run:.2f}/burst-{number}"
            self.requests.send(
                station, "input", {"field": BURST_FIELD, "add": 1, "key": key}, "mqtt"
            )

    def repeat(self, request: Request) -> None:
        """Another process sends the same key, beside the first or long after it."""
        if not request.is_recalled and request.answer.get("fate") != "refused":
            self.site.note("repeat", key=request.key)
            self.requests.pursue(request)

    async def withdraw(self, order: Request) -> None:
        if (machine := self.site.holders[order.station]).answers and not machine.fault:
            order.is_recalled = True
            words = ["--withdraw", "--key", order.key, "--json", "--timeout=5"]
            self.site.note("withdrawing", key=order.key)
            # A rover's clients run under one account, and so share their notes.
            env = "env", f"XDG_STATE_HOME={notes_of(order.station)}"
            _, out, _ = await self.site.command("order", machine.station.folder, *words, prefix=env)
            if out and json.loads(out)["status"] in ("withdrawing", "withdrawn"):
                order.is_withdrawn = True
                self.site.note("withdrawn", key=order.key, machine=machine.name)
