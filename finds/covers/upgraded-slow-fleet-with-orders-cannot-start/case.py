"""Release 0.11.0 runs orders behind the default fence on `sx1262-sf5`, and is then upgraded."""

import os
from pathlib import Path

from tapped import CONTROL, judged
from upgraded import goes_on, plan

OLD = os.environ.get("OLD", "quiet-mesh-0.11.0")


def play(home: Path) -> tuple[bool, str]:
    options = ["--radio", "sx1262-sf5", "--algorithms", "census" if CONTROL else "census,orders"]
    mesh = plan(OLD, home, [(0, 0), (1500, 0)], [(100 * it, 20) for it in range(1, 15)], *options)
    return goes_on(OLD, home, mesh)


judged(play)
