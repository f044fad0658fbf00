"""Rover 3 drives out of reach in the season's last run, which counts its 50. A client corrects that
by 30 after the season has closed, and another then adds 40. In the control the rover commits that
run before it leaves."""

import subprocess
import time

from tally import leave_reach, need, new_season
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown = False
    f.submit(3, add=100)
    f.step(1)
    new_season(f, 7)
    f.step(5)
    f.submit(3, add=50, key="miscounted")
    leave_reach(f, 3, 6, commits=control)
    need(f.report(0, 6)["result"]["sum"] == 150, "the old season did not count the input")
    f.step(7)
    notes = ["env", f"XDG_STATE_HOME={f.home}/notes"]
    args = ["submit", f.folders[3], "--add", "-30", "--key", "fix", "--wait", "--timeout", "40"]
    fix = subprocess.Popen(
        [*notes, "quiet-mesh", *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    time.sleep(2)
    f.submit(3, add=40, key="new-season")
    f.cut()
    for run in range(8, 12):
        f.step(run)
        time.sleep(1)
    said = fix.communicate()[0].strip().splitlines()[-1]
    total = f.report(0, 11)["result"]["sum"]
    return total == 40, f"the new season has one input of 40, and sum {total}. submit: {said}"


case(play, rovers=6, generate=["--seed", 1])
