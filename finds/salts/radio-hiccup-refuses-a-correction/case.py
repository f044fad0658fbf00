"""A rover runs on into a new season, and counts 50 in it. Runs later its radio is away for
three seconds, while `submit` takes off 1 and Python takes off 10.

CONTROL=1 leaves out the radio's fault.
"""

import time

from fleet import Fleet
from resends import case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.play(rover.new_season() + 1 - rover.run)
    fleet.submit(rover.id, add=50, key="new")
    rover.play(3)
    need(rover.counted() == 50, "the season did not begin")
    if not control:
        fleet.kill_channel()
        fleet.until(lambda: not fleet.get(rover.id, "/v1/status")["clock"], "it has a clock")
    clients = [rover.submit("--add", -1, "--key", "a", "--wait"), rover.call("add", -10, key="b")]
    time.sleep(3)
    if not control:
        fleet.start_channel()
        fleet.attached(fleet.stations)
    rover.play(4, pause=1)
    said, tally = [it.last() for it in clients], rover.counted()
    return tally == 39, f"50 - 1 - 10 is {tally}; the clients said {said}"


case(play)
