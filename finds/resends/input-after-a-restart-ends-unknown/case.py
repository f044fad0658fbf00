"""A rover restarts, and takes an input in its first run. Two runs count that. It is then replaced.

CONTROL=1 leaves the restart out.
"""

import json

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if not control:
        rover.start()
    fleet.play(rover.run + 1, 3)
    receipt = json.loads(rover.submit("--add", 500, "--key", "k", "--json").last())["receipt"]
    rover.play(3)
    rover.replace()
    rover.play(3)
    need(rover.counted() == 600, "the input was not counted")
    fate = fleet.get(rover.id, "/v1/fate", receipt=receipt, key="k")["fate"]
    return fate == "counted", f"the tally has the input, and its fate is {fate}"


case(play)
