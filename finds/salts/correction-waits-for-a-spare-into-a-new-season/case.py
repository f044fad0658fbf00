"""A rover dies, and two corrections wait for it. A new season begins. Then a spare takes the
rover's place, and counts 50.

CONTROL=1 starts the same machine again in place of the spare.
"""

from fleet import Fleet
from resends import case
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    clients = rover.wait_with_corrections()
    if control:
        rover.start()
    else:
        rover.replace()
    fleet.submit(rover.id, add=50, key="new")
    rover.play(3)
    said, tally = rover.finish(clients), rover.counted()
    return tally == 50, f"the new season's 50 is {tally}; the clients said {said}"


case(play)
