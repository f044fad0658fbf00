"""Usage: old_fleets.py RELEASE [OPTION OF PLAN...]. Upgrades a fleet, and gives it every command.

Exits 1 if a change's first or second run does not count every rover and every input.
"""

from __future__ import annotations

import sys
from pathlib import Path

from rival import write_places
from tapped import judged
from upgraded import Upgraded, brief, plan


def play(home: Path) -> tuple[bool, str]:
    release, *options = sys.argv[1:]
    rovers = [(50 + 100 * it, 20) for it in range(7)]
    mesh = plan(release, home, [(0, 0), (700, 0)], rovers, *options)
    fleet = Upgraded(release, home / "a", mesh, "--unfenced")
    fleet.up()
    print(len(fleet.relays), "relays;", brief(fleet.through(1)), flush=True)
    fleet.upgrade()
    print("upgraded:", brief(fleet.through(3)), flush=True)
    relay, faults = fleet.relays[1], []
    x, y = fleet.places[relay]
    (home / "built.csv").write_text(f"id,x_m,y_m\n{relay},{x + 12},{y}\n")
    ground = write_places(home / "new.csv", [(0, 0), (1100, 0)])
    commands: list[list[object]] = [
        ["stolen", 6],
        ["add", write_places(home / "more.csv", [(300, 0)])],
        ["move", "--built", home / "built.csv"],
        ["move", "--ground", ground, "--floor-width", 100],
        ["replace", fleet.relays[0]],
    ]
    for total, (name, *args) in enumerate(commands, 1):
        fleet.submit(0, add=1)
        made = fleet.change(str(name), *args)
        print(name, "takes force with run", made["first_run"])
        fleet.through(made["first_run"] - 1)
        fleet.kill(*(it for it in [*made["new"], 6] if it in fleet.procs))
        fleet.folders.update(made["new"])
        fleet.start(*made["new"])
        report = fleet.through(made["first_run"] + 1)
        print(" ", brief(report), flush=True)
        if report["status"] != "committed" or report["excluded"]:
            faults.append(name)
        elif report["result"]["sum"] != total:
            faults.append(f"{name}: the sum")
    return not faults, f"{sys.argv[1:]}: {faults}"


judged(play)
