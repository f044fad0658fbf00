"""A survey in feet is planned. The crew then adds a cliff on the same grid to the planned folder, as
GeoJSON whose properties say `"units": "ft"`. CONTROL=1 gives it with the survey's own files."""

import csv
import json
import os
import subprocess
from pathlib import Path

from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    os.chdir(fleet.home)
    rovers = "".join(f"{id},{250 * id},0\n" for id in range(10))
    Path("rovers.csv").write_text(f"id,x_ft,y_ft\n{rovers}")
    Path("ground.csv").write_text("x_ft,y_ft,width_ft\n0,0,300\n2400,0,300\n")
    corners = [[600, 200], [4000, 200], [4000, 3000], [600, 3000], [600, 200]]
    geometry = {"type": "Polygon", "coordinates": [corners]}
    cliff = {"type": "Feature", "properties": {"units": "ft"}, "geometry": geometry}
    Path("cliff.geojson").write_text(json.dumps(cliff))
    survey = "rovers.csv --range 250 --ground ground.csv"
    tool(*f"plan {survey} --runs 0 --out first".split())
    line = f"quiet-mesh plan {survey if control else 'first'} --keep-out cliff.geojson"
    done = subprocess.run(
        f"{line} --runs 0 --out second".split(), capture_output=True, text=True, check=False
    )
    if "cliff.geojson" in done.stderr:
        return True, done.stderr.strip()
    if done.returncode:
        raise SetupError(done.stderr)
    rows = csv.DictReader(Path("second/keep-out.csv").read_text().splitlines())
    west = min(float(it["x_m"]) for it in rows)
    return west < 200, f"600 ft became {west:.0f} m, with no warning"


case(play, rovers=4)
