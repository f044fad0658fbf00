"""A relay of a fence with soundings is marked `retired`, and the fence is planned again."""

import csv
import math
import subprocess

from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    mesh = fleet.home / "sounded"
    tool("generate", "canyon", "--stations", 8, "--faults", 0, "--out", mesh)
    rows = list(csv.DictReader((mesh / "stations.csv").read_text().splitlines()))
    at = {it["id"]: (float(it["x_m"]), float(it["y_m"])) for it in rows if it["role"] == "relay"}
    paths = [
        f"{a},{b},{33 * math.log10(1500 / far):.1f}\n"
        for a in at
        for b in at
        if 0 < (far := math.dist(at[a], at[b])) < 1500
    ]
    if not control:
        (mesh / "soundings.csv").write_text("a,b,margin_db\n" + "".join(paths))
    rows[-1]["role"] = "retired"
    with (mesh / "stations.csv").open("w") as file:
        table = csv.DictWriter(file, rows[0])
        table.writeheader()
        table.writerows(rows)
    line = ["quiet-mesh", "plan", mesh, "--runs", "0", "--out", fleet.home / "next"]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    if done.returncode and "soundings.csv" not in done.stderr:
        raise SetupError(done.stderr)
    return not done.returncode or "retired" in done.stderr, done.stderr.strip()


case(play, rovers=4)
