"""The client of one station: it adds inputs all the time, and logs all that it is told."""

import asyncio
import random
import time
from contextlib import suppress

from .log import Line, Log
from .station import NoAnswerError, Station

DISK_LOSSES = ("wipe", "rollback")
LARGEST_INPUT = 100_000
FLOOD_BATCH = 16


class Client:
    def __init__(self, station: Station, log: Log, seed: int) -> None:
        self.station = station
        self.log = log
        self.random = random.Random(f"{seed} {station.id} {len(log.earlier)}")
        self.offers = 0
        self.first_runs: dict[int, int] = {}
        self.fate_keys: dict[int, str] = {}
        self.open_offer: Line | None = None
        self.disks_lost = 0
        self.was_flooded = False
        self.next_run = 0
        for line in log.earlier:
            if line.get("station") == station.id:
                self.recall(line)

    def recall(self, line: Line) -> None:
        """Goes on from where a client that lost power stopped."""
        match line["type"]:
            case "offer":
                self.offers += 1
                self.open_offer = line
            case "ack":
                self.remember(line["offer"], line)
                self.open_offer = None
            case "report" if line["status"] != "pending":
                self.next_run = max(self.next_run, line["run"] + 1)
            case "fault" if line["kind"] in DISK_LOSSES:
                self.lose_disk()

    def lose_disk(self) -> None:
        """The keys went with the disk, so an unanswered input must not be sent again."""
        self.disks_lost += 1
        self.open_offer = None

    def note(self, kind: str, /, **fields: object) -> None:
        self.log.add(kind, **{"station": self.station.id, **fields})

    async def add_inputs(self, per_second: float, seconds: float) -> None:
        while self.open_offer or self.log.age() < seconds:
            if self.open_offer:
                await self.send(self.open_offer)
                continue
            await asyncio.sleep(self.random.expovariate(per_second))
            add = min(int(self.random.paretovariate(0.8)), LARGEST_INPUT)
            self.open_offer = self.offer(add)

    def offer(self, add: int) -> Line:
        offer = {"offer": self.station.id << 32 | self.offers, "add": add}
        self.offers += 1
        self.note("offer", **offer)
        return offer

    async def send(self, offer: Line, has_key: bool = True) -> bool:
        """Whether the station acknowledged the input."""
        number, add = offer["offer"], offer["add"]
        key = {"key": str(number)} if has_key else {}
        with suppress(NoAnswerError):
            answer = await self.station.call("/v1/inputs", {"add": add} | key)
            if "error" not in answer:
                self.note("ack", offer=number, add=add, **answer)
                self.remember(number, answer)
                if offer is self.open_offer:
                    self.open_offer = None
                return True
            self.note("refusal", offer=number, error=answer["error"])
        await asyncio.sleep(0.5)
        return False

    def remember(self, offer: int, ack: Line) -> None:
        self.first_runs[offer] = ack["first_run"]
        if "fate_key" in ack:
            self.fate_keys[offer] = ack["fate_key"]

    async def flood(self, inputs: int) -> None:
        """Each batch is settled before the next, so no repeat comes after its key is forgotten."""

        async def insist(offer: Line, has_key: bool) -> None:
            disk = self.disks_lost
            while not await self.send(offer, has_key) and has_key and disk == self.disks_lost:
                pass

        self.was_flooded = True
        for _ in range(0, inputs, FLOOD_BATCH):
            # The first of each batch has no key, and is asked after by its `Fate-Key`.
            await asyncio.gather(*(insist(self.offer(1), it > 0) for it in range(FLOOD_BATCH)))

    async def follow_runs(self) -> None:
        """Waits for each outcome, and then asks again about a random earlier run and input."""
        while True:
            try:
                if await self.ask_run(self.next_run, wait=5) == "pending":
                    continue
                self.next_run += 1
                await self.ask_run(self.random.randrange(self.next_run), wait=0)
                if self.first_runs:
                    await self.ask_fate(self.random.choice(list(self.first_runs)))
            except NoAnswerError:
                await asyncio.sleep(0.2)

    async def ask_run(self, run: int, wait: int) -> str:
        asked = time.time()
        report = await self.station.call(f"/v1/runs/{run}?wait={wait}")
        if "error" in report:
            self.note("refusal", run=run, error=report["error"])
            raise NoAnswerError
        self.note("report", asked=asked, **report)
        return str(report["status"])

    async def ask_fate(self, offer: int) -> None:
        query = f"first_run={self.first_runs[offer]}&key={self.fate_keys.get(offer, offer)}"
        asked = time.time()
        answer = await self.station.call(f"/v1/fate?{query}")
        self.note("refusal" if "error" in answer else "fate", offer=offer, asked=asked, **answer)

    async def ask_everything_again(self) -> None:
        offers = list(self.first_runs)
        for offer in offers if self.disks_lost or self.was_flooded else offers[:5] + offers[-5:]:
            await self.ask_fate(offer)
        for report in await self.station.reports_after_restart():
            self.note("report", asked=time.time(), **report)
