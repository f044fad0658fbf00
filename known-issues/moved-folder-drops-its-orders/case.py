"""A rover takes an order and is stopped. Its folder is moved, as `mv` does to another disk.

The control leaves the folder where it is.
"""

import shutil

from fleet import Fleet, case

ROVER = 3


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.submit(ROVER, add=100, key="base")
    fleet.step(1)
    order = fleet.order(ROVER, text="ford", to=1, key="k")["id"]
    fleet.stop(ROVER)
    if not control:
        old, new = fleet.folders[ROVER], fleet.home / "moved"
        shutil.copytree(old, new, ignore=shutil.ignore_patterns("*.sock"))
        shutil.rmtree(old)
        fleet.folders[ROVER] = new
    fleet.start(ROVER)
    fleet.step(6)
    status = fleet.get(ROVER, f"/v1/orders/{order}")["status"]
    return status == "delivered", f"the order is `{status}`"


case(play, rovers=6, algorithms=["census", "orders"])
