"""Rover 3 commits the run that carries its order, is off for 32 runs, and comes back with no store.
In the control it keeps its store."""

from fleet import Fleet, case
from orders import give, inbox, status


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    f.play(1)
    order = give(f, 0, text="Return to camp", to=3)
    f.play(2)
    f.report(3, 2)
    f.stop(3)
    if not control:
        f.wipe(3)
    f.play(34)
    f.start(3)
    f.play(60)
    f.report(3, 60)
    f.report(0, 60)
    told, held = status(f, 0, order), inbox(f, 3)
    return told != "delivered" or bool(held), f"the order is `{told}`, and the inbox has {held}"


case(play, rovers=6, algorithms=["census", "orders"])
