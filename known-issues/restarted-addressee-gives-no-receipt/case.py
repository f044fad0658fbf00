"""An addressee commits the run that carries its order, and restarts as the next run begins.

In the control it stays down for the whole of that run.
"""

from fleet import END, Fleet, case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.step(2)
    order = fleet.order(1, text="Return to camp", to=3, last_run=3, key="k")["id"]
    fleet.step(3)
    told = fleet.report(3, 3)
    need(told.get("counted") and told["result"]["orders"], f"run 3 had no order: {told}")
    fleet.kill(3)
    fleet.play(4, END if control else 1)
    fleet.start(3)
    fleet.step(10)
    status = fleet.get(1, f"/v1/orders/{order}")["status"]
    return status == "delivered", f"the addressee committed the order, and it is `{status}`"


case(play, rovers=9, algorithms=["census", "orders"])
