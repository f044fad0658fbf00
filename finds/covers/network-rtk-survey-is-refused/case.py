"""A survey that is good to 2 cm names its kind of fix."""

import os
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged, rows
from upgraded import NEW, plan, said

RELEASE = os.environ.get("RELEASE", NEW)


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(RELEASE, home, [(0, 0), (500, 0)], [(100 * it, 20) for it in range(5)])
    cell = "RTK" if CONTROL else "Network RTK"
    lines = [f"{it[0]},{it[1]},{it[2]},{cell},0.02\n" for it in rows(mesh) if it[4]]
    (home / "built.csv").write_text("id,x_m,y_m,Fix type,Accuracy (m)\n" + "".join(lines))
    try:
        said(RELEASE, "plan", mesh, "--built", home / "built.csv", "--runs", 0)
    except SetupError as error:
        return False, str(error)
    return True, "the survey is taken"


judged(play)
