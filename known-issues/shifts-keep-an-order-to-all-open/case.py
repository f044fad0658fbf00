"""Six rovers take turns: in each run another two are out of reach. Every run commits.

In the control the same two are always away.
"""

from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(1)
    order = fleet.order(0, text="Return to camp", last_run=20)["id"]
    carried = 0
    for run in range(2, 24):
        fleet.cut(*([[2], [3]] if control or run % 2 else [[4], [5]]))
        fleet.play(run)
        carried += len(fleet.report(0, run)["result"]["orders"])
    status = fleet.get(0, f"/v1/orders/{order}")["status"]
    return status == "delivered", f"{carried} runs carried the order, and it is `{status}`"


case(play, rovers=6, algorithms=["census", "orders"])
