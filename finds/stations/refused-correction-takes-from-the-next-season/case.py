"""A rover has 100 of a season that is over, and misses the next one's first run. `submit` and
Python each correct the 100 by -15, and are refused as `superseded`. The new season then counts 50,
and both calls are repeated with their keys and notes.

CONTROL=1 makes the first calls in time for the old season.
"""

from fleet import Fleet
from resends import Rover, case, need


def correct(rover: Rover) -> list[str]:
    clients = [
        rover.submit("--add", -15, "--key", "a", "--timeout", 3),
        rover.python("add", -15, key="b", timeout=3),
    ]
    return [it.last()[:40] for it in clients]


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    fleet.new_epoch(4, "--new-season")
    if not control:
        rover.play(2)
        fleet.cut([rover.id])
        rover.play()
        fleet.cut()
    first = correct(rover)
    rover.play(6 - rover.run)
    fleet.submit(rover.id, add=50, key="new")
    rover.play()
    need(rover.counted() == 50, "the new season does not have 50")
    again = correct(rover)
    rover.play(2)
    tally = rover.counted()
    return tally == 50, f"the new season's 50 is now {tally}; the calls said {first}, then {again}"


case(play)
