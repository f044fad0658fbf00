"""Usage: PYTHONPATH=$REPO/known-issues/lib python3 load.py SEED

`submit` and the Python clients of two releases add to one rover under faults. With an odd seed the
fleet begins on 0.10.0, and is upgraded while they wait. Input k adds 3^k, so the tally shows how
often each counts. Exits 1 on a breach.
"""

import collections
import random
import re
import sys
import time

from fleet import Fleet
from resends import Client, Rover, case

SEED = int(sys.argv[1])
FAULTS = ["none", "kill", "sleep", "pause", "cut", "full", "store", "log", "log", "replace"]


def check(words: list[str], tallies: list[int]) -> list[str]:
    """`words` has each client's last line."""
    breaches = []
    for k, word in enumerate(words):
        times = [(it - 100) // 3**k % 3 for it in tallies]
        is_counted = word.endswith(("counted it", "counted"))
        if 2 in times or times != sorted(times) or word == "open" or is_counted and not times[-1]:
            breaches.append(f"input {k} counts {times}, and was told {word!r}")
    return breaches


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    rng, rover = random.Random(SEED), Rover(fleet)
    kinds = rng.choices(["submit", "python", "old"], k=16)
    faults = rng.choices(FAULTS, k=16)
    clients: list[Client] = []
    tallies = []

    def launch(k: int, said: str = "") -> Client:
        if kinds[k] != "submit":
            return rover.python("add", 3**k, key=str(k), timeout=300, old=kinds[k] == "old")
        receipt = [f"--receipt={it}" for it in re.findall(r"--receipt (\S+)", said)[-1:]]
        return rover.submit("--add", 3**k, "--key", k, "--wait", *receipt)

    def step() -> None:
        rover.play(pause=0.3)
        if (report := fleet.report(0, rover.run))["status"] == "committed":
            tallies.append(report["result"]["season_sum"])

    for k, fault in enumerate(faults):
        if fault == "full":
            fleet.limit_disk(rover.id, 0)
        clients.append(launch(k))
        time.sleep(0.4)
        if SEED % 2 and k == 6:
            rover.upgrade()
        if fault in ("kill", "sleep", "store"):
            fleet.kill(rover.id)
            if fault == "store":
                fleet.wipe(rover.id)
            rover.play(3 * (fault == "sleep"))
            rover.start()
        elif fault == "pause":
            fleet.pause(rover.id)
            rover.run += 1
            fleet.play(rover.run)
            fleet.resume(rover.id)
        elif fault == "cut":
            fleet.cut([rover.id])
        elif fault == "log":
            rover.lose_log()
        elif fault == "replace":
            rover.replace()
        for at, it in enumerate(clients):
            can_resume = kinds[at] != "submit" or "--receipt" in it.text()
            if rng.random() < 0.2 and it.process.poll() is None and can_resume:
                it.process.kill()
                clients[at] = launch(at, it.text())
        for _run in range(rng.choice([0, 1, 1, 2])):
            step()
        fleet.cut()
        fleet.limit_disk(rover.id, None)
    for _run in range(8):
        step()
    words = ["open" if it.process.poll() is None else it.last() for it in clients]
    ends = collections.Counter(
        "counted"
        if word.endswith(("counted it", "counted"))
        else f"{k} {kinds[k]} {word[:12]}, counts {(tallies[-1] - 100) // 3**k % 3}"
        for k, word in enumerate(words)
    )
    breaches = check(words, tallies)
    return not breaches, f"seed {SEED}: {dict(ends)} {breaches} after {' '.join(faults)}"


case(play, release="0.10.0" if SEED % 2 else None)
