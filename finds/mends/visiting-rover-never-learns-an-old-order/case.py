"""With no fence, a rover is off while an order to all is delivered, and for 40 runs more. Then it is
on for one run in three, 20 times.

CONTROL=1 has it on for two runs in a row each time.
"""

from fleet import Fleet, case
from orders import give, inbox, status
from resends import need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(1)
    fleet.report(3, 1)
    fleet.stop(3)
    order = give(fleet, 0, text="return to camp")
    fleet.play(44)
    need(status(fleet, 0, order) == "delivered", "the order was not delivered")
    commits = 0
    for run in range(45, 105, 3):
        fleet.play(run - 1)
        fleet.start(3)
        fleet.play(run + control)
        commits += fleet.report(3, run + control)["status"] == "committed"
        if texts := inbox(fleet, 3):
            break
        fleet.stop(3)
    need(commits, "the rover never committed")
    return bool(texts), f"after {commits} visits with a commit, its inbox has {texts}"


case(play, rovers=6, algorithms=["census", "orders"], generate=["--fence", "none"])
