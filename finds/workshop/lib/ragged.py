"""Upgrades a fleet that was stopped raggedly, in mid-run and beside a change: RELEASE SEED.

Each input is another power of two, so a sum shows which ones it has.
"""

from __future__ import annotations

import random
import sys
from pathlib import Path

from depot import release, tick, upgrade
from fleet import Json
from upkeep import Crew, case

VERSION, SEED = sys.argv[1], int(sys.argv[2])
dice = random.Random(SEED)


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown = False
    sent: list[tuple[int, int, Json]] = []
    results: dict[int, Json] = {}
    wrong: list[str] = []

    def offer(count: int) -> None:
        for id in dice.choices([it for it in f.rovers[:-1] if it in f.procs], k=count):
            bit = 1 << len(sent)
            key = {"key": f"k{bit}"} if dice.random() < 0.7 else {}
            sent.append((id, bit, f.submit(id, add=bit, **key)))

    def note() -> None:
        for id in set(f.rovers) & set(f.procs):
            for run in range(f.now()[0] + 1):
                it = f.ask(id, f"/v1/runs/{run}")
                if it.get("status") == "committed":
                    told = (it["result"], it["excluded"])
                    if results.setdefault(run, told) != told:
                        wrong.append(f"run {run} is {results[run]}, and {told} at {id}")

    for _run in range(2):
        offer(2)
        tick(f)
    steps = [dice.choice(["none", "season", "season", "retire"]), dice.choice(["wipe", "none"])]
    if steps[0] != "none":
        more = ["--new-season"] if steps[0] == "season" else ["--retire", f.rovers[-1]]
        way = ["--after", f.roster, "--first-run", 6, "--over-the-air"]
        f.do("provision", f.scenario, "--out", out := Path(f.home, "next"), *way, *more)
        f.do("rekey", f.folders[0], "--from", out / "announcement")
    for _run in range(dice.randint(1, 5)):
        offer(3)
        tick(f)
    offer(4)
    note()
    f.stop(*dice.sample(f.rovers[2:], dice.randint(0, 4)))
    if steps[1] == "wipe":
        f.kill(1)
        f.wipe(1)
        f.start(1)
    tick(f, dice.randint(0, 1))
    offer(3)
    share = dice.choice([dice.random(), dice.uniform(0.8, 1), 0.999])
    f.play(stop := f.now()[0] + 1, int(share * f.get(0, "/v1/status")["slots_per_run"]))
    offer(2)
    if dice.random() < 0.5:
        f.stop(*dice.sample([it for it in f.rovers if it in f.procs], 4))
        f.play(stop)
    note()
    upgrade(f)
    f.start_channel()
    f.start(*f.stations, wait=False)
    for id in f.rovers[:-1]:
        f.until(lambda id=id: f.get(id, "/v1/status")["clock"], f"{id} has no clock")
    offer(4)
    f.step(last := max(stop, 6) + 7)
    note()
    runs, counted, before = sorted(results), 0, 0
    for earlier, run in zip([None, *runs], runs, strict=False):
        result = results[run][0]
        if earlier is not None and (result["follows"] or 0) < earlier:
            wrong.append(f"run {run} undoes {earlier}")
        if before & ~result["season_sum"]:
            if steps[0] != "season" or counted:
                wrong.append(f"run {run} lacks {before & ~result['season_sum']}")
            counted = before
        before = result["season_sum"]
    if counted + before != (1 << len(sent)) - 1:
        wrong.append(f"the seasons have {counted:b} and {before:b}")
    for id, bit, ack in sent:
        fate = f.get(id, "/v1/fate", receipt=ack["receipt"])
        run = results.get(fate.get("run"))
        if fate["fate"] != "counted" or run and not run[0]["sum"] & bit:
            wrong.append(f"{bit} at {id} is {fate}")
    seen = f"{VERSION} seed {SEED}: {steps}, stopped at {stop + share:.2f}, {len(sent)} inputs"
    return not wrong, f"{seen}, {len(runs)} of {last + 1} runs {wrong[:3]}"


with release(VERSION):
    is_fenced = SEED % 2 and int(VERSION.split(".")[1]) >= 9
    case(play, generate=[] if is_fenced else ["--fence", "none"])
