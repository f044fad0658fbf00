"""Rover 3 drives out of reach in the run that counts its first input, 100, and misses the news of a
season. After that has begun it takes a new input of 40, and corrects the 100 by 30. In the control
it commits that run before it leaves."""

from tally import leave_reach, need, new_season
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown = False
    f.step(1)
    f.submit(3, add=100, key="miscounted")
    leave_reach(f, 3, 2, commits=control)
    need(f.report(0, 2)["result"]["sum"] == 100, "the old season did not count the input")
    new_season(f, 8)
    f.step(9)
    f.submit(3, add=40, key="new-season")
    fix = f.submit(3, add=-30, key="fix")
    f.cut()
    for run in range(10, 40):
        f.step(run)
        if f.report(0, run).get("excluded") == []:
            break
    need(f.report(3, run).get("counted"), "the rover did not come back")
    total = f.report(0, run)["result"]["sum"]
    fate = f.get(3, "/v1/fate", receipt=fix["receipt"])["fate"]
    return total == 40, f"the new season has one input of 40, and sum {total}. The fix is {fate}"


case(play, rovers=6, generate=["--seed", 1])
