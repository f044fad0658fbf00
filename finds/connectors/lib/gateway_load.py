"""Usage: gateway_load.py SEED RUNS, with the PYTHONPATH of a case's `cmd`.

Sends additions, corrections, readings and orders to two gateways, and follows their rovers' events,
while stations, gateways and the broker are killed and paused, disks fill, stores are wiped or put
back, rovers are cut off and the fleet changes epoch. No log is lost, so each request must end well.
"""

import json
import random
import signal
import sys
import threading
import time
from collections.abc import Callable

from camp import Camp
from fleet import Fleet, Json, SetupError, case, tool
from wires import events

SEED, RUNS = int(sys.argv[1]), int(sys.argv[2])
FAULTS = ["kill", "wipe", "restore", "full", "pause", "cut", "gateway", "broker", "epoch"]


class Load:
    def __init__(self, camp: Camp) -> None:
        self.camp, self.fleet, self.dice = camp, camp.fleet, random.Random(SEED)
        self.witness, *self.gated = self.fleet.rovers[:3]
        self.sent: list[tuple[int, str, Json]] = []
        self.story: list[str] = []
        self.cures: dict[object, tuple[int, Callable[[], object]]] = {}
        self.told: dict[int, list[tuple[str, Json]]] = {id: [] for id in self.gated}

    def follow(self, id: int) -> None:
        cursor = "0"
        while True:
            for name, place, data in events(self.fleet.folders[id], cursor, 0.5):
                self.told[id].append((name, data))
                cursor = place
            time.sleep(random.random())

    def send(self) -> None:
        for id in self.gated:
            amount = self.dice.randrange(2, 10**6)
            bodies: list[Json] = self.dice.choice(
                [
                    [],
                    [{"add": amount}],
                    [{"add": amount}, {"add": -1}],
                    [{"field": "priority", "set": amount % 100}],
                    [{"text": f"order {len(self.sent)}", "to": self.witness}],
                    [{"text": f"order {len(self.sent)}"}],
                ]
            )
            for body in bodies:
                kind = "order" if "text" in body else "input"
                body["key"] = f"key-{len(self.sent)}"
                self.sent.append((id, kind, body))
                self.camp.publish(f"quiet-mesh/station/{id}/{kind}", body)

    def strike(self, what: str, id: int) -> Callable[[], object]:
        """Returns the fault's cure."""
        fleet, camp = self.fleet, self.camp
        if what in ("kill", "wipe", "restore"):
            fleet.kill(id)
            if what == "wipe":
                fleet.wipe(id)
            elif what == "restore" and (fleet.home / f"backup-{id}-old").exists():
                fleet.restore(id, "old")
            else:
                fleet.backup(id, "old")
            return lambda: fleet.start(id)
        if what == "full":
            fleet.limit_disk(id, 0)
            return lambda: fleet.limit_disk(id, None)
        if what == "pause":
            fleet.pause(id)
            return lambda: fleet.resume(id)
        if what == "cut":
            fleet.cut([id])
            return fleet.cut
        if what == "gateway":
            camp.gateways[id].kill()
            camp.gateways[id].wait()
            return lambda: camp.start_gateway(id, wait=False)
        if what == "broker" and camp.broker:
            camp.broker.send_signal(signal.SIGSTOP)
            time.sleep(1)
            camp.broker.send_signal(signal.SIGCONT)
        if what == "epoch":
            via = fleet.folders[self.witness]
            try:
                tool("fleet", "replace", fleet.roster, fleet.rovers[-1], "--via", via)
            except SetupError:
                self.story.append("refused")
        return lambda: None

    def check(self, last: int) -> list[str]:
        fleet, camp, wrong = self.fleet, self.camp, []
        inbox = json.loads(tool("inbox", fleet.folders[self.witness], "--json"))
        for id in self.gated:
            bodies = [body for at, _, body in self.sent if at == id]
            for body in bodies:
                ends = ("delivered", "unknown") if "text" in body else ("counted",)
                if camp.fate(body["key"]) not in ends or len(camp.finals(body["key"])) != 1:
                    wrong.append(f"{id}: {body} is {camp.fates(body['key'])[-2:]}")
            readings = [0] + [it["set"] for it in bodies if "set" in it]
            due = {"priority": readings[-1], "tally": sum(it.get("add", 0) for it in bodies)}
            if (counted := fleet.report(id, last).get("counted")) != due:
                wrong.append(f"{id}: {counted} is counted, and {due} is due")
            texts = [it["text"] for it in bodies if camp.fate(it["key"]) == "delivered"]
            if (listed := [it["text"] for it in inbox if it["text"] in texts]) != texts:
                wrong.append(f"{id}: {texts} are in the inbox as {listed}")
            told = {it["run"]: it for name, it in self.told[id] if name == "run"}
            kept = {it["run"]: it for topic, it in camp.heard if f"/{id}/runs/" in topic}
            for run in range(last + 1):
                own, truth = [result(fleet.report(it, run)) for it in (id, self.witness)]
                for way, reports in (("events", told), ("the broker", kept)):
                    if result(reports.get(run, {})) not in (own, truth):
                        wrong.append(f"{id}: run {run} is {reports.get(run)} by {way}")
            ordered = {it["text"] for name, it in self.told[id] if name == "order"}
            own_inbox = json.loads(tool("inbox", fleet.folders[id], "--json"))
            wrong += [f"{id}: no event of {it}" for it in own_inbox if it["text"] not in ordered]
        if [camp.retained(it)["run"] for it in ("result", "rows", "fence")] != [last] * 3:
            wrong.append("an old run is retained")
        return wrong


def result(report: Json) -> Json:
    return report.get("learned", report).get("result")


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    with Camp(fleet) as camp:
        load = Load(camp)
        dice, cures = load.dice, load.cures
        for id in load.gated:
            camp.start_gateway(id)
            threading.Thread(target=load.follow, args=[id], daemon=True).start()
        camp.play(0, 0)
        for run in range(1, RUNS):
            for slot in (dice.choice([dice.randrange(fleet.slots), fleet.slots - 1]), fleet.slots):
                load.send()
                time.sleep(dice.choice([0, 0.01, 0.05, 0.1, 0.3]))
                what, id = dice.choice(FAULTS), dice.choice(load.gated)
                target = {"gateway": (what, id), "cut": what}.get(what, id)
                if target not in cures and dice.random() < 0.7:
                    load.story.append(f"{run}:{what} {id}")
                    cures[target] = (run + dice.choice([0, 0, 1, 2]), load.strike(what, id))
                fleet.play(run, slot)
                for it in [it for it in cures if cures[it][0] <= run or run == RUNS - 1]:
                    cures.pop(it)[1]()
        camp.play(RUNS, last := RUNS + 14)
        time.sleep(3)
        wrong = load.check(last)
        counts = f"seed {SEED}: {len(load.sent)} requests, {len(load.story)} faults"
        return not wrong, f"{counts}; {wrong[:5]} {load.story if wrong else ''}"


case(play, algorithms=("census", "orders"))
