"""Rover 3 is in reach for every second run. An order for it is first carried in a run that it
misses. In the control it misses only that run."""

import json

from fleet import Fleet, SetupError, case, tool

LAST = 24


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    carried, has_it_from = 0, None
    for run in range(LAST + 4):
        if run == 3:
            order = fleet.order(0, text="Return to camp", to=3, last_run=LAST)
        fleet.cut(*[[3]] * (run == 3 if control else run % 2))
        fleet.play(run)
        carried += len(fleet.report(0, run)["result"]["orders"])
        fleet.report(3, run)
        if has_it_from is None and json.loads(tool("inbox", fleet.folders[3], "--json")):
            has_it_from = run
    if has_it_from is None or has_it_from > LAST - 8:
        raise SetupError(f"the order came in run {has_it_from}")
    status = fleet.get(0, f"/v1/orders/{order['id']}")["status"]
    seen = f"in the inbox from run {has_it_from}, carried {carried} times, and told as `{status}`"
    return status == "delivered", seen


case(play, rovers=6, algorithms=["census", "orders"])
