"""A rover dies, and two corrections wait for it. It starts again three runs into a new season, and
takes 50 just before the clients next ask for its status.

CONTROL=1 has them ask only after its first commit, when its clock is proven.
"""

from fleet import Fleet
from resends import case
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    clients = rover.wait_with_corrections()
    rover.start()
    fleet.submit(rover.id, add=50, key="new")
    rover.play(3 if control else 0)
    said, tally = rover.finish(clients), rover.counted()
    return tally == 50, f"the new season's 50 is {tally}; the clients said {said}"


case(play)
