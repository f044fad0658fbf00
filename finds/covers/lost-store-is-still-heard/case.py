"""In twin fleets on rough ground, two relays restart. In one of them they have lost their stores."""

import os
import shutil
import time
from pathlib import Path

from rival import Tap
from tapped import CONTROL, judged, put_posts, scatter
from upgraded import NEW, Upgraded, plan

RELEASE = os.environ.get("RELEASE", NEW)
LOST = os.environ.get("LOST", "state/store.redb").split()


def twin(home: Path, mesh: Path, ground: Path, lost: list[str]) -> list[Tap]:
    fleet = Upgraded(RELEASE, home, mesh)
    fleet.scenario = ground
    fleet.up()
    fleet.through(4)
    time.sleep(1)
    relays = fleet.relays[3:5]
    fleet.stop(*relays)
    for id in relays:
        for name in lost:
            (fleet.folders[id] / name).unlink()
    fleet.start(*relays)
    fleet.through(7)
    fleet.down()
    return [fleet.tap(it) for it in range(8)]


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(RELEASE, home, [(0, 0), (700, 0)], [(50 + 100 * it, 20) for it in range(7)])
    put_posts(mesh, scatter(mesh, 30, 100) + [(35 * it, 30) for it in range(20)])
    ground = shutil.copytree(mesh, home / "ground")
    with open(ground / "scenario.toml", "a") as settings:
        settings.write("\n[impairments]\nshadowing = 0.02\n")
    a = twin(home / "a", mesh, ground, [])
    b = twin(home / "b", mesh, ground, [] if CONTROL else LOST)
    return a == b, f"rows of each run that only one tap has: {[len(x ^ y) for x, y in zip(a, b)]}"


judged(play)
