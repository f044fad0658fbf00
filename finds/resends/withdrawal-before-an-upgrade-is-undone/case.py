"""An order is withdrawn on 0.10.0. After the upgrade the rover loses its store and keeps its log.
The client that was waiting for the order sends it again, with its key and its `given`.

CONTROL=1 upgrades before the order.
"""

from fleet import Fleet, tool
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    if control:
        rover.upgrade()
    order = {"text": "ford the river", "to": 1, "key": "k"}
    first = fleet.call(rover.id, "POST", "/v1/orders", order)[1]
    fleet.call(rover.id, "DELETE", f"/v1/orders/{first['id']}")
    if not control:
        rover.upgrade()
    need(fleet.get(rover.id, f"/v1/orders/{first['id']}")["status"] == "withdrawn", "it is open")
    rover.stop()
    fleet.wipe(rover.id)
    rover.start()
    again = fleet.call(rover.id, "POST", "/v1/orders", order | {"given": first["given"]})[1]
    rover.play(5)
    inbox = tool("inbox", fleet.folders[1]).strip()
    return "ford" not in inbox, f"the resend was {again['status']}; the inbox has {inbox!r}"


case(play, release="0.10.0", algorithms=["census", "orders"])
