"""Two inputs are lost with a log. The client of one asks after the recovery, and then is away.
The other is sent again and counts. The rover is replaced, and the first client asks again.

CONTROL=1 leaves out the other input.
"""

from fleet import Fleet
from resends import case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    receipt = fleet.submit(rover.id, add=1000, key="mine")["receipt"]
    if not control:
        rover.submit("--add", 5, "--key", "other", "--wait").saved()
    rover.lose_log()
    rover.play(1)
    answer = rover.ask(receipt)
    need(answer["fate"] == "waiting" and not answer["recovering"], answer)
    rover.play(4, pause=1)
    need(rover.counted() == (100 if control else 105), "the other input was not counted")
    rover.replace()
    rover.play(2)
    fate = rover.ask(answer["receipt"])["fate"]
    return fate == "lost", f"the tally is {rover.counted()}, and the 1000 is {fate}"


case(play)
