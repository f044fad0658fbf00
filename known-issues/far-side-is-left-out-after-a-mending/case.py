"""A fence of 6 km breaks, and the larger side makes a change. The run after the mending must count all.

The control makes no change.
"""

import csv
import json

from fleet import Fleet, case, need, tool

ROVERS, LENGTH_M, CUT_OFF_RELAYS, VIA = 12, 6000, 20, 8


def lay(fleet: Fleet) -> None:
    rovers, floor = fleet.home / "rovers.csv", fleet.home / "floor.csv"
    row = "".join(f"{LENGTH_M * (it + 0.5) / ROVERS:.0f},0\n" for it in range(ROVERS))
    rovers.write_text(f"x_m,y_m\n{row}")
    floor.write_text(f"x_m,y_m,width_m\n0,0,100\n{LENGTH_M},0,100\n")
    tool("plan", rovers, "--range", 250, "--ground", floor, "--runs", 0, "--out", fleet.scenario)


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rows = list(csv.DictReader((fleet.scenario / "stations.csv").read_text().splitlines()))
    edge = sorted(float(it["x_m"]) for it in rows if it["role"] == "relay")[CUT_OFF_RELAYS]
    fleet.step(1)
    fleet.cut([int(it["id"]) for it in rows if float(it["x_m"]) < edge])
    fleet.step(3)
    if not control:
        via = "--via", fleet.folders[VIA], "--json", "--no-wait"
        fleet.step(json.loads(tool("fleet", "stolen", fleet.roster, 11, *via))["first_run"])
    fleet.step(mended := fleet.now()[0] + 2)
    epoch = fleet.get(VIA, "/v1/status")["last_commit"]["epoch"]
    need(epoch == (0 if control else 1), "the change is not in force")
    fleet.cut()
    fleet.step(mended + 3)
    runs = range(mended + 1, mended + 4)
    left_out = {run: fleet.report(VIA, run).get("excluded", "all") for run in runs}
    need(not left_out[mended + 3], "the fleet does not join again")
    return not any(left_out.values()), f"the runs after the mending leave out {left_out}"


case(play, lay=lay)
