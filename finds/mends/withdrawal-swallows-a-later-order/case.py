"""An order is given by HTTP, and `order --withdraw` withdraws it. The rover is replaced, and `order`
gives another text under that key.

CONTROL=1 gives the first order with `order` too.
"""

from fleet import Fleet
from orders import give, inbox
from resends import Client, case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)

    def order(*words: str) -> str:
        return Client(fleet, "quiet-mesh", "order", rover.link, "--key", "k", *words).last()

    if control:
        order("cross the ford")
    else:
        give(fleet, rover.id, text="cross the ford", key="k")
    need("withdrawn" in (said := order("--withdraw")), said)
    rover.replace()
    rover.play(3)
    said = order("return to camp")
    rover.play(4)
    texts = inbox(fleet, 0)
    return texts == [
        "return to camp"
    ], f"the inbox has {texts}; the new order's command said {said!r}"


case(play, algorithms=["census", "orders"])
