"""Usage: rates.py RELEASE PLANNER RUNS. Twin fleets on a plain fence have their camp at either end,
and two relays are cut off in each run, from the orders or the contests on. Exits 1 if a post by a
listener hears more frames of one twin, by over 4 standard errors."""

from __future__ import annotations

import random
import sys
from pathlib import Path

import numpy as np
from tapped import CELLS, judged, put_posts, rows
from upgraded import Upgraded, plan, said


def play(home: Path) -> tuple[bool, str]:
    release, runs = sys.argv[1], int(sys.argv[3])
    rovers = [(50 + 30 * it, 20) for it in range(20)]
    mesh = plan(sys.argv[2], home, [(0, 0), (900, 0)], rovers, "--rule", "plain")
    listeners = [it for it in rows(mesh) if it[4] == "listener"]
    posts = [(float(it[1]) + off, float(it[2])) for it in listeners for off in (0, 30, 60)]
    put_posts(mesh, posts)
    counts = np.zeros((2, runs, len(posts), len(CELLS)))
    for twin, camp in enumerate((50, 750)):
        fleet, draw = Upgraded(release, home / str(twin), mesh, "--unfenced"), random.Random(1)
        fleet.up()
        for id in fleet.rovers:
            said(release, "steer", fleet.home / "air", "move", id, camp + 5 * id, 10)
        for run in range(runs):
            fleet.play(run, fleet.slot_of(draw.choice(["orders", "entries"])))
            fleet.cut(*([it] for it in draw.sample(fleet.relays, 2)))
            fleet.through(run)
            fleet.cut()
            phases = fleet.phases()
            for slot, post, _ in fleet.tap(run):
                if phases[slot] in CELLS:
                    counts[twin, run, post, CELLS.index(phases[slot])] += 1
        fleet.down()
    gaps = counts[0] - counts[1]
    worst = np.abs(gaps.mean(0) / (gaps.std(0, ddof=1) / runs**0.5 + 1e-9)).max()
    return worst < 4, f"{sys.argv[1:]}: {counts.sum():.0f} frames, at most {worst:.1f} errors apart"


if __name__ == "__main__":
    judged(play)
