"""With no fence, a rover is given an epoch that halves the period with run 6, and is cut off until
run 9. CONTROL=1 leaves it in reach."""

import csv

from fleet import SetupError, tool
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    f.announce(f.edited(f.roster, "next", period_s=300), f.roster, 6)
    if not control:
        f.cut([0])
    f.step(8)
    f.cut()
    f.step(18)
    if f.get(0, "/v1/status")["last_commit"]["epoch"] != 1:
        raise SetupError("no run of the new epoch committed")
    skipped = f.get(1, "/v1/status")["skipped"]
    unplayed, wrong = {run for it in skipped for run in range(it["start"], it["end"])}, {}
    for id in f.rovers:
        rows = csv.DictReader(tool("result", f.folders[id], "--all", "--csv").splitlines())
        if told := {it["run"]: it["status"] for it in rows if int(it["run"]) in unplayed}:
            wrong[id] = told
    return not wrong, f"no run had the numbers {sorted(unplayed)}, and rovers export {wrong}"


case(play, rovers=5, generate=["--fence", "none", "--length", 150])
