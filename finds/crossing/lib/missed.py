"""Usage: missed.py RUNS. Three rovers miss so many runs. One returns with a full disk, one restarts
for every run, and one comes for a run in three. Exits 1 if any lacks a result or has another."""

from __future__ import annotations

import sys
from pathlib import Path

from tapped import judged
from upgraded import NEW, Upgraded, plan


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(NEW, home, [(0, 0), (500, 0)], [(50 + 40 * it, 20) for it in range(10)])
    fleet, missed = Upgraded(NEW, home / "a", mesh), int(sys.argv[1])
    fleet.up()
    fleet.through(1)
    fleet.cut([1], [2], [3])
    for run in range(10, missed + 1, 10):
        fleet.submit(0, add=run)
        fleet.through(run)
    fleet.limit_disk(1, 0)
    for nth in range(1, 241):
        fleet.cut(*[[3]] * (nth % 3 > 0))
        fleet.stop(2)
        fleet.start(2)
        fleet.through(missed + nth)
        if nth == 40:
            fleet.limit_disk(1, None)
    lacks = dict.fromkeys((1, 2, 3), 0)
    for run in range(2, missed):
        result = fleet.report(0, run)["result"]
        for id in lacks:
            report = fleet.report(id, run)
            lacks[id] += (report.get("learned") or report).get("result") != result
    return not any(lacks.values()), f"results that each lacks: {lacks}"


if __name__ == "__main__":
    judged(play)
