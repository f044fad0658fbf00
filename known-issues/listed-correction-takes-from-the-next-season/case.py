"""A correction is acknowledged, and lost with the log before any run counts it. It is repeated in the next season.

It goes by plain HTTP, and the rover has its key on the list. In the control the log stays.
"""

import json

from fleet import Fleet, case, tool

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.step(1)
    f.submit(ROVER, add=100, key="old-sample")
    f.step(3)
    f.cut([ROVER])
    f.submit(ROVER, add=-30, key="fix")
    if not is_control:
        f.lose_log(ROVER)
    change = json.loads(tool("fleet", "season", f.roster, "--via", f.folders[0], "--json"))
    first = change["first_run"]
    f.step(first + 1)
    f.cut()
    f.step(first + 6)
    f.submit(ROVER, add=50, key="new-sample")
    f.step(first + 8)
    _, answer = f.call(ROVER, "POST", "/v1/inputs", {"add": -30, "key": "fix"})
    f.step(first + 10)
    tally = f.report(ROVER, first + 10)["counted"]["tally"]
    told = answer.get("error", "taken")
    return tally == 50, f"the new season's 50 are {tally}. The old season's correction is {told}"


case(play, rovers=6)
