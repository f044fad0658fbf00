"""A rover that was off for five runs starts out of reach, and takes the readings 10 and then 20. The
client of the first asks after it later. The log is lost, and the later one is resumed first.

CONTROL=1 keeps the rover on.
"""

import json

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    fleet.cut([rover.id])
    if not control:
        rover.stop()
    rover.play(5)
    rover.start()
    lines = [["--field", "priority", "--set", it, "--key", it] for it in ("10", "20")]
    receipts = [json.loads(rover.submit(*it, "--json").last())["receipt"] for it in lines]
    rover.play(8)
    receipts[0] = fleet.get(rover.id, "/v1/fate", receipt=receipts[0])["receipt"]
    rover.lose_log()
    fleet.cut()
    rover.play(3)
    rover.submit(*lines[1], "--receipt", receipts[1]).last()
    rover.play()
    need(rover.counted("priority") == 20, "the later reading was not counted")
    said = rover.submit(*lines[0], "--receipt", receipts[0]).last()[:70]
    rover.play(2)
    reading = rover.counted("priority")
    return reading == 20, f"10 and then 20 leaves {reading}; the older one's client said: {said}"


case(play)
