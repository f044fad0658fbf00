"""0.10.0's Python client makes a correction, which is lost with the log. A new season counts 50.
The present client then repeats the call, with the same notes.

CONTROL=1 makes the first call with the present client.
"""

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.python("add", -36, key="fix", timeout=1, old=not control).saved().last()
    rover.lose_log()
    rover.play(3)
    fleet.new_epoch(rover.run + 3, "--new-season")
    rover.play(4)
    fleet.submit(rover.id, add=50, key="new")
    rover.play(2)
    need(rover.counted() == 50, "the new season does not have 50")
    again = rover.python("add", -36, key="fix")
    rover.play(4, pause=1)
    tally = rover.counted()
    return tally == 50, f"the new season's 50 is now {tally}; the repeat said {again.last()}"


case(play)
