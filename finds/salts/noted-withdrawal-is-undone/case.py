"""An order is given under 0.11.0. The fleet is upgraded before the next run, and
`order --withdraw` withdraws it. The log is lost, and the first command is repeated.

CONTROL=1 gives the order after the upgrade.
"""

from fleet import Fleet, tool
from resends import Client, case, need, use_release
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)

    def order(*words: str) -> str:
        return Client(fleet, "quiet-mesh", "order", rover.link, "--key", "k", *words).last()

    if not control:
        order("cross the ford")
    fleet.stop(*fleet.stations)
    fleet.kill_channel()
    use_release(fleet.home, None)
    fleet.up()
    if control:
        order("cross the ford")
    need("withdrawn" in (said := order("--withdraw")), said)
    rover.play(2)
    rover.lose_log()
    said = order("cross the ford")
    rover.play(4)
    has_arrived = "cross the ford" in tool("inbox", fleet.folders[0])
    return not has_arrived, f"the withdrawn order arrived: {has_arrived}; the repeat said {said!r}"


case(play, release="0.11.0", algorithms=["census", "orders"])
