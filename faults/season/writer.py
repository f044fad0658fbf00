"""A rover's program that keeps its own count, and sends running totals, corrections and additions."""

import random

from ..log import Line
from .record import TOTAL_FIELD
from .requests import LOCAL, Request, Requests
from .site import Site

LARGEST_STEP = 1 << 20


class Writer:
    """It follows docs/api.md. Its late repeats come from the load, as those of any request do."""

    def __init__(self, site: Site, requests: Requests, station: int) -> None:
        self.site, self.requests, self.station = site, requests, station
        self.count = self.season = self.revision = 0
        # What it has sent and not yet seen end, in order.
        self.open: list[Request] = []

    def step(self) -> None:
        draw = self.site.draw(f"writer {self.station}")
        if self.site.holders[self.station] not in self.site.rovers():
            return
        if self.open and self.open[-1].is_over:
            if all(it.is_over for it in self.open):
                self.go_on(self.open[-1], draw)
        elif draw.random() < 0.5 and (not self.open or self.may_hurry()):
            self.write(draw)

    def may_hurry(self) -> bool:
        """Only a total that is saved may be followed before it is counted."""
        (first, *others) = self.open
        return not others and first.kind == "total" and first.answer.get("fate") == "waiting"

    def write(self, draw: random.Random) -> None:
        amount = draw.randrange(1, LARGEST_STEP)
        match draw.choice(("total", "total", "total", "correct", "add")):
            case "correct" if self.count:
                amount = -min(amount // 2 + 1, self.count)
                self.send("input", {"add": amount}, draw)
            case "add":
                self.send("input", {"add": amount}, draw)
            case _:
                self.send_total(self.count + amount, draw)
        self.count += amount

    def go_on(self, last: Request, draw: random.Random) -> None:
        told = last.answer
        self.open.clear()
        if last.kind != "total" or told["fate"] != "refused":
            return
        if told.get("error") == "season-closed":
            self.count, self.season, self.revision = 0, told["season"], 0
        elif told.get("error") == "tally-changed":
            self.count, self.revision = told["tally"] + 1, told["revision"]
            self.send_total(self.count, draw)
        else:
            # A command tells of a refusal only in words.
            self.send("total", last.message, draw, "python")

    def send_total(self, total: int, draw: random.Random) -> None:
        self.send("total", {"total": total, "season": self.season, "revision": self.revision}, draw)

    def send(self, kind: str, body: Line, draw: random.Random, way: str | None = None) -> None:
        site = self.site
        ways = [it for it in LOCAL if kind == "input" or it != "rust"]
        way = way or draw.choice(ways + ["mqtt", "python-mqtt"] * 2 * (self.station in site.camps))
        body = body | {
            "field": TOTAL_FIELD,
            "key": f"{site.at - site.first_run:.2f}/by-{self.station}",
        }
        self.open.append(self.requests.send(self.station, kind, body, way, meant_for=self.season))
