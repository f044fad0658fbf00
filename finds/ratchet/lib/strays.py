"""Usage: strays.py SEED virtual|real PERIOD... Epochs, take-backs and spares, while stations are
killed, paused, cut off and restored. The checker holds all reports against the inputs."""

import csv
import random
import re
import shutil
import sys
from contextlib import suppress
from pathlib import Path

from calendars import keys_at, switch_on
from fleet import Fleet, Json, NoAnswer, case, tool

rng = random.Random(int(sys.argv[1]))
PERIODS = list(map(int, sys.argv[3:]))
acks: list[tuple[int, int, int]] = []


def run(fleet: Fleet, runs: int) -> None:
    for _ in range(runs):
        for id in sorted(set(fleet.rovers) & set(fleet.procs) - fleet.paused - {fleet.rovers[5]}):
            amount = rng.randint(1, 99)
            with suppress(NoAnswer):
                status, answer = fleet.call(id, "POST", "/v1/inputs", {"add": amount})
                if status == 200:
                    acks.append((id, amount, answer["first_run"]))
        fleet.play(fleet.now()[0] + 1)


def change(fleet: Fleet, name: str, lead: int, *more: object) -> Path:
    toml, out = fleet.scenario / "scenario.toml", fleet.home / name
    period = f"period_s = {rng.choice(PERIODS)}"
    toml.write_text(re.sub(r"period_s = \d+", period, toml.read_text()))
    via, first_run = fleet.folders[fleet.rovers[0]], fleet.now()[0] + lead
    print(name, period, first_run, *more, flush=True)
    epoch = ["--after", fleet.roster, "--first-run", first_run, "--via", via, "--share-air"]
    tool("provision", fleet.scenario, "--out", out, "--over-the-air", *epoch, *more)
    tool("rekey", via, "--from", out)
    return out


def check(fleet: Fleet) -> tuple[bool, str]:
    decided: dict[int, Json] = {}
    wrong = []
    for id in fleet.rovers:
        for number in range(fleet.now()[0] + 1):
            it = fleet.call(id, "GET", f"/v1/runs/{number}")[1]
            if it.get("status") == "committed":
                told = (it["excluded"], it["result"])
                if decided.setdefault(number, told) != told:
                    wrong.append(f"run {number} has two results")
    rows = csv.DictReader(tool("result", *fleet.folders.values(), "--all", "--csv").splitlines())
    exported = {int(it["run"]): it["sum"] for it in rows}
    for number, (excluded, result) in decided.items():
        due = sum(it[1] for it in acks if it[2] <= number and it[0] not in excluded)
        if due != result["sum"] or exported.get(number) != str(due):
            wrong.append(f"run {number}: {result['sum']}, {exported.get(number)}, due {due}")
    return not wrong, f"{len(decided)} commits, {len(acks)} inputs {wrong[:3]}"


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    run(fleet, 3)
    for step in range(3 if fleet.clock == "real" else 6):
        id, spare = rng.choice(fleet.rovers[1:5]), fleet.rovers[5]
        fault = rng.choice(["cut", "cut", "kill", "pause", "restore"])
        kind = rng.choice(["plain", "take-back", "forward", "spare"])
        print("==", fault, id, kind, flush=True)
        if fault == "cut":
            fleet.cut([id])
        elif fault == "pause":
            fleet.pause(id)
        else:
            fleet.kill(id)
        if fault == "restore":
            fleet.backup(id, "old")
            switch_on(fleet, id)
        more = ["--replace", spare] if kind == "spare" else []
        out = change(fleet, f"a{step}", 50 if kind == "forward" else 5, *more)
        if kind in ("take-back", "forward"):
            run(fleet, rng.randint(2, 7))
            if kind == "forward":
                fleet.roster = out
            else:
                shutil.rmtree(out)
            out = change(fleet, f"b{step}", 6)
        fleet.roster = out
        run(fleet, rng.randint(7, 9))
        if kind == "spare":
            fleet.stop(spare)
            fleet.folders[spare] = (out / f"station-{spare}").rename(fleet.home / f"spare-{step}")
            switch_on(fleet, spare)
        fleet.cut()
        if fault == "pause":
            fleet.resume(id)
        if fault == "restore":
            fleet.kill(id)
            fleet.restore(id, "old")
        if id not in fleet.procs:
            switch_on(fleet, id)
        for _try in range(8):
            run(fleet, 1)
            if fleet.report(fleet.rovers[0], fleet.now()[0]).get("excluded") == []:
                break
        else:
            for it in fleet.rovers:
                print(it, keys_at(fleet, it), fleet.get(it, "/v1/status")["alarms"])
            return False, f"run {fleet.now()[0]} is not whole. {check(fleet)[1]}"
    return check(fleet)


case(play, rovers=7, clock=sys.argv[2], period_s=PERIODS[0])
