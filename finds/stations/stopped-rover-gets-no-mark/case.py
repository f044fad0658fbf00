"""Six rovers are switched off after run 1, and are given the epoch of run 2 by hand. Three then
lose their stores. All but one, which has kept its store, are switched on before run 2.

CONTROL=1 gives them the epoch before they are switched off.
"""

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if not control:
        fleet.stop(*fleet.rovers)
    fleet.new_epoch(2)
    if control:
        fleet.until(
            lambda: all(fleet.get(id, "/v1/status")["epoch"] == 1 for id in fleet.rovers),
            "the rovers did not take the epoch",
        )
        fleet.stop(*fleet.rovers)
    for id in fleet.rovers[:3]:
        fleet.wipe(id)
    fleet.start(*fleet.rovers[:5])
    rover.play(4)
    report = fleet.report(rover.id, rover.run)
    reason = report.get("abort", {}).get("reason", "")
    return report["status"] == "committed", f"run {rover.run} is {report['status']} {reason}"


case(play)
