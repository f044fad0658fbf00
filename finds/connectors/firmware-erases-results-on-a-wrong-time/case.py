"""One `time` line is wrong, and the next, a second later, is right."""

from board import Rig, case
from fleet import SetupError

PERIOD_S = 120


def play(rig: Rig, control: bool) -> tuple[bool, str]:
    def committed() -> list[int]:
        return [run for run in range(4) if rig.ask(f"result {run}").get("committed")]

    rig.ask("add 5 sample")
    rig.run(3)
    if not (before := committed()):
        raise SetupError("the firmware committed no run")
    if not control:
        rig.tell(f"type time {7200 + 4 * PERIOD_S - 5}")
    rig.wait(4)
    after = committed()
    return after == before, f"it had committed runs {before}; with the right time back, {after}"


case(play, period_s=PERIOD_S)
