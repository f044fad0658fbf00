"""Python has a key counted. The rover is replaced, and the same user repeats it with `submit`.

CONTROL=1 repeats it with Python.
"""

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.python("add", 500, key="k", timeout=1).saved().last()
    rover.play()
    rover.replace()
    rover.play(3)
    if control:
        again = rover.python("add", 500, key="k")
    else:
        again = rover.submit("--add", 500, "--key", "k", "--wait")
    rover.play(2, pause=1)
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {again.last()}"


case(play)
