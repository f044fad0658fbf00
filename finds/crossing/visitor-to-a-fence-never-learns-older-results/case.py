"""On a fence a rover misses 40 runs, and is then in reach for one run in three, 25 times."""

import os
from pathlib import Path

from tapped import CONTROL, judged
from upgraded import NEW, Upgraded, plan, said

RELEASE = os.environ.get("RELEASE", NEW)
BACK, VISITS = 42, 25


def lacked(fleet: Upgraded) -> list[int]:
    reports = (fleet.report(3, run) for run in range(BACK))
    return [it["run"] for it in reports if it["status"] != "committed" and not it.get("learned")]


def play(home: Path) -> tuple[bool, str]:
    rovers = [(50 + 40 * it, 20) for it in range(7)]
    mesh = plan(RELEASE, home, [(0, 0), (500, 0)], rovers, "--algorithms", "census,orders")
    fleet, step, commits = Upgraded(RELEASE, home / "a", mesh), 1 if CONTROL else 3, 0
    fleet.up()
    fleet.through(1)
    fleet.cut([3])
    said(RELEASE, "order", fleet.folders[0], "Return to camp")
    for run in range(BACK, BACK + step * VISITS, step):
        fleet.through(run - 1)
        fleet.cut()
        fleet.through(run)
        fleet.cut([3])
        commits += fleet.report(3, run)["status"] == "committed"
        print(len(lacked(fleet)), end=" ", flush=True)
    has_order = "Return to camp" in said(RELEASE, "inbox", fleet.folders[3])
    left = lacked(fleet)
    print(left)
    return not left, f"after {commits} commits it lacks {len(left)} results; order: {has_order}"


judged(play)
