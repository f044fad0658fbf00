"""0.10.0's `submit` has a key counted. After the upgrade and a replacement, `submit --receipt` says
so. The command is then repeated with its key alone.

CONTROL=1 upgrades before the first command.
"""

import json

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if control:
        rover.upgrade()
    line = ["--add", "500", "--key", "k"]
    receipt = json.loads(rover.submit(*line, "--json").last())["receipt"]
    rover.play()
    if not control:
        rover.upgrade()
    receipt = fleet.get(rover.id, "/v1/fate", receipt=receipt)["receipt"]
    rover.replace()
    rover.play(3)
    said = rover.submit(*line, "--receipt", receipt).last()
    need(said.endswith("counted it"), said)
    again = rover.submit(*line, "--wait")
    rover.play(2, pause=1)
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {said}, {again.last()}"


case(play, release="0.10.0")
