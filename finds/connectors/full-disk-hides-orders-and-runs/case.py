"""A rover's disk is full while runs go on, and one of them carries an order to all."""

import json
import subprocess

from camp import Camp
from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, sender = fleet.rovers[3], fleet.rovers[0]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        if not control:
            fleet.limit_disk(id, 0)
        order = ["order", fleet.folders[sender], "Leave the canyon", "--key", "flood", "--json"]
        tool(*order)
        camp.play(3, 6)
        report = fleet.report(id, 3)
        if not report.get("learned", report).get("result", {}).get("orders"):
            raise SetupError(f"the rover does not tell the order in its report: {report}")
        status = json.loads(tool(*order))["status"]
        args = ["quiet-mesh", "inbox", str(fleet.folders[id])]
        inbox = subprocess.run(args, capture_output=True, text=True, check=False)
        runs = [run for run in range(7) if camp.retained(f"station/{id}/runs/{run}")]
        is_told = "Leave the canyon" in inbox.stdout or bool(inbox.stderr)
        return is_told and len(runs) == 7, (
            f"the order is {status}, and in the rover's report of run 3; `inbox` says "
            f"{(inbox.stdout + inbox.stderr).strip()!r}; events have brought runs {runs} of 0 to 6"
        )


case(play, algorithms=("census", "orders"))
