"""0.10.0's Python client sets a reading, which is lost with the log. A later reading is counted.
The present client then repeats the first call, with the same notes.

CONTROL=1 makes the first call with the present client.
"""

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.python("set", "priority", 10, key="older", timeout=1, old=not control).saved().last()
    rover.lose_log()
    rover.play(3)
    fleet.submit(rover.id, field="priority", set=20, key="newer")
    rover.play(2)
    need(rover.counted("priority") == 20, "the later reading was not counted")
    again = rover.python("set", "priority", 10, key="older")
    rover.play(4, pause=1)
    reading = rover.counted("priority")
    return reading == 20, f"10 and then 20 leaves {reading}; the repeat said {again.last()}"


case(play)
