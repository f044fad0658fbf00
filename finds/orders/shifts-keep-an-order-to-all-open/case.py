"""Six rovers take turns: in each run another two are out of reach. Every run commits. In the control
the same two are always away."""

from fleet import Fleet, case
from orders import give, inbox, status


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    f.play(1)
    order = give(f, 0, text="Return to camp", last_run=20)
    carried = 0
    for run in range(2, 24):
        f.cut(*([[2], [3]] if control or run % 2 else [[4], [5]]))
        f.play(run)
        carried += len(f.report(0, run)["result"]["orders"])
    told, holders = status(f, 0, order), sum(bool(inbox(f, id)) for id in f.rovers)
    return told == "delivered", f"{carried} runs carried it, {holders} have it, and it is `{told}`"


case(play, rovers=6, algorithms=["census", "orders"])
