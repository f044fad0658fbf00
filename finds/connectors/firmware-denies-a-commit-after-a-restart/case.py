"""The firmware is asked for a run that it has committed, after a restart and before it has a fix."""

from board import Rig, case
from fleet import SetupError


def play(rig: Rig, control: bool) -> tuple[bool, str]:
    rig.ask("add 5 sample")
    for run in range(6):
        rig.run(run)
        if run > 0 and (before := rig.ask(f"result {run}"))["committed"]:
            break
    else:
        raise SetupError("the firmware committed no run")
    for _ in range(4):  # A pulse may come at once.
        rig.power_cycle(2 if control else 0.1)
        after = rig.ask(f"result {run}")
        if control or rig.ask("status")["node"]["time"] is None:
            is_right = "error" in after or after["committed"] == before["committed"]
            return is_right, f"run {run} was told as {before}, and after a restart as {after}"
    raise SetupError("the firmware always had the time")


case(play)
