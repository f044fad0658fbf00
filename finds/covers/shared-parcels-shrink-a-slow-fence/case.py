"""A fleet for `sinr` on `sx1262-sf5` has a rover at each end of its floor."""

import os
from pathlib import Path

from tapped import CONTROL, judged
from upgraded import NEW, Upgraded, brief, plan

RELEASE = os.environ.get("RELEASE", NEW)


def play(home: Path) -> tuple[bool, str]:
    rovers = [(-30 + 120 * it, 10) for it in range(14)]
    options = ["--channel", "sinr", "--radio", "lr2021" if CONTROL else "sx1262-sf5"]
    mesh = plan(RELEASE, home, [(0, 0), (1500, 0)], rovers, *options)
    fleet = Upgraded(RELEASE, home / "a", mesh, "--unfenced")
    fleet.up()
    reports = [fleet.through(it) for it in range(5)]
    is_right = any(it["status"] == "committed" and not it["excluded"] for it in reports)
    return is_right, "; ".join(map(brief, reports))


judged(play)
