"""Plays inputs under kills, pauses, cuts, thefts and restored stores, and checks what was told.

Usage: restores.py SEED [RUNS]. No log is lost, so every acknowledged input is owed.
"""

import random
import sys

from fleet import Fleet, Json, NoAnswer, SetupError, tool
from guards import GPS_RUN, case

SEED = int(sys.argv[1])
RUNS = int(sys.argv[2]) if sys.argv[2:] else 30
FIRST = GPS_RUN * (SEED % 2)
STOLEN = 6  # It is reported before run 13, and so retired from run 15.
Ack = tuple[int, int, Json]  # The rover, the amount and the answer.


def check(acks: list[Ack], reports: list[Json]) -> list[str]:
    wrong: list[str] = []
    decided: dict[int, Json] = {}
    for it in reports:
        if it.get("status") == "committed":
            first = decided.setdefault(it["run"], it)
            if (first["excluded"], first["result"]) != (it["excluded"], it["result"]):
                wrong.append(f"run {it['run']} has two results")
    last, last_total = -1, 0
    for run, it in sorted(decided.items()):
        due = [(id, add) for id, add, ack in acks if ack["first_run"] <= run]
        out = it["excluded"] + [STOLEN] * (run >= FIRST + 15)
        owed, result = sum(add for id, add in due if id not in out), it["result"]
        if result["sum"] != owed:
            wrong.append(f"run {run} has sum {result['sum']} for {owed}")
        if not last_total <= result["season_sum"] <= sum(add for _, add in due):
            wrong.append(f"run {run} has season_sum {result['season_sum']} after {last_total}")
        if (-1 if result["follows"] is None else result["follows"]) < last:
            wrong.append(f"run {run} follows {result['follows']}, and undoes {last}")
        last, last_total = run, result["season_sum"]
    return wrong


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    dice, rovers = random.Random(SEED), list(fleet.up().rovers)
    acks: list[Ack] = []
    reports: list[Json] = []
    backups: dict[int, list[str]] = {id: [] for id in rovers}
    story = []

    def strike(run: int) -> None:
        kind = dice.choice(["kill", "restore", "restore", "wipe", "cut", "pause", "none", "none"])
        ids = dice.sample(rovers, dice.choice([1, 2, len(rovers) // 2 + 1, len(rovers)]))
        story.append((fleet.now(), kind, ids))
        if kind == "cut":
            fleet.cut(ids + dice.sample(fleet.relays, dice.randrange(3)))
        elif kind == "pause":
            fleet.pause(ids[0])
        elif kind != "none":
            fleet.kill(*ids)
            for id in ids:
                if kind == "kill" and fleet.store(id).exists():
                    fleet.backup(id, str(run))
                    backups[id].append(str(run))
                elif kind == "wipe":
                    fleet.wipe(id)
                elif backups[id]:
                    fleet.restore(id, dice.choice(backups[id]))
            fleet.start(*ids)

    def ask(run: int, wait: int) -> None:
        reports.extend(fleet.call(id, "GET", f"/v1/runs/{run}?wait={wait}")[1] for id in rovers)

    for run in range(FIRST, FIRST + RUNS + 6):
        is_calm = run - FIRST in range(10, 18) or run >= FIRST + RUNS
        if run == FIRST + 13:
            tool("fleet", "stolen", fleet.roster, rovers[-1], "--via", fleet.folders[0])
            fleet.kill(rovers.pop())
        for id in rovers if run < FIRST + RUNS else []:
            body = {"add": dice.randrange(1, 999), "key": f"{run}"}
            try:
                status, answer = fleet.call(id, "POST", "/v1/inputs", body)
            except NoAnswer as error:
                raise SetupError(f"rover {id} gave no answer") from error
            if status == 200:
                acks.append((id, body["add"], answer))
        slots = dice.sample([slot for _, slot in fleet.blocks], 2)
        for slot in [] if is_calm else sorted(slots[: dice.randrange(3)]):
            fleet.play(run, slot)
            strike(run)
        fleet.play(run)
        if not is_calm:
            reports.extend(
                fleet.call(id, "GET", f"/v1/runs/{run}")[1] for id in set(rovers) - fleet.paused
            )
            strike(run)
        fleet.cut()
        for id in list(fleet.paused):
            fleet.resume(id)
        ask(run, 3)
    last = reports[-1]
    for past in range(FIRST, run):
        ask(past, 0)
    wrong = check(acks, reports)
    if last.get("result", {}).get("count") != len(rovers):
        wrong.append(f"the sixth calm run is {last}")
    for id, _add, ack in acks:
        fate = fleet.get(id, "/v1/fate", receipt=ack["receipt"]) if id in rovers else None
        if fate and fate["fate"] != "counted":
            wrong.append(f"rover {id} says {fate} of {ack}")
    runs = len({it["run"] for it in reports if it.get("status") == "committed"})
    seen = f"seed {SEED}: {len(acks)} inputs, {runs} committed runs"
    return not wrong, f"{seen}: {wrong[:3]} after {story}" if wrong else seen


case(play, first_run=FIRST, rovers=7)
