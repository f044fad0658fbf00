"""Usage: shards.py SEED CLOCK SHARDS SECONDS. Kills and stops shards while the clock runs.

Exits 1 if a post on the floor hears a frame of an open cell.
"""

from __future__ import annotations

import collections
import random
import signal
import sys
import time
from pathlib import Path

from rival import planned
from sharded import Sharded
from tapped import CELLS, judged, put_posts


def play(home: Path) -> tuple[bool, str]:
    rng, count = random.Random(sys.argv[1]), int(sys.argv[3])
    rovers = [(100 * it, 20) for it in range(16)]
    mesh = planned(home, [(0, 0), (1500, 0)], rovers, "--period", 3)
    put_posts(mesh, [(100 * it, 40) for it in range(16)])
    fleet = Sharded(home / "played", mesh, count, sys.argv[2])
    fleet.up()
    phases, end, bared = fleet.phases(), time.monotonic() + int(sys.argv[4]), 0
    fleet.steer({"hold-at": {"At": {"run": 999, "slot": 0}}})
    while time.monotonic() < end:
        time.sleep(rng.uniform(0.3, 2))
        shard, kind = rng.randrange(count), rng.choice(["kill", "stop"])
        lasts = rng.choice([0, 0.12, 0.3, 1.2])
        print(fleet.now(), kind, shard, lasts, end="; ")
        if kind == "kill":
            fleet.kill_shard(shard)
            time.sleep(lasts)
            fleet.start_shard(shard)
        else:
            fleet.shards[shard].send_signal(signal.SIGSTOP)
            time.sleep(lasts)
            fleet.shards[shard].send_signal(signal.SIGCONT)
    runs = fleet.now()[0]
    fleet.down()
    for run in range(runs):
        rows = sorted(it for it in fleet.tap(run) if phases[it[0]] in CELLS)
        if rows:
            bared += 1
            posts = dict(collections.Counter(it[1] for it in rows))
            print(f"\nrun {run}, slots {rows[0][0]} to {rows[-1][0]}: {posts}")
    return not bared, f"posts heard the cells in {bared} of {runs} runs"


judged(play)
