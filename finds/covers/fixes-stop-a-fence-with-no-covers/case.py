"""The relays of a fence for `sinr` each stand 8 m from their planned places."""

import math
import os
from pathlib import Path

from tapped import CONTROL, judged
from upgraded import NEW, Upgraded, brief, plan, said

RELEASE = os.environ.get("RELEASE", NEW)


def play(home: Path) -> tuple[bool, str]:
    rovers = [(50 + 100 * it, 20) for it in range(7)]
    mesh = plan(RELEASE, home, [(0, 0), (700, 0)], rovers, "--channel", "sinr")
    fleet = Upgraded(RELEASE, home / "a", mesh, "--unfenced")
    fleet.up()
    off_m = 4 if CONTROL else 8
    for id in fleet.relays:
        x, y = fleet.places[id]
        place = x + off_m * math.cos(id), y + off_m * math.sin(id)
        said(RELEASE, "steer", fleet.home / "air", "move", id, "--", *place)
    reports = [fleet.through(it) for it in range(6)]
    is_right = any(it["status"] == "committed" and not it["excluded"] for it in reports[1:])
    return is_right, "; ".join(map(brief, reports))


judged(play)
