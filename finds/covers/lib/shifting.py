"""Usage: shifting.py SEED RUNS [OPTION OF PLAN...]. Exits 1 if two fleets' taps differ.

In both, relays are moved by 7 m and back, and are paused and restarted, at any slot. The second has
its rovers elsewhere, loses a store at each restart, and shuts out a rover.
UNLIKE can name fewer of those three: `rovers`, `stores` and `theft`.
"""

from __future__ import annotations

import collections
import os
import random
import sys
import time
from pathlib import Path

from rival import Tap
from tapped import CELLS, judged, put_posts, scatter
from upgraded import NEW, Upgraded, plan, said

SEED, RUNS, OPTIONS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
UNLIKE = os.environ.get("UNLIKE", "rovers theft stores")


def twin(home: Path, mesh: Path, is_busy: bool) -> tuple[list[str], list[Tap]]:
    fleet, rng, outcomes = Upgraded(NEW, home, mesh, "--unfenced"), random.Random(SEED), ""
    fleet.up()
    phases = fleet.phases()
    calls = [slot for slot, it in enumerate(phases) if it.startswith("roll")]
    for id in fleet.rovers[2:] if is_busy and "rovers" in UNLIKE else ():
        said(NEW, "steer", home / "air", "move", id, "--", 700 - 70 * id, -30)
    fleet.through(0)
    if is_busy and "theft" in UNLIKE:
        fleet.change("stolen", 6)
    fleet.through(2)
    for run in range(3, RUNS):
        starts = [it[1] for it in fleet.blocks]
        for slot in sorted({*rng.sample(calls, 3), *starts[:4], *rng.sample(starts, 2)}):
            fleet.play(run, slot)
            for id in sorted(fleet.paused):
                fleet.resume(id)
                time.sleep(0.3)
            for id in rng.sample(fleet.relays, 4):
                x, y = fleet.places[id]
                said(NEW, "steer", home / "air", "move", id, "--", x + rng.choice([0, 0, 7]), y)
            id, luck = rng.choice(fleet.relays), rng.random()
            if luck < 0.2:
                fleet.pause(id)
            elif luck < 0.5:
                fleet.stop(id)
                if is_busy and "stores" in UNLIKE:
                    fleet.wipe(id)
                fleet.start(id)
        outcomes += fleet.through(run)["status"][0]
    fleet.down()
    taps = [fleet.tap(it) for it in range(RUNS)]
    print(outcomes, "rows of cells:", [sum(phases[it[0]] in CELLS for it in tap) for tap in taps])
    return phases, taps


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(NEW, home, [(0, 0), (700, 0)], [(10 + 3 * it, 20) for it in range(7)], *OPTIONS)
    put_posts(mesh, scatter(mesh, 30, 100) + [(35 * it, 30) for it in range(20)])
    (phases, a), (_, b) = (twin(home / str(it), mesh, it) for it in (False, True))
    found = [dict(collections.Counter(phases[it[0]] for it in x ^ y)) for x, y in zip(a, b)]
    return a == b, f"{sys.argv[1:]}: {found}"


judged(play)
