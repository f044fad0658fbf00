"""Usage: broker_load.py SEED RUNS, with the PYTHONPATH of a case's `cmd`.

Sends bursts of additions to two gateways, and repeats each until it has a final answer. Meanwhile
the broker is killed, and gateways and stations are killed, paused or cut off. With an odd SEED the
broker comes back with an old copy of its state, and otherwise empty. Each key must count once.
"""

import json
import random
import signal
import subprocess
import sys

from broker import Base
from fleet import Fleet, Json, case

SEED, RUNS = int(sys.argv[1]), int(sys.argv[2])


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    dice, (witness, *gated) = random.Random(SEED), fleet.rovers[:3]
    keeps = ["persistence true", f"persistence_location {fleet.home}/", "autosave_interval 3"]
    sent: dict[int, list[Json]] = {id: [] for id in gated}
    with Base(fleet, *keeps * (SEED % 2)) as camp:

        def finals() -> dict[str, set[tuple[str, int]]]:
            found: dict[str, set[tuple[str, int]]] = {}
            for topic, it in list(camp.heard):
                if topic.endswith("/fate") and it["final"]:
                    found.setdefault(it["key"], set()).add((it["fate"], it.get("run")))
            return found

        def send_open() -> None:
            over = finals()
            for id in gated:
                lines = "".join(json.dumps(it) + "\n" for it in sent[id] if it["key"] not in over)
                args = [*camp.at, "-q", "1", "-l", "-t", f"quiet-mesh/station/{id}/input"]
                if lines:
                    subprocess.run(
                        ["mosquitto_pub", *args], input=lines.encode(), check=True, timeout=30
                    )

        for id in gated:
            camp.start_gateway(id)
        for run in range(RUNS):
            for id in gated:
                keys = [f"{id}-{run}-{it}" for it in range(dice.choice([1, 5, 30, 250]))]
                sent[id] += [{"add": dice.randrange(1, 10**5), "key": it} for it in keys]
            send_open()
            what, id = (
                dice.choice(["broker", "gateway", "pause", "kill", "cut"]),
                dice.choice(gated),
            )
            if what == "broker" and camp.broker:
                camp.broker.kill()
                camp.restart_broker()
            elif what == "gateway":
                camp.gateways[id].kill()
                camp.gateways[id].wait()
                camp.start_gateway(id, wait=False)
            elif what == "pause":
                camp.gateways[id].send_signal(signal.SIGSTOP)
            elif what == "kill":
                fleet.kill(id)
            else:
                fleet.cut([id])
            camp.play(run, run, dice.random())
            camp.gateways[id].send_signal(signal.SIGCONT)
            fleet.cut()
            if what == "kill":
                fleet.start(id)
        for last in range(RUNS, RUNS + 12):
            send_open()
            camp.play(last, last, 1.5)
        over = finals()
        wrong: list[object] = [
            (it["key"], over.get(it["key"]))
            for id in gated
            for it in sent[id]
            if [fate for fate, _ in over.get(it["key"], ())] != ["counted"]
        ]
        for run in range(0 if wrong else last + 1):
            inputs = [it for id in gated for it in sent[id] if min(over[it["key"]])[1] <= run]
            result = fleet.report(witness, run).get("result")
            if result and result["season_sum"] != sum(it["add"] for it in inputs):
                wrong.append(f"the sum of run {run}")
            wrong += [(id, run) for id in gated if not camp.retained(f"station/{id}/runs/{run}")]
        wrong += [it for it in ("result", "rows", "fence") if camp.retained(it)["run"] != last]
        return not wrong, f"seed {SEED}: {len(over)} inputs, {RUNS} faults; {wrong[:6]}"


case(play)
