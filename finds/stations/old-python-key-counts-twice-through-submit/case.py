"""0.10.0's Python client adds 10 with a key, and a run counts it. The log is lost, and the present
`submit` repeats the key with the same folder of notes.

CONTROL=1 makes the first call with the present Python client.
"""

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.python("add", 10, key="k", timeout=2, old=not control).saved().last()
    rover.play(2)
    rover.lose_log()
    rover.play(3)
    said = rover.submit("--add", 10, "--key", "k", "--timeout", 3).last()
    rover.play(2)
    return rover.counted() == 110, f"100 + 10 gives {rover.counted()}: {said[:60]}"


case(play)
