"""0.11.0's Python client adds 1000, which counts. A backup of the rover's folder is put back. The
call is repeated while the rover recovers, times out, and is repeated once more.

CONTROL=1 leaves out the repeat that times out.
"""

from fleet import Fleet
from resends import Client, case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)

    def send(timeout: int) -> Client:
        return rover.call("add", 1000, key="b", timeout=timeout, release="0.11.0")

    rover.back_up()
    rover.play(3)
    client = send(100).saved()
    rover.play(2, pause=0.3)
    need(client.last() == "counted", "it was not counted")
    rover.put_back()
    if not control:
        send(3).last()
    rover.play(3)
    client = send(100)
    rover.play(3, pause=1.5)
    said, tally = client.last(), rover.counted()
    return tally == 1100, f"100 + 1000 is {tally}; the last repeat said {said}"


case(play)
