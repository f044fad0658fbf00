"""Usage: real_clock.py SEED SECONDS. Clients add at any moment on the real clock, while rovers and
the channel are killed and frozen. Each rover's counted tally must be what it acknowledged."""

import random
import signal
import sys
import threading
import time
from contextlib import suppress

from fleet import NoAnswer
from upkeep import Crew, case

SEED, SECONDS = map(int, sys.argv[1:])
rng = random.Random(SEED)


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.play(0)
    end, acks, breaches, faults = time.monotonic() + SECONDS, [], [], []

    def client(id: int) -> None:
        while time.monotonic() < end:
            body, started = {"add": rng.randrange(1, 999), "key": str(rng.random())}, -1
            with suppress(OSError, ValueError):
                started = f.now()[0]
            while time.monotonic() < end + 15:
                with suppress(NoAnswer):
                    code, told = f.call(id, "POST", "/v1/inputs", body, 30)
                    if code == 200:
                        acks.append((id, told["first_run"], body["add"]))
                        if told["first_run"] < started:  # A station may hear of a start late.
                            breaches.append(
                                f"first_run: {id} says {told['first_run']} in {started}"
                            )
                        break
                time.sleep(0.1)
            time.sleep(rng.choice([0.005, 0.02, 0.3]))

    clients = [threading.Thread(target=client, args=[id], daemon=True) for id in f.rovers]
    for it in clients:
        it.start()
    while time.monotonic() < end:
        kind, id = rng.choice(["kill", "freeze", "freeze", "air", "hang"]), rng.choice(f.rovers[1:])
        process, pause = f.channel if kind == "hang" else f.procs[id], rng.choice([0.3, 2, 5, 9])
        faults.append((f.now()[0], kind, id, pause))
        assert process
        if kind == "kill":
            f.kill(id)
            time.sleep(pause)
            f.start(id, wait=False)
        elif kind == "air":
            f.kill_channel()
            time.sleep(pause)
            f.start_channel()
        else:
            process.send_signal(signal.SIGSTOP)
            time.sleep(pause)
            process.send_signal(signal.SIGCONT)
        time.sleep(rng.uniform(1, 9))
    for it in clients:
        it.join()
    f.play(last := f.now()[0] + 5)
    time.sleep(1)
    for run in range(last + 1):
        reports = {id: f.report(id, run) for id in f.rovers}
        known = [it if it.get("result") else it.get("learned") for it in reports.values()]
        for it in filter(None, known):
            due = sum(add for id, first, add in acks if first <= run and id not in it["excluded"])
            if it["result"]["sum"] != due:
                breaches.append(f"exact: run {run}")
    told = f.told(range(last + 1))
    breaches += [f"progress: {id}" for id, it in told.items() if "M" not in it[-3:]]
    print(*told.values(), faults, sep="\n")
    return not breaches, f"{last + 1} runs, {len(acks)} inputs: {list(dict.fromkeys(breaches))}"


case(play, rovers=6, generate=["--seed", SEED], clock="real", period_s=4, save_ms=200)
