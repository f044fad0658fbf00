"""The rovers and the ground say that they are in feet. A keep-out has the bare headings x,y."""

import csv
import os
import subprocess
from pathlib import Path

from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    os.chdir(fleet.home)
    Path("rovers.csv").write_text(
        "id,x_ft,y_ft\n" + "".join(f"{id},{250 * id},0\n" for id in range(10))
    )
    Path("ground.csv").write_text("line,x_ft,y_ft,width_ft\n0,0,0,300\n0,2400,0,300\n")
    corners = "600,200\n4000,200\n4000,3000\n600,3000\n"
    Path("cliff.csv").write_text(("x_ft,y_ft\n" if control else "x,y\n") + corners)
    line = "quiet-mesh plan rovers.csv --range 250 --ground ground.csv --keep-out cliff.csv"
    done = subprocess.run(
        f"{line} --runs 0 --out planned".split(), capture_output=True, text=True, check=False
    )
    if "cliff.csv" in done.stderr:
        return True, done.stderr.strip()
    if done.returncode:
        raise SetupError(done.stderr)
    rows = csv.DictReader(Path("planned/keep-out.csv").read_text().splitlines())
    west = min(float(it["x_m"]) for it in rows)
    return west < 200, f"600 ft became {west:.0f} m, with no warning"


case(play, rovers=4)
