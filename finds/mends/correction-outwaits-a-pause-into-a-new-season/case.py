"""A rover's station is paused before a new season, and Python's correction times out. The
station goes on in the new season, and counts 50. The same object is called again, as it advises.

CONTROL=1 kills the station and starts it again, in place of the pause.
"""

from fleet import Fleet
from mends import Correction
from resends import case
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    first_run = rover.new_season()
    (fleet.kill if control else fleet.pause)(rover.id)
    correction = Correction(rover)
    rover.run = first_run + 2
    fleet.play(rover.run)
    rover.start() if control else fleet.resume(rover.id)
    return correction.repeat_after_50()


case(play)
