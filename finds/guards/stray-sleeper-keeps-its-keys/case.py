"""A rover that is out of reach is switched on for every third run, from run 2 to run 41.

CONTROL=1 switches it on for every run.
"""

import time

from fleet import Fleet
from guards import case

ROVER, LAST = 3, 41


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.up()
    fleet.play(1)
    fleet.cut([ROVER])
    for run in range(2, LAST + 1, 1 if control else 3):
        fleet.stop(ROVER)
        fleet.play(run - 1)
        fleet.start(ROVER)
        fleet.play(run)
        fleet.report(ROVER, run)
    time.sleep(2)
    keys_run = (fleet.folders[ROVER] / "identity" / "epoch-0" / "keys").read_bytes()[0]
    alarms = fleet.get(ROVER, "/v1/status")["alarms"]
    return keys_run >= LAST - 4, f"after run {LAST} it has the keys of run {keys_run}; {alarms}"


case(play, rovers=6)
