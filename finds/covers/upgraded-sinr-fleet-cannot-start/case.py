"""Release 0.11.0 provisions and runs a fleet for `sinr` on `lr2021`, which is then upgraded."""

import os
from pathlib import Path

from tapped import CONTROL, judged
from upgraded import goes_on, plan

OLD = os.environ.get("OLD", "quiet-mesh-0.11.0")


def play(home: Path) -> tuple[bool, str]:
    options = ["--radio", "lr2021", "--channel", "collisions" if CONTROL else "sinr"]
    mesh = plan(OLD, home, [(0, 0), (700, 0)], [(50 + 100 * it, 20) for it in range(7)], *options)
    return goes_on(OLD, home, mesh)


judged(play)
