"""A reading is set. In the same period 0.10.0's Python client sets it again, while the rover's disk
is full for two seconds.

CONTROL=1 uses the present client.
"""

import time

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    fleet.submit(rover.id, field="priority", set=10, key="older")
    fleet.limit_disk(rover.id, 0)
    client = rover.python("set", "priority", 20, key="newer", old=not control)
    time.sleep(2)
    fleet.limit_disk(rover.id, None)
    rover.play(4, pause=1)
    reading = rover.counted("priority")
    return reading == 20, f"10 and then 20 leaves {reading}; the client said {client.last()}"


case(play)
