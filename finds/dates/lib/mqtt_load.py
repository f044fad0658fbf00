"""Three MQTT clients add and correct in a second season, while the station, the gateway and the
broker fail. The tally must be the sum of what was told as counted. SEED picks the faults."""

import os
import random
import signal
import threading
import time
from collections import Counter

from dates import Call, Site, case


def play(site: Site, control: bool) -> tuple[bool, str]:
    f, dice = site.fleet, random.Random(int(os.environ.get("SEED", "0")))
    site.start_gateway(3)
    site.second_season()
    end, told = time.monotonic() + 60, []

    def work(name: int) -> None:
        while time.monotonic() < end:
            amount = random.randrange(100, 1000)
            for it in amount, -(amount // 3):
                key = f"{name}-{len(told)}"
                told.append((it, Call(senders[name].add, it, key=key).last(80)))
                if told[-1][1] != "counted":
                    break

    senders = [site.sender() for _ in range(3)]
    workers = [threading.Thread(target=work, args=[it], daemon=True) for it in range(3)]
    for worker in workers:
        worker.start()
    while time.monotonic() < end:
        site.step(2, pause=0.3)
        fault = "" if control else dice.choice(["kill", "log", "gateway", "pause", "cut", "broker"])
        if fault == "kill":
            f.kill(3)
            f.start(3)
        elif fault == "log":
            site.lose_log()
        elif fault == "gateway":
            site.gateways[3].kill()
            site.gateways[3].wait()
            site.start_gateway(3, wait=False)
        elif fault == "pause":
            site.gateways[3].send_signal(signal.SIGSTOP)
            site.step(1, pause=0.3)
            site.gateways[3].send_signal(signal.SIGCONT)
        elif fault == "cut":
            f.cut([3])
            site.step(1, pause=0.3)
            f.cut()
        elif fault == "broker":
            site.restart_broker()
    while any(it.is_alive() for it in workers) and time.monotonic() < end + 25:
        site.step(1)
    site.step(2)
    total, owed = site.counted(), sum(it for it, word in told if word == "counted")
    return total == owed, f"tally {total}, told {owed}: {dict(Counter(it for _, it in told))}"


case(play)
