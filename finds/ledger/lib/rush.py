"""Usage: rush.py SEED KIND SECONDS. Concurrent clients and faults on a clock that is not held.

KIND has one of fence and speaker, and any of real (the clock), disk (lost and restored stores),
loss (lost logs) and spare (replaced hardware). Faults strike in the middle of requests and saves.

Each addition has two bits of a tally to itself. It adds 3 there, and its correction takes 2.
"""

from __future__ import annotations

import itertools
import json
import os
import random
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from audit import TALLIES, audit
from fleet import Json, NoAnswer
from upkeep import Crew, case

SEED, KIND, SECONDS = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
FAULTS = ["bounce"] * 4 + ["kill", "stop", "pause", "pause", "cut", "cut", "relay"]
FAULTS += ["wipe", "backup", "restore", "unlog"] * ("disk" in KIND) + ["log"] * ("loss" in KIND)
FAULTS += ["spare"] * ("spare" in KIND)
rng = random.Random(SEED)


class Rush:
    def __init__(self, f: Crew) -> None:
        self.f, self.serial = f, itertools.count(1)
        self.record: list[Json] = []
        self.calm, self.over = threading.Event(), threading.Event()
        self.digits = {id: list(itertools.product(range(15), TALLIES)) for id in f.rovers}
        self.inputs: list[Json] = []
        self.orders: list[Json] = []
        self.weighted = f.rovers + [1] * 6 + [2] * 3

    def note(self, what: str, **more: object) -> Json:
        self.record.append(it := {"what": what, "t": time.monotonic(), **more})
        return it

    def call(
        self, what: str, id: int, verb: str, path: str, body: Json = None, **more: Json
    ) -> Json:
        began, before = time.monotonic(), self.f.now()
        try:
            code, told = self.f.call(id, verb, path, body, 4)
        except NoAnswer as error:
            code, told = (0 if error.sent else -1), {}
        clock = {"began": began, "before": before, "after": self.f.now()}
        return self.note(what, id=id, body=body, code=code, told=told, **clock, **more)

    def send(self, id: int, body: Json, has_key: bool) -> bool:
        n = next(self.serial)
        body |= {"key": f"k{n}"} if has_key else {}
        for _ in range(20 if has_key else 1):
            it = self.call("input", id, "POST", "/v1/inputs", body, n=n)
            if it["code"] == 200:
                self.inputs.append({"id": id, "n": n, "body": body} | it["told"])
                return True
            if not it["told"].get("retry", True):
                break
            time.sleep(0.05)
        return False

    def client(self) -> None:
        id, lot, has_key = rng.choice(self.weighted), rng.random(), rng.random() < 0.6
        if lot < 0.5 and self.digits[id]:
            digit, field = self.digits[id].pop()
            if self.send(id, {"field": field, "add": 3 * 4**digit}, has_key) and lot < 0.2:
                time.sleep(rng.random() / 2)
                self.send(id, {"field": field, "add": -2 * 4**digit}, True)
        elif lot < 0.85:
            value = next(self.serial) if rng.random() < 0.9 else None
            self.send(id, {"field": "reading", "set": value}, has_key)
        else:
            n, last = next(self.serial), self.f.now()[0] + rng.randrange(1, 5)
            body = {"text": f"o{n}", "to": rng.choice([None, *self.weighted])}
            body |= {"last_run": rng.choice([None, last]), "key": f"o{n}" if has_key else None}
            it = self.call("order", id, "POST", "/v1/orders", body, n=n)
            if it["code"] == 200:
                self.orders.append({"id": id, "n": n, "path": "/v1/orders/" + it["told"]["id"]})
        time.sleep(rng.expovariate(150 / SECONDS))

    def hammer(self) -> None:
        """Keeps a save under way at the busiest rover."""
        with suppress(NoAnswer):
            self.f.call(1, "POST", "/v1/inputs", {"add": 0, "key": f"z{next(self.serial)}"}, 2)
        time.sleep(0.003)

    def ask(self, input: Json, order: Json) -> None:
        if input:
            id, n = input["id"], input["n"]
            it = self.call("fate", id, "GET", "/v1/fate?receipt=" + input["receipt"], n=n)
            input["receipt"] = it["told"].get("receipt", input["receipt"])
            if "key" in input["body"] and "loss" not in KIND and "spare" not in KIND:
                self.call("input", id, "POST", "/v1/inputs", input["body"], n=n)
        if order:
            verb = "DELETE" if rng.random() < 0.01 and not self.calm.is_set() else "GET"
            self.call("status", order["id"], verb, order["path"], n=order["n"], how=verb)

    def asker(self) -> None:
        self.ask(rng.choice(self.inputs[-30:] or [None]), rng.choice(self.orders[-8:] or [None]))
        run = max(0, self.f.now()[0] - rng.choice([0, 0, 1, 1, 2, 5]))
        self.call("report", rng.choice(self.weighted), "GET", f"/v1/runs/{run}")
        time.sleep(0.02)

    def strike(self) -> None:
        f, kind = self.f, rng.choice(FAULTS)
        id = rng.choice(f.relays if kind == "relay" and f.relays else self.weighted[1:])
        backup, span = Path(f"{f.folders[id]}.store"), rng.expovariate(1.2)
        fault = self.note("fault", kind=kind, id=id, before=f.now())
        if kind == "backup":
            with suppress(FileNotFoundError):
                shutil.copy(f.store(id), backup)
        elif kind == "cut":
            f.cut([id, rng.choice(f.rovers[1:])][: rng.choice([1, 2])])
            time.sleep(span)
            f.cut()
        elif kind == "pause":
            f.pause(id)
            time.sleep(span)
            f.resume(id)
        elif kind == "spare":
            via = ["--via", f.folders[0], "--json"]
            code, text = f.attempt("fleet", "replace", f.roster, f"id:{id}", *via)
            if code == 0:
                time.sleep(span)
                f.join(Path(json.loads(text)["out"]) / f"station-{id}")
        else:
            (f.stop if kind == "stop" else f.kill)(id)
            if kind in ("wipe", "log"):
                f.wipe(id)
            if kind in ("unlog", "log"):
                (f.folders[id] / "identity/own-entry").unlink(missing_ok=True)
            if kind == "restore" and backup.exists():
                shutil.copy(backup, f.store(id))
            time.sleep(span * (kind == "kill"))
            f.start(id, wait=False)
            f.until(lambda: f.ask(id, "/v1/status"), f"{id} did not start after {kind}")
        fault |= {"end": time.monotonic(), "after": f.now()}
        time.sleep(rng.expovariate(2))

    def tick(self) -> None:
        self.f.play(self.f.now()[0] + 1)
        time.sleep(rng.random() / 4)

    def play(self) -> None:
        def repeat(step: Callable[[], None], until: threading.Event) -> None:
            while not until.is_set():
                step()

        f = self.f
        f.play(f.now()[0] + 1)
        steps = [self.client] * 5 + [self.hammer, self.asker, self.asker, self.strike]
        with ThreadPoolExecutor(12) as pool:
            clock = pool.submit(repeat, self.tick, self.over)
            jobs = [pool.submit(repeat, it, self.calm) for it in steps]
            try:
                time.sleep(SECONDS)
                self.calm.set()
                for it in jobs:
                    it.result()
                last = f.now()[0] + (6 if "real" in KIND else 15)
                f.until(lambda: f.now()[0] > last, "the clock stands", 90)
            finally:
                self.calm.set()
                self.over.set()
            clock.result()
        last = self.note("end", run=f.now()[0])["run"]
        for pair in itertools.zip_longest(self.inputs, self.orders):
            self.ask(*pair)
        for id, run in itertools.product(f.rovers, range(last + 1)):
            self.call("report", id, "GET", f"/v1/runs/{run}")
        for id in [id for id, it in f.procs.items() if it.poll() is not None]:
            self.note("exit", id=id)
        for log in (f.home / "logs").iterdir():
            if "panicked" in log.read_text():
                self.note("exit", id=log.name, log=log.read_text().partition("panicked")[2][:300])


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown, rush = False, Rush(f)
    try:
        rush.play()
    finally:
        if path := os.environ.get("RECORD"):
            Path(path).write_text("".join(json.dumps(it) + "\n" for it in rush.record))
    breaches, counts = audit(rush.record)
    return not breaches, "\n  ".join([f"seed {SEED}, {KIND}: {dict(counts)}", *breaches[:15]])


case(
    play,
    rovers=8,
    generate=["--seed", SEED] + ["--no-ground"] * ("speaker" in KIND),
    algorithms=["census", "orders", *(f"top:99:{it}" for it in [*TALLIES, "reading"])],
    **({"clock": "real", "period_s": 4, "save_ms": 200} if "real" in KIND else {}),
)
