"""Base camp's recorder has a lasting session on `quiet-mesh/#`, at a broker that queues 100 messages
for it. It is away for 45 s, with four gateways up and two runs. CONTROL=1 takes `result` alone."""

import json
import subprocess
import time

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    with Base(fleet, "max_queued_messages 100") as camp:

        def record() -> list[list[str]]:
            topic = "quiet-mesh/result" if control else "quiet-mesh/#"
            args = ["-c", "-i", "recorder", "-q", "1", "-v", "-R", "-W", "3", "-t", topic]
            done = subprocess.run(
                ["mosquitto_sub", *camp.at, *args], capture_output=True, text=True, check=False
            )
            return [it.split(" ", 1) for it in done.stdout.splitlines()]

        for id in fleet.rovers[:4]:
            camp.start_gateway(id)
        camp.play(0, 1)
        record()
        time.sleep(45)
        camp.play(2, 3)
        fleet.until(lambda: 3 in camp.results(), "no result")
        heard = record()
        runs = {json.loads(text)["run"] for topic, text in heard if topic == "quiet-mesh/result"}
        tests = sum(text == '{"probe":true}' for _, text in heard)
        return {2, 3} <= runs, f"of runs 2 and 3 it got {sorted(runs)}, and {tests} tests"


case(play, rovers=6)
