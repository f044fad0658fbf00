"""`submit --key` is refused for a mistyped field. The rover is replaced, and the command is mended.

CONTROL=1 leaves the first command out.
"""

from fleet import Fleet
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if not control:
        said = rover.submit("--add", 500, "--field", "taly", "--key", "k").last()
        need("refused" in said, said)
    rover.play()
    rover.replace()
    rover.play(3)
    again = rover.submit("--add", 500, "--key", "k", "--wait")
    rover.play(2, pause=1)
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {again.last()}"


case(play)
