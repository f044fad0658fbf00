"""Usage: late.py SEED. With no fence an epoch spreads late, while rovers are killed, cut off and
given it by hand in mid-run. The checker holds all reports against each other and the inputs."""

import random
import sys
import time
from contextlib import suppress

from fleet import Json, NoAnswer
from upkeep import Crew, case

rng = random.Random(int(sys.argv[1]))
KIND = ["theft", "shorter", "both", "plain"][int(sys.argv[1]) % 4]
THIEF = 6 if KIND in ("theft", "both") else None
acks: list[tuple[int, int, int]] = []


def load(f: Crew) -> None:
    for id in range(6):
        with suppress(NoAnswer):
            amount = rng.randint(1, 99)
            status, answer = f.call(id, "POST", "/v1/inputs", {"add": amount})
            if status == 200:
                acks.append((id, amount, answer["first_run"]))


def check(f: Crew) -> list[str]:
    decided: dict[int, Json] = {}
    wrong, last = [], f.now()[0]
    for id in f.rovers:
        for run in range(last + 1):
            it = f.ask(id, f"/v1/runs/{run}")
            if it.get("status") == "committed":
                told = (it["excluded"], it["result"])
                if decided.setdefault(run, told) != told:
                    wrong.append(f"run {run} has two results")
    before = None
    for run, (excluded, result) in sorted(decided.items()):
        due = sum(it[1] for it in acks if it[2] <= run and it[0] not in excluded)
        if due != result["sum"] or before is not None and result["follows"] != before:
            wrong.append(f"run {run} after {before}: {result}, due {due}")
        before = run
    if last not in decided or decided[last][1]["count"] != 7 - bool(THIEF):
        wrong.append("the last run is not whole")
    return wrong


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown, faults = False, []
    f.step(1)
    keys = {"period_s": 300} if KIND in ("shorter", "both") else {}
    more = ["--retire", THIEF] if THIEF else []
    epoch = f.announce(f.edited(f.roster, "next", **keys), f.roster, 8, *more)
    f.cut([0])
    f.step(rng.randint(7, 10))
    for turn in range(12):
        f.cut()
        load(f)
        run = f.now()[0] + 1
        if turn < 3:
            slots = f.air()["timing"]["slots_per_run"]
            f.play(run, int(slots * rng.random()))
            fault = rng.choice(["kill", "kill", "cut", "rekey", "none"])
            ids = rng.sample(f.rovers, rng.randint(1, 5))
            faults.append((run, fault, ids))
            if fault == "kill":
                f.kill(*ids)
                f.start(*ids, wait=False)
                time.sleep(0.7)
            elif fault == "cut":
                f.cut(ids)
            elif fault == "rekey":
                for id in ids:
                    f.attempt("rekey", f.folders[id], "--catch-up", "--from", epoch)
        f.play(max(run, f.now()[0]))
        time.sleep(0.3)
    wrong, skipped = check(f), [f.ask(id, "/v1/status").get("skipped") for id in f.rovers]
    return not wrong, f"{KIND} {wrong} {faults} {f.told(range(f.now()[0] + 1))} {skipped}"


case(play, rovers=7, generate=["--fence", "none", "--length", 150])
