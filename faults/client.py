"""The client of one station: it adds inputs all the time, and logs all that it is told.

Half of the inputs are *followed*: by the rules of docs/api.md, they are sent again until a run has
counted them. Each sending after a loss is a new offer under the same key. The rest have only a
key, and are given up with the disk that may have taken them. No key is dated unless the station asks.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable
from contextlib import suppress

from .clock import Clock
from .log import Line, Log
from .scenario import DISK_LOSSES
from .station import NoAnswerError, Station

LARGEST_INPUT = 100_000
# The most requests that a client has open at its station for one purpose.
AT_ONCE = 16


class Client:
    def __init__(
        self, station: Station, log: Log, clock: Clock, seed: int, has_results: bool
    ) -> None:
        self.station = station
        self.log = log
        self.clock = clock
        # A relay is asked only for its status.
        self.has_results = has_results
        self.random = random.Random(f"{seed} {station.id} {len(log.earlier)}")
        self.offers: dict[int, Line] = {}
        self.unsent: dict[int, Line] = {}
        self.acks: dict[int, Line] = {}
        self.on_this_disk: list[int] = []
        self.receipts: dict[int, str] = {}
        self.lost: asyncio.Queue[Line] = asyncio.Queue()
        self.is_back = asyncio.Event()
        self.is_upgraded = True
        self.next_run = 0
        # The first run after which it has yet to ask about its inputs.
        self.unfollowed_run = 0
        # No clock waits for a station that fails, only for its client.
        self.excused_until = 0.0
        for line in log.earlier:
            if line.get("station") == station.id:
                self.apply(line)

    def note(self, kind: str, /, **fields: object) -> None:
        self.apply(self.log.add(kind, **{"station": self.station.id, **fields}))

    def apply(self, line: Line) -> None:
        """All state comes from the log, so a client that lost power goes on where it stopped."""
        number = line.get("offer", -1)
        match line["type"]:
            case "offer":
                self.offers[number] = dict(line)
                if line["key"]:
                    self.unsent[number] = self.offers[number]
            case "sending":
                self.offers[number]["unanswered"] = line["next_run"]
            case "not-taken":
                del self.offers[number]["unanswered"]
            case "ack" | "unsettled":
                self.unsent.pop(number, None)
                if line["type"] == "ack":
                    self.acks[number] = line
                if self.offers[number]["is_followed"]:
                    self.receipts[number] = line["receipt"]
                elif self.offers[number]["key"]:
                    self.on_this_disk.append(number)
            case "fate" if number in self.receipts:
                self.receipts[number] = line["receipt"]
                if line["fate"] != "waiting":
                    del self.receipts[number]
            case "report" if line["status"] != "pending":
                self.next_run = max(self.next_run, line["run"] + 1)
            case "fault" | "healed" if line["kind"] in DISK_LOSSES:
                self.on_this_disk = []
                self.unsent = {key: it for key, it in self.unsent.items() if it["is_followed"]}

    def due(self) -> float:
        """It has a run of grace in which to hear an outcome, and send again what that shows lost."""
        if not self.has_results:
            return math.inf
        lost_in = (it["lost_in"] for it in self.unsent.values() if "lost_in" in it)
        return float(max(min([self.unfollowed_run, *lost_in]) + 2, self.excused_until))

    def excuse_this_run(self) -> None:
        self.excused_until = max(self.excused_until, self.clock.now // 1 + 1)

    def offer(self, add: int, **fields: object) -> Line:
        number = self.station.id << 32 | len(self.offers)
        defaults = {"key": str(number), "is_followed": False}
        self.note("offer", offer=number, add=add, **defaults | fields)
        return self.offers[number]

    async def add_inputs(self, per_second: float, is_loaded: Callable[[], bool]) -> None:
        while True:
            for offer in list(self.unsent.values()):
                await self.insist(offer)
            await asyncio.sleep(self.random.expovariate(per_second) if is_loaded() else 0.1)
            if is_loaded():
                add = min(int(self.random.paretovariate(0.8)), LARGEST_INPUT)
                self.offer(add, is_followed=self.is_upgraded and self.random.random() < 0.5)

    async def resend(self) -> None:
        """Sends each lost input again at once. The next new input may be runs away."""
        while True:
            await self.insist(await self.lost.get())

    async def flood(self, inputs: int, is_loaded: Callable[[], bool]) -> None:
        """Adds that many inputs in each run. The first of each batch has no key."""
        while is_loaded():
            run = self.next_run
            for _ in range(0, inputs, AT_ONCE):
                batch = [self.offer(1) for _ in range(AT_ONCE - 1)]
                with suppress(NoAnswerError):
                    await self.send(self.offer(1, key=None))
                await asyncio.gather(*map(self.insist, batch))
            while self.next_run == run:
                await asyncio.sleep(0.1)

    async def insist(self, offer: Line) -> None:
        async with offer.setdefault("turn", asyncio.Lock()):
            while offer["offer"] in self.unsent:
                with suppress(NoAnswerError):
                    if await self.send(offer):
                        return
                self.excuse_this_run()
                await asyncio.sleep(0.3)

    async def send(self, offer: Line) -> bool:
        """Whether the station gave an answer to go on with."""
        number = offer["offer"]
        names = ["add", "key", "replaces", "unanswered"]
        body = {it: offer[it] for it in names if offer.get(it) is not None}
        is_first = offer["is_followed"] and "unanswered" not in offer
        if is_first:
            if not (clock := (await self.station.call("/v1/status")).get("clock")):
                return False
            self.note(
                "sending", offer=number, next_run=0 if clock["run"] is None else clock["run"] + 1
            )
        answer = await self.station.call("/v1/inputs", body)
        if answer.get("error") == "undated" and answer.get("resend"):
            # No lost disk has had this key, or it would have been given up, or have `unanswered`.
            self.note("undated", offer=number)
            answer = await self.station.call(
                "/v1/inputs", body | {"date": answer["resend"]["date"]}
            )
        if "error" not in answer:
            self.note("ack", offer=number, add=offer["add"], **answer)
        elif answer["error"] == "unsettled":
            self.note("unsettled", offer=number, receipt=str(body["unanswered"]))
        else:
            self.note("refusal", offer=number, error=answer["error"])
            if is_first and answer["error"] != "not-saved":
                self.note("not-taken", offer=number)
            return False
        return True

    async def follow_runs(self) -> None:
        """Waits for each outcome, and then asks after inputs and a random earlier run."""
        while True:
            try:
                if await self.ask_run(self.next_run, wait=5) == "pending":
                    self.excuse_this_run()
                    continue
                await self.follow_all()
                self.unfollowed_run = self.next_run
                await self.ask_run(self.random.randrange(self.next_run), wait=0)
                if self.acks:
                    await self.ask_fate(self.random.choice(list(self.acks)))
                if self.on_this_disk:
                    await self.repeat(self.random.choice(self.on_this_disk))
                await self.ask_state()
            except NoAnswerError:
                self.excuse_this_run()
                await asyncio.sleep(0.2)

    async def ask(self, kind: str, target: str, **about: object) -> Line:
        asked = time.time()
        answer = await self.station.call(target)
        if "error" in answer:
            self.note("refusal", error=answer["error"])
            raise NoAnswerError
        self.note(kind, asked=asked, **about | answer)
        return answer

    async def ask_run(self, run: int, wait: int) -> str:
        return str((await self.ask("report", f"/v1/runs/{run}?wait={wait}"))["status"])

    async def ask_state(self) -> None:
        await self.ask("status", "/v1/status")
        if self.is_upgraded and self.has_results:
            await self.ask("latest", "/v1/runs/latest")

    async def greet(self) -> None:
        """A station's first answers after a fault are the likeliest to be stale."""
        while await self.is_back.wait():
            self.is_back.clear()
            for _ in range(10):
                with suppress(NoAnswerError):
                    await self.ask_state()
                await asyncio.sleep(0.02)

    async def follow_all(self) -> None:
        """A lost disk leaves hundreds to ask after, which one at a time can take several runs."""
        numbers = iter(list(self.receipts))

        async def ask_in_turn() -> None:
            with suppress(NoAnswerError):
                for number in numbers:
                    await self.follow(number)

        await asyncio.gather(*(ask_in_turn() for _ in range(min(AT_ONCE, len(self.receipts)))))

    async def follow(self, number: int) -> None:
        offer = self.offers[number]
        query = f"receipt={self.receipts[number]}&key={offer['key']}"
        answer = await self.ask("fate", f"/v1/fate?{query}", offer=number)
        if answer["fate"] == "lost":
            first_run, has_number, _ = answer["receipt"].partition("-")
            replaces = int(first_run) if has_number else offer.get("replaces")
            again = self.offer(offer["add"], key=offer["key"], is_followed=True, replaces=replaces)
            again["lost_in"] = self.next_run - 1
            self.lost.put_nowait(again)

    async def ask_fate(self, number: int) -> None:
        """Asks as a client does that keeps no receipt."""
        offer, ack = self.offers[number], self.acks[number]
        if not offer["is_followed"]:
            query = f"first_run={ack['first_run']}&key={offer['key'] or ack['fate_key']}"
            await self.ask("fate", f"/v1/fate?{query}", offer=number)

    async def repeat(self, number: int) -> None:
        offer, first = self.offers[number], self.acks[number]["first_run"]
        answer = await self.station.call("/v1/inputs", {"add": offer["add"], "key": offer["key"]})
        if "error" not in answer:
            self.note("repeat", first_answer=first, **answer)

    async def ask_everything_again(self) -> None:
        await self.follow_all()
        for number in list(self.acks):
            with suppress(NoAnswerError):
                await self.ask_fate(number)
        await self.ask("status", "/v1/status")
        for report in await self.station.reports_after_restart() if self.has_results else []:
            self.note("report", asked=time.time(), **report)
