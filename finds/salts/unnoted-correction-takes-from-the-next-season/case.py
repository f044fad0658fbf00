"""Python cannot write its notes. Its correction is refused in a season's last run. The new season
counts 50, and a restarted program repeats the key. The rover has no fault.

CONTROL=1 gives it a folder for its notes.
"""

import os

from fleet import Fleet
from resends import case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if not control:
        (fleet.home / "file").touch()
        os.environ["XDG_STATE_HOME"] = str(fleet.home / "file" / "notes")
    rover.play(rover.new_season() - 1 - rover.run)
    need(rover.call("add", -10, key="fix").last() == "refused:superseded", "it was not refused")
    rover.play(2)
    fleet.submit(rover.id, add=50, key="new")
    rover.play(2)
    client = rover.call("add", -10, key="fix")
    rover.play(4, pause=1.5)
    said, tally = client.last(), rover.counted()
    return tally == 50, f"the new season's 50 is {tally}; the repeat said {said}"


case(play)
