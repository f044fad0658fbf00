"""A season waits, and two thefts are reported via two stations. The control uses one station."""

from changes import SMALL, change, plan
from fleet import Fleet, case


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.play(1)
    plan(f, 12, "--new-season")
    f.play(4)
    change(f, 1, "stolen", 7).check_returncode()
    second = change(f, 1 if is_control else 2, "stolen", 8)
    return second.returncode == 0, f"the second theft exits {second.returncode} {second.stderr!r}"


case(play, **SMALL)
