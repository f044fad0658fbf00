"""A rover is down before a new season, and Python's correction times out. The rover starts in the
new season, restarts later, and counts 50. The same object is called again, as it advises.

CONTROL=1 leaves out the second start.
"""

from fleet import Fleet
from mends import Correction
from resends import case
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    first_run = rover.new_season()
    rover.stop()
    correction = Correction(rover)
    rover.play(first_run - rover.run)
    rover.start()
    rover.play(2)
    if not control:
        rover.start()
    return correction.repeat_after_50()


case(play)
