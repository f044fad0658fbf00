"""Rover 3's radio fails, so it misses the news of a season. After that has begun it takes a
correction of its old tally. It is replaced, and the client resumes at the spare with its receipt.
In the control its radio works again instead, and the client resumes there."""

import json
import os
import subprocess
import time
from pathlib import Path

from tally import need, new_season
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown, os.environ["XDG_STATE_HOME"] = False, str(f.home / "notes")
    f.submit(3, add=100, key="miscounted")
    f.step(2)
    f.cut([3])
    f.roster = new_season(f, 8)
    f.step(9)
    fix = ["--add", "-30", "--key", "fix"]
    receipt = json.loads(f.do("submit", f.folders[3], *fix, "--json"))["receipt"]
    if not control:
        change = f.change("replace", "id:3")
        f.step(change["first_run"] - 1)
        f.join(Path(change["folders"][0]))
        f.until(lambda: f.get(3, "/v1/status"), "the spare did not start")
    f.cut()
    for run in range(f.now()[0] + 1, 40):
        f.step(run)
        if f.report(0, run).get("excluded") == []:
            break
    need(f.report(3, run).get("counted"), "the rover did not come back")
    f.submit(3, add=40, key="new-season")
    args = ["submit", f.folders[3], *fix, "--receipt", receipt, "--wait", "--timeout", "30"]
    client = subprocess.Popen(
        ["quiet-mesh", *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    for more in range(1, 4):
        time.sleep(1)
        f.step(run + more)
    said = client.communicate()[0].strip().splitlines()[-1]
    total = f.report(0, run + 3)["result"]["sum"]
    return total == 40, f"the new season has one input of 40, and sum {total}. submit: {said}"


case(play, rovers=6, generate=["--seed", 1])
