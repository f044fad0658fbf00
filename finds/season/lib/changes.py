"""The operator's commands, for the cases that seasons have found."""

import json
import subprocess
from pathlib import Path

from fleet import Fleet, tool

SMALL = {"rovers": 9, "generate": ["--length", "200"], "algorithms": ["census", "orders", "max"]}


def change(f: Fleet, via: int, kind: str, *words: object) -> subprocess.CompletedProcess[str]:
    line = ["quiet-mesh", "fleet", kind, f.roster, *words, "--via", f.folders[via], "--json"]
    return subprocess.run(list(map(str, line)), capture_output=True, text=True, check=False)


def plan(f: Fleet, first_run: int, *words: object) -> None:
    """Announces the fleet's first change, for a run of the operator's choice."""
    where = ["--after", f.roster, "--out", f.home / "planned", "--via", f.folders[0]]
    tool("provision", f.scenario, *where, "--first-run", first_run, "--over-the-air", *words)
    tool("rekey", f.folders[0], "--from", f.home / "planned")


def move(f: Fleet, end_m: int) -> None:
    """Makes the floor that long, puts the new relays up, and plays until that is in force."""
    ground = f.home / f"ground-{end_m}.csv"
    ground.write_text(f"line,x_m,y_m,width_m\n0,0,0,100\n0,{end_m},0,100\n")
    told = json.loads(change(f, 0, "move", "--ground", ground).stdout)
    for folder in map(Path, told["folders"]):
        f.folders[id := int(folder.name.removeprefix("station-"))] = folder
        f.start(id, wait=False)
        f.until(lambda: f.get(id, "/v1/status")["radio"] != "down", "a new relay did not start")
    f.slots = 2**64 - 1
    f.play(told["first_run"] + 2)
