"""Rover 0 has a long order with a last run for rover 5, which is off. In each of 24 runs rovers 0
and 1 each give a new order for that run alone, and those two fit together. In the control the long
order has no last run, so it is not repeated."""

from fleet import Fleet, case
from orders import give, status


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    f.play(1)
    f.stop(5)
    f.play(2)
    give(f, 0, text="x" * 400, to=5, last_run=None if control else 99)
    f.play(4)
    other = max(
        (id for id in f.rovers if id != 5), key=lambda id: abs(f.places[id][0] - f.places[0][0])
    )
    sent = {}
    for run in range(5, 29):
        give(f, 0, text=f"short {run}", to=2, last_run=run)
        sent[run] = give(f, other, text=f"{run:200}", to=2, last_run=run)
        f.play(run)
    f.play(31)
    f.report(other, 31)
    lost = [run for run, it in sent.items() if status(f, other, it) != "delivered"]
    carried = [f.report(0, run)["result"]["orders"] for run in lost]
    repeats = sum(any(it["to"] == 5 for it in orders) for orders in carried)
    return not repeats, f"{len(lost)} of 24 new orders expired, {repeats} in runs with the repeat"


case(play, rovers=20, algorithms=["census", "orders"], generate=["--length", "1000"])
