"""Plays clients and random faults on real processes, records every answer, and checks the record.

Clients run in threads while the clock moves. Each addition is its own power of three, so a result
shows how often it counts each. A play that fails keeps its folder, with `record.jsonl`.
"""

from __future__ import annotations

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode

from check import ADDED, FIELDS, READINGS, Check
from fleet import END, Fleet, Json, NoAnswer, SetupError, connect, free_port

COPY = 1000  # A copy of rover N is the process COPY + N.
TWIN = 1  # The rover that may have a copy.
FAULTS = {
    "crash": 3,
    "pause": 1,
    "cut": 3,
    "disk": 1,
    "wipe": 1,
    "hot": 2,
    "restore": 1,
    "logs": 0.5,
    "relays": 0.5,
    "blackout": 0.2,
    "mass": 0.3,
    "sleep": 1,
    "season": 0.0,
    "copy": 0.0,
    "overwrite": 0.0,
}
Moment = tuple[int, int]


class Play:
    def __init__(self, options: argparse.Namespace, home: Path) -> None:
        self.options, self.rng = options, random.Random(options.seed)
        self.weights = FAULTS | {k: float(v) for k, v in (it.split("=") for it in options.fault)}
        algorithms = ["census", "orders", "sites:2", "min", "max", "mean"]
        algorithms += [f"top:99:{it}" for it in FIELDS]
        shape = {"fence": [], "none": ["--fence", "none"], "one": ["--no-ground"]}[options.kind]
        self.fleet = Fleet(
            home,
            options.rovers,
            algorithms,
            "real" if options.real else "virtual",
            options.real or 600,
            [*shape, "--seed", options.seed],
            parked=options.parked,
        )
        self.seat = options.rovers - 1
        if self.weights["copy"]:
            self.fleet.stations.remove(self.seat)
        self.rovers = [it for it in self.fleet.rovers if it in self.fleet.stations]
        self.record: list[Json] = []
        self.reached: Moment = (-1, END)  # The clock is between these two.
        self.goal: Moment = (-1, END)
        self.busy: set[int] = set()
        self.heals: list[tuple[Moment, list[int], Callable[[], object]]] = []
        self.backups: dict[int, list[bytes]] = defaultdict(list)
        self.sleepers: list[int] = []
        self.is_loading, self.is_done, self.is_cut = True, False, False
        self.last_loss, self.last_commit, self.season_at = -9, -1, -1
        self.note("fleet", rovers=self.fleet.rovers, up=self.rovers, fence=self.fleet.fence)

    def note(self, kind: str, **fields: Json) -> None:
        self.record.append({"kind": kind, "at": self.reached, "by": self.goal} | fields)

    def call(
        self, who: int, tag: str, method: str, target: str, body: Json = None
    ) -> tuple[int, Json]:
        if who not in self.fleet.procs or who in self.fleet.paused:
            return -1, None
        at, began = self.reached, len(self.record)
        try:
            status, answer = self.fleet.call(who, method, target, body, 3)
        except NoAnswer as error:
            status, answer = (0 if error.sent else -1), None
        if status >= 0:
            self.note(
                "call",
                at=at,
                began=began,
                who=who,
                tag=tag,
                method=method,
                target=target,
                body=body and dict(body),
                status=status,
                answer=answer,
            )
        return status, answer

    # Clients

    def step_input(self, it: Json) -> None:
        who, body = it["who"], it["body"]
        if it.get("receipt"):
            query = urlencode({"receipt": it["receipt"], "key": body["key"]})
            status, answer = self.call(who, body["key"], "GET", f"/v1/fate?{query}")
            if status != 200 or it.get("over"):
                return
            it["receipt"], it["over"] = answer["receipt"], answer["fate"] in ("counted", "unknown")
            if answer["fate"] == "lost":
                body.pop("unanswered", None)
                body.pop("epoch", None)
                body["replaces"] = max(int(it["receipt"].split("-")[0]), body.get("replaces", 0))
                body["receipt"] = it.pop("receipt")
            return
        try:
            state = self.fleet.call(who, "GET", "/v1/status", None, 0.5)[1]
        except NoAnswer:
            return
        if not state.get("next_run"):
            return
        status, answer = self.call(who, body["key"], "POST", "/v1/inputs", body)
        if status == 200:
            it["receipt"] = answer["receipt"]
        elif status == 0 or status > 0 and answer["error"] == "not-saved":
            body.setdefault("unanswered", state["next_run"]["run"])
            body.setdefault("epoch", state["epoch"])
        elif status > 0:
            it["over"] = not answer["retry"]

    def step_order(self, it: Json) -> None:
        who, body = it["who"], it["body"]
        if "id" in it:
            method = "DELETE" if it.get("withdraws") else "GET"
            status, answer = self.call(who, body["key"], method, f"/v1/orders/{it['id']}")
        else:
            status, answer = self.call(who, body["key"], "POST", "/v1/orders", body)
        if status > 200 and not answer["retry"]:
            it["over"] = True
        if status != 200 or it.get("over"):
            return
        it["id"] = answer["id"]
        if "given" in answer:
            body.setdefault("given", answer["given"])
        if answer["status"] == "no-record" and not it.get("withdraws"):
            del it["id"]
        else:
            it["over"] = answer["status"] not in ("waiting", "carried")

    def client(self, id: int) -> None:
        rng = random.Random(f"{self.options.seed}-{id}")
        items: list[Json] = []
        digits: Counter[str] = Counter()
        while not self.is_done:
            time.sleep(0.25)
            if self.is_loading and len(items) < (self.goal[0] + 2) * (3 if id < 3 else 0.7):
                who = rng.choice([id, *(it for it in [id + COPY] if it in self.fleet.procs)])
                body: Json = {"key": f"{id}-{len(items)}"}
                draw, field = rng.random(), rng.choice(ADDED)
                is_setting = any("set" in it["body"] and not it.get("over") for it in items)
                if draw < 0.5 and digits[field] < 20:
                    body |= {"field": field, "add": 3 ** digits[field]}
                    digits[field] += 1
                elif draw < 0.6:
                    body |= {
                        "field": "c_tally",
                        "add": rng.randrange(1, 10**6) * rng.choice([2, 1, -1]),
                    }
                elif draw < 0.75 and not is_setting:
                    body |= {
                        "field": rng.choice(READINGS),
                        "set": rng.choice([None, 0, 1, 2, 3, 100]),
                    }
                else:
                    body["text"] = body["key"] + ":" + "x" * rng.choice([0, 0, 50, 400])
                    if rng.random() < 0.7:
                        body["to"] = rng.choice(self.rovers)
                    if rng.random() < 0.4:
                        body["last_run"] = self.goal[0] + rng.choice([1, 2, 3, 6])
                items.append({"who": who, "body": body})
            for it in items:
                is_new = "receipt" not in it and "id" not in it
                if (
                    it.get("over")
                    and is_new
                    or not is_new
                    and rng.random() > (0.003 if it.get("over") else 0.25)
                ):
                    continue
                if "id" in it and self.is_loading and rng.random() < 0.05:
                    it["withdraws"] = True
                (self.step_order if "text" in it["body"] else self.step_input)(it)
                if (
                    it.get("over")
                    and "receipt" in it
                    and "replaces" not in it["body"]
                    and rng.random() < 0.3
                ):
                    # A repeat names its first sending, so that a lost log cannot take it as new.
                    self.call(
                        it["who"],
                        "repeat",
                        "POST",
                        "/v1/inputs",
                        it["body"] | {"unanswered": 0, "epoch": 0},
                    )
            if rng.random() < 0.3:
                self.call(
                    id,
                    "look",
                    "GET",
                    rng.choice(
                        [
                            "/v1/rows",
                            "/v1/runs/latest",
                            f"/v1/runs/{max(0, self.goal[0])}",
                            f"/v1/runs/{rng.randrange(self.goal[0] + 2)}",
                        ]
                    ),
                )

    def follow_events(self, id: int) -> None:
        cursor = "0"
        while not self.is_done:
            with (
                suppress(OSError, ValueError),
                connect(self.fleet.folders[id] / "api.sock", 2) as sock,
            ):
                sock.sendall(f"GET /v1/events?from={cursor} HTTP/1.0\r\n\r\n".encode())
                event: dict[str, str] = {}
                for line in sock.makefile():
                    name, _, event[name] = line.rstrip("\n").partition(": ")
                    if name == "data" and line.endswith("\n"):
                        self.note(
                            "event", who=id, name=event["event"], data=json.loads(event["data"])
                        )
                        cursor = event["id"]
            time.sleep(0.2)

    # Faults

    def slot(self) -> int:
        return END if self.rng.random() < 0.3 else self.rng.choice(self.fleet.blocks)[1]

    def later(self, ids: list[int], heal: Callable[[], object]) -> None:
        self.busy.update(ids)
        self.heals.append(
            ((self.reached[0] + self.rng.choice([0, 0, 1, 1, 2, 4]), self.slot()), ids, heal)
        )

    def heal(self, due: Moment) -> None:
        for it in [it for it in self.heals if it[0] <= due]:
            self.heals.remove(it)
            it[2]()
            self.busy.difference_update(it[1])
            self.note("heal", ids=it[1])

    def start(self, ids: list[int]) -> None:
        self.fleet.start(*(it for it in ids if it < COPY))
        if COPY + TWIN in ids:
            self.fleet.start(COPY + TWIN, air=Path(f"127.0.0.1:{self.proxy_port}"))

    def restart(self, ids: list[int]) -> None:
        self.fleet.kill(*ids, how=self.rng.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
        self.later(ids, lambda: self.start(ids))

    def copy(self) -> None:
        fleet, who = self.fleet, COPY + TWIN
        fleet.folders[who] = fleet.home / "copy"
        subprocess.run(
            ["cp", "-a", fleet.folders[TWIN], fleet.folders[who]], check=False, capture_output=True
        )
        self.proxy_port = free_port()
        proxy = [
            sys.executable,
            Path(__file__).with_name("second_radio.py"),
            self.proxy_port,
            fleet.port,
            self.seat,
        ]
        fleet.others.append(subprocess.Popen(list(map(str, proxy))))
        self.later([who], lambda: self.start([who]))

    def uncut(self) -> None:
        self.fleet.cut()
        self.is_cut = False

    def strike(self) -> None:
        fleet, rng, run = self.fleet, self.rng, self.reached[0]
        kind = rng.choices(list(self.weights), list(self.weights.values()))[0]
        free = [it for it in sorted(fleet.procs) if it not in self.busy]
        rovers = [it for it in free if it not in fleet.relays]
        if not rovers:
            return
        id = rng.choice([it for it in rovers if it % COPY < 3 or rng.random() < 0.2] or rovers)
        ids = {
            "mass": [it for it in rovers if rng.random() < 0.6][: len(self.rovers) // 2],
            "relays": [it for it in free if it in fleet.relays][: rng.choice([1, 99])],
            "blackout": free,
            "copy": [TWIN],
            "cut": rng.choice(
                [
                    [id % COPY],
                    [self.seat],
                    rng.sample(fleet.rovers, len(fleet.rovers) // 2),
                    rng.sample(fleet.stations, len(fleet.stations) // 2),
                ]
            ),
        }.get(kind, [id])
        is_loss = kind in ("wipe", "restore", "logs", "mass", "overwrite")
        if (
            is_loss
            and self.last_commit <= self.last_loss + 1
            or kind in ("restore", "overwrite")
            and not self.backups[id]
            or kind == "cut"
            and self.is_cut
            or kind == "copy"
            and COPY + TWIN in fleet.folders
            or kind == "season"
            and (fleet.paused or self.busy or run <= self.season_at)
        ):
            return
        self.last_loss = run if is_loss else self.last_loss
        self.note("fault", name=kind, ids=ids)
        if kind in ("crash", "relays", "blackout"):
            self.restart(ids)
        elif kind == "pause" and id < COPY:
            fleet.pause(id)
            self.later(ids, lambda: fleet.resume(id))
        elif kind == "cut":
            fleet.cut(ids)
            self.is_cut = True
            self.later([], self.uncut)
        elif kind == "disk":
            fleet.limit_disk(id, rng.choice([0, 4096 * rng.randrange(1, 60)]))
            self.later(ids, lambda: fleet.limit_disk(id, None))
        elif kind == "hot" and fleet.store(id).exists():
            # The copy is taken a moment later, while the clock moves and the station writes.
            def take() -> None:
                with suppress(OSError), open(fleet.store(id), "rb", 0) as file:
                    pages = []
                    while page := file.read(4096):
                        pages.append(page)
                        time.sleep(0.001)
                    self.backups[id].append(b"".join(pages))

            threading.Timer(rng.random() / 2, take).start()
        elif kind == "overwrite":
            fleet.store(id).write_bytes(rng.choice(self.backups[id]))
            self.later(ids, lambda: fleet.restart(id))
        elif is_loss:
            self.restart(ids)
            for it in ids:
                fleet.wipe(it)
                if kind in ("restore", "mass") and self.backups[it]:
                    fleet.store(it).write_bytes(rng.choice(self.backups[it]))
                if kind == "logs":
                    (fleet.folders[it] / "identity" / "own-entry").unlink(missing_ok=True)
            self.note("fault", name=kind, ids=ids)  # Answers until the kill were from the old disk.
        elif kind == "sleep":
            self.sleepers = rng.sample(self.rovers, rng.choice([0, 0, 1, 2, len(self.rovers)]))
        elif kind == "season":
            self.season_at = run + 3
            fleet.new_epoch(self.season_at, "--new-season")
            self.note("season", run=self.season_at)
        elif kind == "copy":
            self.copy()

    def play(self) -> None:
        fleet, runs = self.fleet.up(), self.options.runs
        threads = [
            threading.Thread(target=self.client, args=[it], daemon=True) for it in self.rovers
        ]
        threads += [
            threading.Thread(target=self.follow_events, args=[it], daemon=True)
            for it in self.rovers[:3]
        ]
        for thread in threads:
            thread.start()
        for run in range(runs + 16):
            self.is_loading = run < runs
            if not self.is_loading:
                self.heal((END, END))
                self.sleepers = []
            if run == runs + 4 and self.weights["copy"]:
                fleet.kill(*(it for it in fleet.procs if it >= COPY))
                time.sleep(1)
                fleet.start(self.seat)
            strikes = [
                self.slot()
                for _ in range(10)
                if self.is_loading and self.rng.random() < self.options.rate / 10
            ]
            touched, was_cut = set(self.busy), self.is_cut
            for slot in sorted(
                {*strikes, END, *(it[0][1] for it in self.heals if it[0][0] == run)}
            ):
                self.goal = (run, slot)
                fleet.play(run, slot)
                self.reached = self.goal
                if slot == END:
                    self.note("deadline", run=run, touched=sorted(touched), cut=was_cut)
                    for who in [it for it in fleet.procs if it not in fleet.relays]:
                        self.call(
                            who,
                            "outcome",
                            "GET",
                            f"/v1/runs/{run}?wait={0 if who in touched else 2}",
                        )
                for _ in range(strikes.count(slot)):
                    self.strike()
                touched, was_cut = touched | self.busy, was_cut or self.is_cut
                self.heal(self.reached)
                if dead := [who for who, it in fleet.procs.items() if it.poll() is not None]:
                    raise SetupError(f"stations {dead} died")
            fleet.restart(*(it for it in self.sleepers if it not in self.busy))
        time.sleep(4)
        self.is_done = True
        for id in self.rovers:
            log = (fleet.home / "logs" / f"{id}.log").read_text()
            self.note("log", who=id, has_clone="a clone" in log, has_panic="panicked" in log)
            for run in range(runs + 16):
                self.call(id, "final", "GET", f"/v1/runs/{run}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("kind", choices=["fence", "none", "one"])
    parser.add_argument("fault", nargs="*", help=f"NAME=WEIGHT, of {FAULTS}")
    parser.add_argument("--runs", type=int, default=30)
    parser.add_argument("--rovers", type=int, default=8)
    parser.add_argument("--parked", type=int, default=0, help="more rovers, in relays' places")
    parser.add_argument("--rate", type=float, default=1.2, help="faults in a run")
    parser.add_argument("--real", type=int, help="a period in seconds, for the real clock")
    options = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    home = Path(tempfile.mkdtemp(prefix=f"load-{options.seed}-"))
    play = Play(options, home)
    try:
        play.play()
    except (SetupError, OSError):
        traceback.print_exc()
        return 2
    finally:
        play.is_done = True
        play.fleet.down()
        (home / "record.jsonl").write_text("".join(json.dumps(it) + "\n" for it in play.record))
    print(*sys.argv[1:], home.name, end=": ")
    if not Check(home / "record.jsonl").passes():
        return 1
    shutil.rmtree(home)
    return 0


if __name__ == "__main__":
    sys.exit(main())
