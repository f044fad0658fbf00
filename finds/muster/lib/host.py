"""Usage: host.py SEED ROVERS RUNS RECORD. Uneven load and many faults at once, for a large fence.

Each addition has one bit of its rover's tally to itself. The last three runs are calm.
"""

from __future__ import annotations

import json
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import Json, NoAnswer
from roll import check
from upkeep import Crew, case

SEED, ROVERS, RUNS = map(int, sys.argv[1:4])
KINDS = ["kill", "kill", "stop", "pause", "pause", "cut", "wipe", "restore", "log"]
rng = random.Random(SEED)


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown = False
    record, acks, calm = [], [], threading.Event()
    bits = {id: list(range(28)) for id in f.rovers}
    down: dict[int, str] = {}

    def note(what: str, **more: object) -> Json:
        record.append(it := {"what": what, "t": time.monotonic(), **more})
        return it

    def call(what: str, id: int, path: str, body: Json = None, **more: object) -> Json:
        began = time.monotonic()
        try:
            code, told = f.call(id, "POST" if body else "GET", path, body, 4)
        except NoAnswer as error:
            code, told = (0 if error.sent else -1), {}
        return note(what, id=id, code=code, told=told, began=began, **more)

    def busy() -> int:
        return f.rovers[1 + int((len(f.rovers) - 1) * rng.random() ** 3)]

    def fate(ack: Json) -> None:
        it = call("fate", ack["id"], "/v1/fate?receipt=" + ack["receipt"], bit=ack["bit"])
        ack["receipt"] = it["told"].get("receipt", ack["receipt"])

    def client() -> None:
        while not calm.wait(rng.expovariate(10)):
            try:
                bit = bits[id := busy()].pop()
            except IndexError:
                continue
            body = {"add": 1 << bit} | ({"key": f"k{bit}"} if bit % 2 else {})
            it = call("input", id, "/v1/inputs", body, bit=bit)
            if it["code"] == 200:
                acks.append({"id": id, "bit": bit} | it["told"])
                fate(rng.choice(acks))

    def cut() -> None:
        f.cut(*([id] for id, kind in down.items() if kind == "cut"))

    def heal(id: int) -> None:
        kind = down.pop(id)
        if kind == "pause":
            f.resume(id)
        elif kind == "cut":
            cut()
        else:
            f.start(id, wait=False)

    def strike(id: int, kind: str, run: int) -> None:
        down[id] = kind
        if kind == "pause":
            f.pause(id)
        elif kind == "cut":
            cut()
        else:
            (f.stop if kind == "stop" else f.kill)(id)
            if kind in ("wipe", "log"):
                f.wipe(id)
            if kind == "log":
                (f.folders[id] / "identity/own-entry").unlink(missing_ok=True)
            if kind == "restore" and Path(f"{f.folders[id]}.store").exists():
                shutil.copy(f"{f.folders[id]}.store", f.store(id))
        note("fault", id=id, kind=kind, run=run)

    starts, slot = [], 0
    for phase in f.air()["timing"]["timetable"]["phases"]:
        for _block in range(phase["blocks"]):
            starts.append(slot := slot + phase["block_slots"])
    clients = [threading.Thread(target=client, daemon=True) for _ in range(6)]
    for it in clients:
        it.start()
    try:
        for run in range(RUNS):
            struck, is_rough = set(down), 0 < run < RUNS - 3
            if run == 1:
                for id in f.rovers[:200]:
                    shutil.copy(f.store(id), f"{f.folders[id]}.store")
                spare = f.change("replace", "id:2")
            if run > 1 and run == spare["first_run"]:
                f.join(Path(spare["out"]) / "station-2")
                note("fault", id=2, kind="spare", run=run)
            for slot in sorted(rng.sample(starts[:-1], 6)):
                f.play(run, slot)
                for id in [it for it in down if not is_rough or rng.random() < 0.4]:
                    heal(id)
                for _fault in range((1 + ROVERS // 150) * is_rough):
                    if (id := busy()) not in down and id != 2:
                        strike(id, rng.choice(KINDS), run)
                if is_rough and rng.random() < 0.3 and (id := rng.choice(f.relays)) not in down:
                    strike(id, "kill", run)
                struck |= set(down)
            if run == RUNS - 3:
                calm.set()
                f.attached(f.stations)
            f.play(run)
            note("run", run=run, struck=sorted(struck | {2}), rovers=f.rovers)
            with ThreadPoolExecutor(8) as pool:
                for id in set(f.rovers) - f.paused:
                    pool.submit(call, "report", id, f"/v1/runs/{run}?wait=2")
            print(time.strftime("%T"), "run", run, flush=True)
        for ack in acks:
            fate(ack)
        for id in f.rovers:
            for run in range(RUNS):
                call("report", id, f"/v1/runs/{run}")
    finally:
        calm.set()
        Path(sys.argv[4]).write_text("".join(json.dumps(it) + "\n" for it in list(record)))
    breaches, counts = check(record)
    return not breaches, "\n  ".join([str(dict(counts)), *breaches[:25]])


case(play, rovers=ROVERS, generate=["--seed", SEED])
