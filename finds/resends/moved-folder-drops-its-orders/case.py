"""A rover takes an order and is stopped. Its folder is moved, as `mv` does to another disk.

CONTROL=1 leaves the folder where it is.
"""

import shutil

from fleet import Fleet
from resends import Rover, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    order = fleet.call(rover.id, "POST", "/v1/orders", {"text": "ford", "to": 1, "key": "k"})[1]
    rover.stop()
    folder = rover.folder
    if not control:
        folder = fleet.home / "moved"
        shutil.copytree(rover.folder, folder, ignore=shutil.ignore_patterns("*.sock"))
        shutil.rmtree(rover.folder)
    rover.start(folder)
    rover.play(5)
    status = fleet.get(rover.id, f"/v1/orders/{order['id']}")["status"]
    return status == "delivered", f"the order is {status}"


case(play, algorithms=["census", "orders"])
