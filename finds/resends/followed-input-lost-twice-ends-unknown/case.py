"""`submit` is followed with `--wait --key --receipt`, as it advises. The rover loses its log with
the input, and again with the resend. The client is there throughout.

CONTROL=1 gives the second command empty notes.
"""

import json
import os
import time

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    receipt = json.loads(rover.submit("--add", 500, "--key", "k", "--json").last())["receipt"]
    if control:
        os.environ["XDG_STATE_HOME"] += "-empty"
    client = rover.submit("--add", 500, "--key", "k", "--receipt", receipt, "--wait")
    fleet.until(lambda: "already had" in client.text(), "it did not resume")
    rover.lose_log()
    time.sleep(1)
    while "saved" not in client.text() and rover.run < 9:
        rover.play()
        time.sleep(1.5)
    client.saved()
    rover.lose_log()
    rover.play(6, pause=1)
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {client.last()}"


case(play)
