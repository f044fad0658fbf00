"""A theft is refused, since a distant epoch retires its `--via`. The control does not report it."""

import json

from changes import SMALL, change, plan
from fleet import Fleet, case


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.play(1)
    plan(f, 40, "--retire", 3)
    f.play(4)
    was_taken = not is_control and change(f, 3, "stolen", 4).returncode == 0
    last = json.loads(change(f, 0, "stolen", 5).stdout)["first_run"] + 1
    f.play(last)
    count = f.report(0, last)["result"]["count"]
    return count == 8 - was_taken, f"{count} of 9 rovers count after {1 + was_taken} theft exited 0"


case(play, **SMALL)
