"""A rover knows of a new season, and is out of reach for its first two runs. It then takes +100,
and `submit` and Python each correct that by -15.

CONTROL=1 leaves it in reach.
"""

import time

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    fleet.new_epoch(4, "--new-season")
    rover.play(2)
    if not control:
        fleet.cut([rover.id])
    rover.play(2)
    fleet.cut()
    fleet.submit(rover.id, add=100, key="typo")
    clients = [
        rover.submit("--add", -15, "--key", "a", "--wait"),
        rover.python("add", -15, key="b"),
    ]
    time.sleep(2)
    rover.play(4, pause=1)
    said = [it.last() for it in clients]
    return rover.counted() == 70, f"100 - 15 - 15 gives {rover.counted()}; the clients said {said}"


case(play)
