"""Rover 3 takes an order, and is in reach for every second run. It is a member of each of those,
and no other order wants the room. In the control it stays in reach."""

from fleet import Fleet, SetupError, case

LAST = 24


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(2)
    fleet.report(3, 2)
    order = fleet.order(3, text="Stuck, send help", to=0, last_run=LAST)
    members = carried = 0
    for run in range(3, LAST + 3):
        fleet.cut(*[[3]] * (run % 2 and not control))
        fleet.play(run)
        members += bool(fleet.report(3, run).get("counted")) and run <= LAST
        carried += len(fleet.report(0, run)["result"]["orders"])
    if members < 10:
        raise SetupError(f"a member of {members} runs")
    status = fleet.get(3, f"/v1/orders/{order['id']}")["status"]
    return (
        carried > 0,
        f"its sender was a member of {members} runs, {carried} carried the order, and it is `{status}`",
    )


case(play, rovers=8, algorithms=["census", "orders"])
