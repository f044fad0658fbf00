"""Each survey says in a common code that the receiver had no fix."""

import os
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged, rows
from upgraded import NEW, plan, said

RELEASE = os.environ.get("RELEASE", NEW)
# NMEA's void status, the mode of no fix in GSA and gpsd, and GGA's dead reckoning.
NOTES = [("GPS status", "V"), ("GPS mode", "1"), ("Quality", "6")]


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(RELEASE, home, [(0, 0), (500, 0)], [(100 * it, 20) for it in range(5)])
    unsaid = []
    for heading, cell in NOTES:
        cell = "no fix" if CONTROL else cell
        lines = [f"{it[0]},{it[1]},{it[2]},{cell}\n" for it in rows(mesh) if it[4]]
        (home / "built.csv").write_text(f"id,x_m,y_m,{heading}\n" + "".join(lines))
        try:
            text = said(RELEASE, "plan", mesh, "--built", home / "built.csv", "--runs", 0)
        except SetupError as error:
            text = str(error)
        if heading not in text:
            unsaid.append(f"{heading} = {cell}")
    return not unsaid, f"passed with no refusal and no warning: {unsaid}"


judged(play)
