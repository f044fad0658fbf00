"""An epoch replaces the firmware's rover by mistake, and is taken back after it has begun. In the
control the rover is away for both announcements, and catches up from the same notices."""

import shutil

from board import Rig, case
from fleet import tool


def play(rig: Rig, control: bool) -> tuple[bool, str]:
    def announce(first_run: int, *changes: object) -> None:
        out = rig.home / f"from-{first_run}"
        args = ["--after", rig.roster, "--out", out, "--first-run", first_run, "--over-the-air"]
        tool("provision", rig.scenario, *args, *changes)
        tool("rekey", rig.folders[rig.peer], "--from", out)
        shutil.rmtree(out)

    rig.run(1)
    if control:
        rig.cut([rig.own])
    announce(5, "--replace", rig.own)
    rig.run(5)
    announce(9)
    rig.run(8)
    rig.cut()
    for run in range(9, 40):
        if run == 24:
            rig.power_cycle()
        if rig.own not in rig.run(run).get("excluded", [rig.own]):
            return True, f"the firmware is counted again in run {run}"
    status = rig.ask("status")
    return False, (
        f"30 runs after the take-back, and after a restart, it is still excluded: "
        f"shut_out is {status['shut_out']}, in epoch {status['node']['epoch']}"
    )


case(play, rovers=7)
