"""A sender goes out of reach within the run that carries its order, and stays so for three more.

CONTROL=1 cuts it off just after that run.
"""

from fleet import Fleet, tool
from resends import Rover, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    order = {"text": "ford", "to": 1, "key": "k", "last_run": 2}
    target = f"/v1/orders/{fleet.call(rover.id, 'POST', '/v1/orders', order)[1]['id']}"
    fleet.play(2, fleet.slots if control else fleet.slot_of("spread"))
    fleet.cut([rover.id])
    rover.play(4)
    need("ford" in tool("inbox", fleet.folders[1]), "it did not arrive")
    told = [fleet.get(rover.id, target)["status"]]
    fleet.cut()
    rover.play(3)
    told.append(fleet.get(rover.id, target)["status"])
    return "expired" not in told, f"it arrived in time, and its sender was told {told}"


case(play, algorithms=["census", "orders"])
