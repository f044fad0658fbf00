"""Sends each request by one of the project's ways, and goes on until its answer is final."""

import asyncio
import json
import os
import random
import re
import signal
import sys
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from ..log import Line
from .camp import Camp
from .record import BY_BROKER, BY_CAMP, FINAL
from .site import BROKER, CARELESS, Machine, Site, notes_of

# `command` is `submit` or `order` with --wait, and `poll` repeats them without.
LOCAL = ("command", "poll", "rust", "python")
TAKE_RECEIPTS = ("command", "poll", "rust")
PYTHON_CLIENT = Path(__file__).resolve().parents[2] / "python"
COURIER = [sys.executable, "-P", str(Path(__file__).resolve().with_name("courier.py"))]
# The errors of a command that are no refusal.
TRY_AGAIN = "safe to|cannot reach|did not answer|no station is running"
REFUSALS = {
    "shut-out": "shuts this station out|cannot join epoch|retired or replaced",
    "undated": "has lost keys|cannot note the key",
}
TOLD = ("fate", "run", "receipt", "given", "unconfirmed", "error", "message")
TOLD_OF_TOTALS = ("tally", "revision", "season", "counted")


@dataclass(eq=False)
class Request:
    station: int
    kind: str
    body: Line
    way: str
    # What a new process goes on with.
    receipts: list[str] = field(default_factory=list)
    given: int | None = None
    # What the gateway had last published when it was first sent by MQTT.
    resend: Line | None = None
    # The latest answer, and whether the latest asking has had a final one.
    answer: Line = field(default_factory=dict)
    is_over: bool = False
    # Whether a withdrawal has been asked for, and whether one has been taken.
    is_recalled: bool = False
    is_withdrawn: bool = False

    # How many processes have offered it, and whether the next is to say that its key is new.
    attempts: int = 0
    is_vouched: bool = False

    @property
    def key(self) -> str:
        return str(self.body["key"])

    @property
    def parties(self) -> set[int]:
        """The rovers without which it cannot end."""
        return {it for it in (self.station, self.body.get("to")) if it is not None}

    @property
    def message(self) -> Line:
        """A total has a key only in the record."""
        return {it: self.body[it] for it in self.body if (it, self.kind) != ("key", "total")}


class Requests:
    def __init__(self, site: Site, rust_courier: str, tasks: asyncio.TaskGroup) -> None:
        self.site, self.rust_courier, self.tasks = site, rust_courier, tasks
        self.camp = Camp(site, self.hear_gateway)
        self.full_disks = 0
        self.all: dict[str, Request] = {}
        self.pursuits: set[asyncio.Task[None]] = set()
        self.clients: dict[Process, tuple[Request, Machine]] = {}

    def send(self, station: int, kind: str, body: Line, way: str, **meant: object) -> Request:
        request = self.all[body["key"]] = Request(station, kind, body, way)
        self.site.note("request", station=station, kind=kind, way=way, **body, **meant)
        self.pursue(request)
        return request

    def pursue(self, request: Request) -> None:
        request.is_over = False
        self.pursuits.add(task := self.tasks.create_task(self.insist(request)))
        task.add_done_callback(self.pursuits.remove)

    async def insist(self, request: Request) -> None:
        site = self.site
        while not request.is_over:
            draw = site.draw(request.key)
            # Some come while the clock is held, and some while it goes.
            await asyncio.sleep(draw.choice((0, draw.random() / 4)))
            if site.holders[request.station].is_gone_for_good:
                pass
            elif request.way in BY_CAMP:
                self.publish(request)
            elif request.station not in site.retired:
                await self.attempt(request, draw)
            for _ in range(6 if request.way in BY_CAMP else 1):
                if not request.is_over:
                    await site.stepped.wait()
            if (
                request.way in LOCAL
                and request.kind == "input"
                and not request.is_vouched
                and draw.random() < 0.3
            ):
                request.way = draw.choice(LOCAL)

    def publish(self, request: Request) -> None:
        """Every sending after the first carries what that one knew. A correction waits for a date."""
        station, first = request.station, request.resend or {}
        if request.kind == "order":
            first = {"given": request.given} if request.given is not None else {}
            first |= {"withdrawn": True} if request.is_withdrawn and first else {}
        elif request.kind == "total" or request.way == "bare-mqtt":
            first = {}
        elif request.body.get("add", 0) < 0 and request.resend is None:
            self.camp.ask_date(station, partial(self.publish_dated, request))
            return
        topic = "order" if request.kind == "order" else "input"
        if self.camp.publish(station, topic, request.message | first) and request.resend is None:
            request.resend = self.camp.dates.get(station, {})

    def publish_dated(self, request: Request, resend: Line) -> None:
        if request.resend is None:
            request.resend = resend
            self.site.note("dated", key=request.key)
            self.camp.publish(request.station, "input", request.body | {"date": resend["date"]})

    async def attempt(self, request: Request, draw: random.Random) -> None:
        """One process of a client."""
        machine, way = self.site.holders[request.station], request.way
        receipt = None
        if request.kind == "input" and request.receipts and way in TAKE_RECEIPTS:
            # A client that is restored from a backup has an old receipt, or none.
            receipt = draw.choice([None, request.receipts[0], *request.receipts[-1:] * 3])
        began = self.site.note(
            "attempt", key=request.key, way=way, machine=machine.name, receipt=receipt
        )
        notes = notes_of(request.station)
        settings = os.environ | {"XDG_STATE_HOME": str(notes), "PYTHONPATH": str(PYTHON_CLIENT)}
        words = self.words(request, str(machine.station.folder), receipt)
        words = ["prlimit", "--fsize=0"] * (
            request.station == CARELESS and self.full_disks > 0
        ) + words
        client = await asyncio.create_subprocess_exec(
            *words,
            stdout=PIPE,
            stderr=asyncio.subprocess.STDOUT,
            env=settings,
            restore_signals=False,
        )
        self.clients[client] = request, machine
        try:
            assert client.stdout
            async for line in client.stdout:
                # A client that is killed may leave half a line.
                if answer := line.endswith(b"\n") and answer_in(line.decode()):
                    self.hear(request, answer, way, began["t"])
                else:
                    self.site.note("remark", key=request.key, text=line.decode())
        finally:
            self.signal(client, signal.SIGKILL)
            del self.clients[client]
            await client.wait()

    def words(self, request: Request, folder: str, receipt: str | None) -> list[str]:
        body, kind = request.body, request.kind
        text = json.dumps(body | {"is_new": request.is_vouched})
        request.attempts, request.is_vouched = request.attempts + 1, False
        match request.way:
            case "python":
                return [*COURIER, folder, kind, text]
            case "python-mqtt":
                place = f"{BROKER[0]}:{BROKER[1]}:{request.station}"
                return [*COURIER, place, kind, text]
        if kind == "record":
            (file := Path("records", body["key"].replace("/", "-"))).parent.mkdir(exist_ok=True)
            if not file.exists():
                file.write_text(body["text"])
            body = {"record": file, "key": body["key"]}
        body = request.message if kind == "total" else body
        body = body | ({"given": request.given} if kind == "order" else {})
        if request.way == "rust":
            return [self.rust_courier, folder, kind, json.dumps(body), *filter(None, [receipt])]
        options = {it: value for it, value in (body | {"receipt": receipt}).items() if it != "text"}
        words = ["order", folder, body["text"]] if kind == "order" else ["submit", folder]
        words += [
            f"--{it.replace('_', '-')}={options[it]}" for it in options if options[it] is not None
        ]
        patience = "--wait" if request.way == "command" else "--timeout=1"
        return [self.site.program, *words, "--json", patience]

    def hear_gateway(self, station: int, answer: Line) -> None:
        if answer["kind"] == "total":
            totals = (it for it in self.all.values() if (it.station, it.kind) == (station, "total"))
            quoted = {"revision": 0} | answer["request"]
            for request in (it for it in totals if it.message.items() <= quoted.items()):
                self.hear(request, answer, "mqtt", None)
            return
        request = self.all[answer["key"]]
        # These two ask for a repeat.
        if answer["final"] or answer.get("error") not in ("undated", "unconfirmed"):
            self.hear(request, answer, "mqtt", None)
        elif request.way == "mqtt":
            self.publish(request)

    def hear(self, request: Request, answer: Line, way: str, attempt: float | None) -> None:
        if re.search(REFUSALS["undated"], answer.get("message", "")):
            answer = answer | {"error": "undated"}
        told = {it: answer[it] for it in (*TOLD, *TOLD_OF_TOTALS) if it in answer}
        if told != request.answer or way not in BY_BROKER:
            self.site.note("answer", key=request.key, way=way, attempt=attempt, **told)
        request.answer = told
        request.receipts += filter(None, [told.get("receipt")])
        request.given = request.given or told.get("given")
        # A user who knows that no other process has had the key says so, as the refusal asks.
        is_new = request.attempts == 1 and attempt is not None and "add" in request.body
        if told.get("error") == "undated" and is_new and not request.receipts:
            request.way = "python-mqtt" if way in BY_BROKER else "python"
            request.is_vouched = True
            self.site.note("vouched", key=request.key)
            return
        # Hardware that is shut out speaks only for itself, so its successor is asked.
        is_final = told["fate"] in FINAL and told.get("error") != "shut-out"
        request.is_over |= is_final and (way, request.way) != ("mqtt", "python-mqtt")

    def signal(self, client: Process, number: int) -> None:
        # `send_signal` would reap the process behind the event loop's back.
        if client.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(client.pid, number)

    def follow_hardware(self) -> None:
        for client, (request, machine) in self.clients.items():
            if self.site.holders[request.station] is not machine or machine.is_gone_for_good:
                self.signal(client, signal.SIGKILL)


def answer_in(line: str) -> Line | None:
    if line.startswith("{"):
        answer: Line = json.loads(line)
        return {"fate": answer.get("status", "waiting")} | answer
    if found := re.match(r"if this is cut short.* --receipt (\S+)", line):
        return {"fate": "waiting", "receipt": found[1]}
    if found := re.search(r" saved order .* --given (\d+)", line):
        return {"fate": "waiting", "given": int(found[1])}
    if re.match("error: ", line) and not re.search(TRY_AGAIN, line):
        error = next((it for it, words in REFUSALS.items() if re.search(words, line)), "other")
        return {"fate": "refused", "error": error, "message": line.strip()}
    return None
