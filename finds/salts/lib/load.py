"""Usage: PYTHONPATH=../../resends/lib:../../connectors/lib:$REPO/known-issues/lib python3 load.py SEED

A fleet begins on 0.10.0 or 0.11.0, and is upgraded while clients wait. Bare HTTP, and `submit`,
Python and the gateway of either release, add to one rover under faults. Input k adds 3^k, so the
sum shows how often each counts. Every bare receipt is asked after at each step, both as it was
first given and as last marked. A seed over 100 upgrades in mid-run. Exits 1 on a breach.
"""

import random
import sys
import time

from camp import Camp
from fleet import Fleet
from resends import Client, case, use_release
from salts import Rover

SEED = int(sys.argv[1])
OLD = "0.10.0" if SEED % 2 else "0.11.0"
FAULTS = ["none", "kill", "sleep", "cut", "store", "store", "log", "replace", "replace"]
KINDS = ["bare", "bare", "old-python", "old-submit", "gateway", "python", "submit"]
INPUTS = 14


def check(words: dict[int, list[str]], kinds: list[str], sums: list[int]) -> list[str]:
    breaches = []
    for k, said in words.items():
        times = [(it - 100) // 3**k % 3 for it in sums]
        is_false = "lost" in said if times[-1] else "counted" in said
        is_open = said[-1] not in ("counted", "lost", "unknown")
        if 2 in times or times != sorted(times) or is_false or is_open:
            breaches.append(f"{k} {kinds[k]} counts {times}, and was told {said}")
    return breaches


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    rng, rover = random.Random(SEED), Rover(fleet)
    kinds, faults = rng.choices(KINDS, k=INPUTS), rng.choices(FAULTS, k=INPUTS)
    upgrade_at, is_gateway_old = rng.randrange(2, 8), rng.random() < 0.5
    clients: dict[int, Client] = {}
    receipts: dict[int, list[str]] = {}
    words: dict[int, list[str]] = {k: [] for k in range(INPUTS)}
    sums = []

    def step() -> None:
        rover.play(pause=0.25)
        if (report := fleet.report(0, rover.run))["status"] == "committed":
            sums.append(report["result"]["season_sum"])
        for k, pair in receipts.items():
            answers = [rover.ask(it) for it in pair]
            pair[1] = answers[1]["receipt"]
            words[k] += [it["fate"] for it in answers]

    def start_gateway(k: int) -> None:
        use_release(fleet.home, OLD if is_gateway_old or k < upgrade_at else None)
        camp.start_gateway(rover.id)
        use_release(fleet.home, OLD if k < upgrade_at else None)

    with Camp(fleet) as camp:
        start_gateway(0)
        for k, (kind, fault) in enumerate(zip(kinds, faults, strict=True)):
            release = OLD if "old" in kind or k <= upgrade_at else None
            if kind == "bare":
                receipts[k] = [fleet.submit(rover.id, add=3**k, key=str(k))["receipt"]] * 2
            elif kind == "gateway":
                camp.send(rover.id, "input", add=3**k, key=str(k))
                fault = faults[k] = "store" if fault == "replace" else fault
            elif "python" in kind:
                clients[k] = rover.call("add", 3**k, key=str(k), timeout=300, release=release)
            else:
                program = f"quiet-mesh-{release}" if release else "quiet-mesh"
                options = ["--add", 3**k, "--key", k, "--wait"]
                clients[k] = Client(fleet, program, "submit", rover.link, *options)
            time.sleep(0.6)
            if k == upgrade_at:
                if SEED > 100:
                    rover.run += 1
                    fleet.play(rover.run, rng.choice(fleet.blocks)[1])
                camp.stop_gateway(rover.id)
                fleet.stop(*fleet.stations)
                fleet.kill_channel()
                if fault == "store":
                    fleet.wipe(rover.id)
                use_release(fleet.home, None)
                fleet.up()
                start_gateway(k)
            if fault in ("kill", "sleep", "store"):
                fleet.kill(rover.id)
                if fault == "store":
                    fleet.wipe(rover.id)
                rover.play(3 * (fault == "sleep"))
                rover.start()
                if kind == "bare":
                    fleet.submit(rover.id, add=3**k, key=str(k))
            elif fault == "cut":
                fleet.cut([rover.id])
            elif fault == "log":
                rover.lose_log()
            elif fault == "replace":
                camp.stop_gateway(rover.id)
                rover.replace()
                start_gateway(k)
                for it in range(k):
                    if kinds[it] == "gateway" and not camp.finals(str(it)):
                        camp.send(rover.id, "input", add=3**it, key=str(it))
            for _run in range(rng.choice([0, 0, 1, 2, 3])):
                step()
            fleet.cut()
        for _run in range(8):
            step()
        for k, kind in enumerate(kinds):
            if kind == "gateway":
                words[k].append(str(camp.fate(str(k))))
            elif kind != "bare":
                word = "open" if clients[k].process.poll() is None else clients[k].last()
                word = "unknown" if "compare your own" in word else word
                words[k].append("counted" if word.endswith("counted it") else word)
    rest = [
        f"{k} {kinds[k]} {said[-1]} x{(sums[-1] - 100) // 3**k % 3}"
        for k, said in words.items()
        if not {"counted", "lost"} & set(said)
    ]
    breaches = check(words, kinds, sums)
    story = " ".join(f"{k}:{it}" for k, it in enumerate(faults))
    return not breaches, f"seed {SEED}, {OLD} until {upgrade_at}: {rest} {breaches} after {story}"


case(play, release=OLD)
