"""Usage: real_clock.py TREATMENT... Holds each run on the real clock against a calm virtual one.

Each treatment lasts five runs, and is some of these joined by `+`: `calm`, `load` (on the parked
rovers' API), `slow=MS` (every sync of the fence), `full` (the rovers' disks), `chaos` (free rovers
are stopped and killed), `stutter` (one is stopped again and again), `stolen` and `add`.
"""

from __future__ import annotations

import collections
import random
import signal
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from fleet import NoAnswer, tool
from paced import Paced
from rival import planned, recorded, write_places
from tapped import judged, put_posts, scatter

PARKED = [0, 1]


def load(fleet: Paced, end: threading.Event) -> None:
    while not end.is_set():
        id, key = random.choice(PARKED), f"{random.random()}" * 10
        path = random.choice(["/v1/status", "/v1/runs", "/v1/fence", "/metrics", "/v1/rows"])
        with suppress(NoAnswer):
            fleet.call(id, "POST", "/v1/inputs", {"add": 1, "key": key}, 2)
            fleet.call(id, "POST", "/v1/orders", {"text": key[:90]}, 2)
            fleet.call(id, "GET", path, timeout=2)


def chaos(fleet: Paced, end: threading.Event) -> None:
    while not end.wait(0.05):
        id = random.randrange(2, 6)
        fleet.procs[id].send_signal(signal.SIGSTOP)
        time.sleep(random.random() / 4)
        fleet.procs[id].send_signal(signal.SIGCONT)
        if random.random() < 0.2:
            fleet.kill(id)
            fleet.start(id, wait=False)


def stutter(fleet: Paced, end: threading.Event) -> None:
    while not end.wait(0.002):
        fleet.procs[3].send_signal(signal.SIGSTOP)
        time.sleep(0.08)
        fleet.procs[3].send_signal(signal.SIGCONT)


def play(home: Path) -> tuple[bool, str]:
    rovers = [(450, 0), (800, 0), *((70 * it, 10) for it in range(1, 11))]
    options = ["--park", "0,1", "--algorithms", "census,orders", "--period", 5]
    mesh = planned(home, [(0, 0), (900, 0)], rovers, *options)
    put_posts(mesh, scatter(mesh, 20, 100))
    calm, fleet = recorded(home / "calm", mesh, 2)[1], Paced(home / "real", mesh)
    fleet.up()
    phases, first, differing = fleet.phases() + ["beyond"] * 999, 0, 0
    tool("steer", fleet.home / "air", "release")
    for treatment in sys.argv[1:]:
        parts, end = dict(it.partition("=")[::2] for it in treatment.split("+")), threading.Event()
        if "stolen" in parts:
            print("from", fleet.change("stolen", fleet.rovers.pop(), via=2)["first_run"])
        if "add" in parts:
            added = write_places(home / "added.csv", [(30, 30)])
            print("from", fleet.change("add", added, via=2)["first_run"])
        for id in fleet.relays + PARKED:
            fleet.slow_disk(id, int(parts.get("slow", 0)))
        for id in fleet.rovers:
            fleet.limit_disk(id, 0 if "full" in parts else None)
        jobs = [it for it in [load] * 32 + [chaos, stutter] if it.__name__ in parts]
        threads = [threading.Thread(target=it, args=(fleet, end), daemon=True) for it in jobs]
        for thread in threads:
            thread.start()
        for run in range(first, first + 5):
            fleet.until(
                lambda run=run: fleet.now() >= (run, fleet.slots) or time.sleep(0.1), "stuck"
            )
            time.sleep(0.2)
            rows = collections.Counter(phases[it[0]] for it in sorted(fleet.tap(run) ^ calm))
            differing += bool(rows)
            report = fleet.call(6, "GET", f"/v1/runs/{run}")[1]
            print(treatment, run, report.get("status"), dict(rows), flush=True)
        end.set()
        for thread in threads:
            thread.join()
        first += 5
    return not differing, f"{differing} of {first} runs differ"


judged(play)
