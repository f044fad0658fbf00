"""A fenced fleet of real stations on mock modems, in real time.

Each modem knows only what its line tells it, and counts by the last timing that it got. A block
begins on time and then waits for its stations' answers, so a busy machine makes no frame late.
"""

from __future__ import annotations

import datetime
import json
import math
import os
import select
import signal
import socket
import sys
import tempfile
import threading
import time
import traceback
import tty
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleet import Fleet, Json, free_port, tool
from pulses import START, crc32c, unframe

WANT_TIMING, CLOCK, WANT_PLAN, WANT_FRAME, HEARD, OVERHEARD, MISSED, PULSE = range(8)
TIMING, PLAN, FRAME, WANT_CLOCK, SEARCH, SECOND = range(6)
SLEEP, LISTEN, COVER, SPEAK = range(4)
FULL_RANGE, RANGE_M = 65535, 250
SETTINGS = """range_m = 250
runs = 1
algorithms = ["census"]
[class]
period_s = {period_s}
stations = 4
max_diameter = 3
min_degree = 1
max_degree = 3
radio = {{ bits_per_s = 1000000, overhead_us = 500, max_frame_len = 255, turnaround_slots = 16 }}
"""
Acts = list[tuple[int, int]]


def varints(*values: int) -> bytes:
    out = bytearray()
    for value in values:
        while value > 127:
            out.append(value & 127 | 128)
            value >>= 7
        out.append(value)
    return bytes(out)


def framed(body: bytes) -> bytes:
    out = b""
    for part in (body + crc32c(body).to_bytes(4, "little")).split(b"\0"):
        while len(part) >= 254:
            out, part = out + b"\xff" + part[:254], part[254:]
        out += bytes([len(part) + 1]) + part
    return b"\0" + out + b"\0"


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def number(self) -> int:
        value = shift = 0
        while True:
            byte = self.data[self.at]
            self.at, value, shift = self.at + 1, value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value


class Timing:
    def __init__(self, message: bytes) -> None:
        reader = Reader(message)
        head = [reader.number() for _ in range(15)]
        self.slots, self.period, pause = head[9], head[12] / 1e9, head[13] - 1
        # Each block's kind, first slot, seconds from the run's start, and count of acts.
        self.blocks: list[tuple[int, int, float, int]] = []
        slot = ns = 0
        for _ in range(reader.number()):
            kind, blocks, slots, _, slot_ns = (reader.number() for _ in range(5))
            for _ in range(blocks):
                self.blocks.append((kind, slot, ns / 1e9, max(0, slots - pause)))
                slot, ns = slot + slots, ns + slots * slot_ns
        self.blocks.append((-1, slot, ns / 1e9, 0))
        shift = reader.number()
        self.shift = (shift >> 1 ^ -(shift & 1)) / 1e9
        self.name = message[:-1]

    def at(self, now: float) -> tuple[int, int] | None:
        """The run and the block. The last block stands for the deadline."""
        run, rest = divmod(now - self.shift, self.period)
        return None if run < 0 else (int(run), sum(it[2] <= rest for it in self.blocks) - 1)


class Modem:
    def __init__(self, field: Field, has_gpsd: bool) -> None:
        self.field, (self.line, self.port) = field, os.openpty()
        tty.setraw(self.port)
        os.set_blocking(self.line, False)
        self.input = b""
        self.timing: Timing | None = None
        self.at: tuple[int, int] | None = None
        self.has_gpsd, self.is_named = has_gpsd, not has_gpsd
        self.is_answered, self.searches = True, False

    def send(self, *numbers: int, rest: bytes = b"") -> None:
        with suppress(BlockingIOError):
            os.write(self.line, framed(varints(*numbers) + rest))

    def tell_time(self) -> None:
        if not self.timing:
            self.send(WANT_TIMING)
        elif not self.is_named:
            self.send(CLOCK, 0)
        elif not self.at:
            self.send(CLOCK, 1, 0)
        else:
            self.send(CLOCK, 1, 1, self.at[0], self.timing.blocks[self.at[1]][1])

    def read(self) -> list[bytes]:
        with suppress(BlockingIOError):
            self.input += os.read(self.line, 1 << 16)
        *whole, self.input = self.input.split(b"\0")
        messages = [unframe(it) for it in whole if it]
        for it in filter(None, messages):
            self.is_answered = True
            if it[0] == TIMING and not (self.timing and self.timing.name == it[:-1]):
                self.timing = Timing(it)
                self.at = self.timing.at(self.field.now_s())
            elif it[0] == WANT_CLOCK:
                self.tell_time()
            self.searches |= it[0] == SEARCH
            self.is_named |= it[0] == SECOND
        return messages

    def ask(self, kind: int, *numbers: int) -> bytes | None:
        """The rest of the answer. A station that gave none is not waited for until it speaks."""
        self.send(kind, *numbers, *[0] * (kind == WANT_PLAN))
        head, end = varints(kind - 1, *numbers), time.monotonic() + 0.3
        while self.is_answered and (left := end - time.monotonic()) > 0:
            select.select([self.line], [], [], left)
            for it in self.read():
                if it.startswith(head):
                    return it[len(head) :]
        self.is_answered = False
        return None

    def plan(self, run: int, block: int, count: int) -> Acts | None:
        answer = self.ask(WANT_PLAN, run, block)
        if answer is None:
            self.send(MISSED)
        if not answer or not answer[0]:
            return None
        acts = answer[-3 * count :]
        return [(acts[at], acts[at + 1] | acts[at + 2] << 8) for at in range(0, len(acts), 3)]


class Field(Fleet):
    """Four rovers and their fence. The stations `on_gpsd` have modems that only count pulses."""

    def __init__(self, home: Path, period_s: int = 10, on_gpsd: tuple[int, ...] = ()) -> None:
        self.home, self.scenario, self.roster = home, home / "scenario", home / "fleet"
        self.procs, self.paused, self.channel = {}, set(), None
        for name in ("bare", "logs"):
            (home / name).mkdir()
        (home / "bare/scenario.toml").write_text(SETTINGS.format(period_s=period_s))
        (home / "bare/stations.csv").write_text("id,x_m,y_m\n0,0,0\n1,90,0\n2,180,0\n3,270,0")
        (home / "bare/ground.csv").write_text("line,x_m,y_m,width_m\n0,0,0,50\n0,300,0,50")
        tool("plan", home / "bare", "--out", self.scenario, "--runs", 0)
        tool("provision", self.scenario, "--out", self.roster)
        rows = [it.split(",") for it in (self.scenario / "stations.csv").read_text().split()[1:]]
        self.places = {int(it[0]): (float(it[1]), float(it[2])) for it in rows}
        self.reach = {int(it[0]): RANGE_M * (6 if it[4] else 1) for it in rows}
        self.stations = list(self.places)
        self.rovers, self.relays = self.stations[:4], self.stations[4:]
        self.folders = {id: self.roster / f"station-{id}" for id in self.stations}
        self.modems = {id: Modem(self, id in on_gpsd) for id in self.stations}
        self.away: set[int] = set()
        self.gpsd = socket.create_server(("127.0.0.1", free_port()))
        self.zero = math.inf
        self.quiet_until: dict[bytes, float] = {}

    def up(self) -> Field:
        self.zero = time.monotonic() + 3 + 5 * any(it.has_gpsd for it in self.modems.values())
        for work in (self._serve_air, self._serve_gpsd):
            threading.Thread(target=work, daemon=True).start()
        self.start(*self.stations)
        return self

    def now_s(self) -> float:
        return time.monotonic() - self.zero

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.now_s()))

    def start(self, *ids: int, wait: bool = True) -> None:
        for id in ids:
            line = ["--modem", os.ttyname(self.modems[id].port), "--baud", 40_000_000]
            if self.modems[id].has_gpsd:
                line += ["--gpsd", f"127.0.0.1:{self.gpsd.getsockname()[1]}"]
            self.procs[id] = self.spawn(str(id), ["station", self.folders[id], *line])
        for id in ids if wait else ():
            self.until(lambda id=id: self.get(id, "/v1/status")["clock"], self.log(id), 15)

    def log(self, id: int) -> str:
        return (self.home / "logs" / f"{id}.log").read_text()

    def outcome(self, id: int, run: int | str) -> Json:
        return self.call(id, "GET", f"/v1/runs/{run}?wait=90", timeout=95)[1]

    def _serve_gpsd(self) -> None:
        """It reports each second 0.2 s after its pulse."""
        clients = []
        while True:
            second = math.floor(self.now_s()) + 1
            self.sleep_until(second + 0.2)
            while select.select([self.gpsd], [], [], 0)[0]:
                clients.append(self.gpsd.accept()[0])
            at = datetime.datetime.fromtimestamp(START + second, datetime.UTC).isoformat()
            report = {"class": "TPV", "mode": 3, "time": at, "lat": 37.5, "lon": -110.5}
            for client in clients:
                with suppress(OSError):
                    client.sendall(json.dumps(report).encode() + b"\r\n")

    def _serve_air(self) -> None:
        second = None
        while True:
            select.select([it.line for it in self.modems.values()], [], [], 0.003)
            for modem in self.modems.values():
                modem.read()
            timings = {it.timing.name: it.timing for it in self.modems.values() if it.timing}
            for timing in timings.values():
                self._step(timing)
            if second != (second := math.floor(self.now_s())):
                for modem in self.modems.values():
                    if modem.has_gpsd:
                        modem.send(PULSE, second + 100)
                    modem.tell_time()

    def _step(self, timing: Timing) -> None:
        modems = self.modems.items()
        group = {id: it for id, it in modems if it.timing and it.timing.name == timing.name}
        due = timing.at(self.now_s())
        last = min(it.at or (-1, 0) for it in group.values())
        if not due or due == last or self.now_s() < self.quiet_until.get(timing.name, 0):
            return
        run, block = (last[0], last[1] + 1) if last[0] == due[0] else (due[0], 0)
        group = {id: it for id, it in group.items() if (it.at or (-1, 0)) < (run, block)}
        for modem in group.values():
            modem.at, modem.searches = (run, block), False
            modem.tell_time()
        _, first, _, count = timing.blocks[block]
        plans = {id: it.plan(run, block, count) for id, it in group.items() if count}
        # A late run must not catch up at the cost of its saves.
        if not count:
            self.quiet_until[timing.name] = self.now_s() + 0.8
        for nth in range(count):
            self._play_slot(first + nth, {id: it[nth] for id, it in plans.items() if it})

    def _play_slot(self, slot: int, acts: dict[int, tuple[int, int]]) -> None:
        acts = {id: it for id, it in acts.items() if id not in self.away}
        frames = {}
        for id in (id for id, it in acts.items() if it[0] == SPEAK):
            frames[id] = (self.modems[id].ask(WANT_FRAME, slot) or b"")[1:]
        for id, modem in self.modems.items() if frames else ():
            kind, hearing = acts.get(id, (modem.searches and id not in self.away, FULL_RANGE))
            near = [
                other
                for other, (does, power) in acts.items()
                if kind == LISTEN
                and does >= COVER
                and math.dist(self.places[id], self.places[other])
                <= self.reach[other] * power * hearing / FULL_RANGE**2
            ]
            if len(near) == 1 and frames.get(near[0]):
                modem.send(*((HEARD, slot) if id in acts else (OVERHEARD,)), rest=frames[near[0]])


def case(play: Callable[[Field, bool], tuple[bool, str]], **options: Any) -> None:
    """Plays one case. Exits 0 if it says right, 1 if wrong, and 2 if it could not be set up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    field = None
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            field = Field(Path(home), **options)
            is_right, seen = play(field.up(), os.environ.get("CONTROL") == "1")
            code, line = (0, f"OK: {seen}") if is_right else (1, f"BUG: {seen}")
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, line = 2, f"could not set the case up: {error!r}"
        finally:
            if field:
                field.down()
    print(line)
    sys.exit(code)
