"""`submit` draws a key and prints it. The command is repeated with that key at a replacement.

CONTROL=1 gives the first command a key.
"""

import json

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    first = rover.submit("--add", 500, "--json", *(["--key", "k"] if control else []))
    key = json.loads(first.last())["key"]
    rover.play()
    rover.replace()
    rover.play(3)
    again = rover.submit("--add", 500, "--key", key, "--wait")
    rover.play(2, pause=1)
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {again.last()}"


case(play)
