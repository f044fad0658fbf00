"""A fleet that shares out work sites adds two rovers. The scenario then marks one as retired."""

import json
import shutil
from pathlib import Path

from fleet import tool
from rival import planned, write_places
from tapped import CONTROL, Tapped, judged, put_posts, scatter


def play(home: Path) -> tuple[bool, str]:
    rovers = [(40 * it, 10) for it in range(14)]
    mesh = planned(home, [(0, 0), (900, 0)], rovers, "--algorithms", "census,sites")
    put_posts(mesh, scatter(mesh, 20, 100))
    fleet = Tapped(home / "played", mesh)
    fleet.up().play(1)
    added = fleet.change("add", write_places(home / "added.csv", [(10, 10), (20, 10)]))
    first, rover = added["first_run"] + 4, min(added["new"]) + CONTROL
    fleet.play(first - 3)
    epochs, table = [fleet.roster / "epoch-1", home / "epoch-2"], home / "edited" / "stations.csv"
    shutil.copytree(epochs[0] / "scenario", table.parent)
    lines = table.read_text().splitlines()
    lines[rover + 1] = lines[rover + 1].replace("rover", "retired")
    table.write_text("\n".join(lines) + "\n")
    options = ["--out", epochs[1], "--first-run", first, "--over-the-air"]
    tool("provision", table.parent, "--after", epochs[0], *options)
    tool("rekey", fleet.folders[0], "--from", epochs[1])
    fleet.play(first + 1)
    old, new = (json.loads((it / "roster.json").read_text())["shift_ns"] for it in epochs)
    rows = len(fleet.tap(first - 1) ^ fleet.tap(first + 1))
    seen = f"runs start {(new - old) / 1e9:.1f} s later in the period, and {rows} rows differ"
    return old == new and not rows, f"after rover {rover} has retired, {seen}"


judged(play)
