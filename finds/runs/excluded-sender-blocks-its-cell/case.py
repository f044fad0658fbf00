"""Rover 7 enters every run and is never a member, since its recovery overflows. It holds an order.
Rover 0, which stands beside it, then sends one. In the control rover 7 has no order."""

from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.submit(7, add=1000)
    fleet.play(2)
    fleet.report(7, 2)
    fleet.kill(7)
    fleet.wipe(7)
    (fleet.folders[7] / "identity" / "own-entry").unlink()
    fleet.start(7)
    fleet.submit(7, add=2**32 - 1)
    if not control:
        fleet.order(7, text="x", to=0)
    fleet.play(4)
    order = fleet.order(0, text="Return to camp", to=1, last_run=20)
    fleet.play(21)
    fleet.report(0, 21)
    status = fleet.get(0, f"/v1/orders/{order['id']}")["status"]
    if fleet.report(0, 21)["excluded"] != [7]:
        raise SetupError("rover 7 did not stay excluded")
    return status == "delivered", f"after 16 runs, the healthy rover's order is `{status}`"


case(play, rovers=8, algorithms=["census", "orders"], places={0: (150.0, 0.0), 7: (152.0, 0.0)})
