"""Loses stores round a change of epoch, and checks the chain of commits. SEED picks the play.

Some rovers get the epoch late. Before each run some are cut off or lose their stores, but one that
has the last commit always keeps its store.
"""

import os
import random
import time
from functools import partial
from itertools import pairwise

from fleet import Fleet, Json, tool
from resends import case

FIRST = 4


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    rng = random.Random(int(os.environ.get("SEED", "0")))
    out = fleet.home / "next"
    tool("provision", fleet.scenario, "--out", out, "--after", fleet.roster, "--first-run", FIRST)
    late = rng.sample(fleet.rovers, rng.choice([0, 0, 2, 4, 5]))
    late += fleet.relays if len(late) > 3 else []
    commits: dict[int, Json] = {}
    holders, story = fleet.rovers, [f"{len(late)} late:"]
    for run in range(FIRST + 5):
        for id in fleet.stations:
            if run == (FIRST + 1 if id in late else 1):
                tool("rekey", fleet.folders[id], "--from", out / f"station-{id}")
        fleet.cut()
        if FIRST - 1 <= run <= FIRST + 2:
            keeper = rng.choice(holders)
            if rng.random() < (0.7 if run >= FIRST else 0.2):
                lost = [it for it in holders if it != keeper and rng.random() < 0.8]
                fleet.kill(*lost)
                for id in lost:
                    fleet.wipe(id)
                # The channel refuses those whose epoch it does not play.
                fleet.start(*lost, wait=False)
                for id in lost:
                    fleet.until(partial(fleet.get, id, "/v1/status"), "a rover did not start")
                time.sleep(0.5)
                story.append(f"{len(lost)} lost")
            fleet.cut(list({keeper, *rng.sample(fleet.rovers, rng.randrange(2))}))
        fleet.call(rng.choice(fleet.rovers), "POST", "/v1/inputs", {"add": 1 << run})
        fleet.play(run)
        reports = [fleet.get(id, f"/v1/runs/{run}", wait=1) for id in fleet.rovers]
        if told := [it for it in reports if it["status"] == "committed"]:
            if any(it["result"] != told[0]["result"] for it in told):
                return False, f"run {run} has two results"
            commits[run], holders = told[0]["result"], [it["station"] for it in told]
            story.append(f"run {run}")
    for (run, earlier), (_run, later) in pairwise(commits.items()):
        if later["follows"] < run or earlier["season_sum"] & ~later["season_sum"]:
            return False, f"run {run} is undone: {story} {commits}"
    return True, ", ".join(story)


case(play)
