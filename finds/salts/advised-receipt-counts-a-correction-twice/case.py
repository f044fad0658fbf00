"""`submit` takes off 10, which counts. A backup of the rover's folder is put back. A repeat times
out while the rover recovers, and is resumed with the receipt that it calls safe.

CONTROL=1 adds 10 in place of the correction.
"""

import os
import re

from fleet import Fleet
from resends import case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover, amount = Rover(fleet), 10 if control else -10
    options = ["--add", amount, "--key", "fix", "--wait"]
    rover.back_up()
    rover.play(3)
    client = rover.submit(*options).saved()
    rover.play(2, pause=0.3)
    need("counted it" in client.last(), "it was not counted")
    rover.put_back()
    (receipt,) = re.findall(r"--receipt (\S+):", rover.submit(*options, "--timeout", 3).last())
    rover.play(3)
    # The receipt alone must do. The notes have a bug of their own.
    os.environ["XDG_STATE_HOME"] = str(fleet.home / "other-notes")
    client = rover.submit(*options, "--receipt", receipt)
    rover.play(3, pause=1.5)
    said, tally = client.last(), rover.counted()
    return tally == 100 + amount, f"100 {amount:+} is {tally}; with {receipt} it said {said!r}"


case(play)
