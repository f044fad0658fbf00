"""`submit` adds 5 and Python adds 1000, and both count. A backup of the rover's folder is put back.
Each is repeated while the rover recovers, times out, and is repeated once more.

CONTROL=1 leaves out the repeats that time out.
"""

from fleet import Fleet
from resends import Client, case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)

    def send(timeout: int) -> list[Client]:
        return [
            rover.submit("--add", 5, "--key", "a", "--wait", "--timeout", timeout),
            rover.call("add", 1000, key="b", timeout=timeout),
        ]

    rover.back_up()
    rover.play(3)
    clients = [it.saved() for it in send(100)]
    rover.play(2, pause=0.3)
    need(all("counted" in it.last() for it in clients) and rover.counted() == 1105, "not counted")
    rover.put_back()
    for it in [] if control else send(3):
        print(it.last())
    rover.play(3)
    clients = send(100)
    rover.play(3, pause=1)
    said, tally = [it.last() for it in clients], rover.counted()
    return tally == 1105, f"100 + 5 + 1000 is {tally}; the last repeats said {said}"


case(play)
