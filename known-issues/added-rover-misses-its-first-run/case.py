"""A rover is added, and is on the air before its epoch begins. That epoch's first run must count it.

The control judges from the epoch's second run.
"""

import json
from pathlib import Path

from fleet import Fleet, case, need, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.step(1)
    (fleet.home / "new.csv").write_text("x_m,y_m\n50,5\n")
    via = "--via", fleet.folders[0], "--json"
    change = json.loads(tool("fleet", "add", fleet.roster, fleet.home / "new.csv", *via))
    folder = Path(change["folders"][0])
    id, first = int(folder.name.split("-")[1]), change["first_run"]
    fleet.folders[id] = folder
    fleet.start(id)
    fleet.step(first)
    need(fleet.get(0, "/v1/status")["last_commit"]["epoch"] == 1, "the epoch did not begin")
    fleet.step(first + 3)
    reports = [fleet.report(0, run) for run in range(first + control, first + 4)]
    need(not reports[-1]["excluded"], "the new rover is never counted")
    missed = [it["run"] for it in reports if id in it["excluded"]]
    return (
        not missed,
        f"the epoch of rover {id} began with run {first}, and runs {missed} exclude it",
    )


case(play, rovers=4)
