"""Usage: commands.py SEED CHANGES [OPTION OF PLAN...]. Makes random changes of a running fleet.

Exits 1 if one that touches only free rovers changes the class, the runs' times or the tap.
"""

from __future__ import annotations

import json
import random
import shutil
import sys
from pathlib import Path

from fleet import Json, SetupError, tool
from rival import planned, write_places
from tapped import Tapped, judged, put_posts, rows, scatter

PUBLIC = ["add", "add", "move", "built", "retire-relay"]
SECRET = ["stolen", "replace", "role", "season"]


def roster(epoch: Path) -> Json:
    return json.loads((epoch / "roster.json").read_text())


def change(fleet: Tapped, rng: random.Random, kind: str, last: Path, out: Path) -> None:
    table = [it for it in rows(last / "scenario") if int(it[0]) not in roster(last)["retired"]]
    rover = rng.choice([it[0] for it in table if it[3] == "rover"][-2:])
    relay, file = rng.choice([it for it in table if it[4] == "guard"]), fleet.home / "given.csv"
    scenario, options = fleet.home / "edited", list[object]()
    shutil.copytree(last / "scenario", scenario, dirs_exist_ok=True)
    if kind == "add":
        fleet.change(kind, write_places(file, [(rng.randrange(900), 5) for _ in range(2)]))
    elif kind == "move":
        fleet.change(kind, "--ground", write_places(file, [(0, 0), (rng.randrange(700, 1500), 0)]))
    elif kind == "built":
        file.write_text(f"id,x_m,y_m\n{relay[0]},{float(relay[1]) + 7.123456},{relay[2]}\n")
        fleet.change("move", "--built", file)
    elif kind in ("stolen", "replace"):
        fleet.change(kind, rover)
    else:
        if kind == "role":
            lines = (scenario / "stations.csv").read_text().splitlines()
            lines[int(rover) + 1] = lines[int(rover) + 1].replace("rover", "retired")
            (scenario / "stations.csv").write_text("\n".join(lines) + "\n")
        else:
            options += ["--new-season"] if kind == "season" else ["--retire", relay[0]]
        options += ["--first-run", fleet.now()[0] + 5, "--over-the-air", "--via", fleet.folders[0]]
        tool("provision", scenario, "--after", last, "--out", out, *options)
        tool("rekey", fleet.folders[0], "--from", out)


def play(home: Path) -> tuple[bool, str]:
    rng, heard = random.Random(sys.argv[1]), []
    mesh = planned(home, [(0, 0), (900, 0)], [(40 * it, 10) for it in range(14)], *sys.argv[3:])
    put_posts(mesh, scatter(mesh, 10, 100))
    fleet = Tapped(home / "played", mesh)
    fleet.up().play(1)
    last = fleet.roster
    for nth in range(int(sys.argv[2])):
        kind = rng.choice(SECRET if nth % 3 else PUBLIC) if nth else "add"
        out = fleet.roster / f"epoch-{roster(last)['epoch'] + 1}"
        try:
            change(fleet, rng, kind, last, out)
        except SetupError as error:
            print(kind, "refused:", str(error)[-150:])
        if not (out / "roster.json").exists():
            continue
        old, new, last = roster(last), roster(out), out
        fleet.play(new["first_run"] + 1)
        keys = [it for it in new["class"] if old["class"][it] != new["class"][it]]
        keys += ["shift_ns"] * (old.get("shift_ns") != new.get("shift_ns"))
        differing = len(fleet.tap(new["first_run"]) ^ fleet.tap(new["first_run"] - 1))
        print(kind, keys, differing, flush=True)
        # On rough ground the relays' steps of power change from run to run.
        if kind in SECRET and (keys or differing and "--shadowing" not in sys.argv):
            heard.append((nth, kind))
    return not heard, f"changes of rovers that were heard: {heard}"


judged(play)
