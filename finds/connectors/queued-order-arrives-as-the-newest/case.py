"""An order waits at a gateway whose station is down, and is countermanded through another."""

import json

from camp import Camp
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    to, first, second = fleet.rovers[:3]
    with Camp(fleet) as camp:
        camp.start_gateway(first)
        camp.start_gateway(second)
        camp.play(0, 2)
        if not control:
            fleet.kill(first)
        camp.send(first, "order", text="Go north", to=to, key="older")
        if control:  # The station dies just after the order, and not just before it.
            camp.await_fate("older", "waiting")
            fleet.kill(first)
        camp.play(3, 4)
        camp.send(second, "order", text="Return to camp", to=to, key="newer")
        camp.await_fate("newer", "waiting")
        camp.play(5, 8)
        fleet.start(first)
        camp.await_fate("older", "waiting")
        camp.play(9, 13)
        inbox = json.loads(tool("inbox", fleet.folders[to], "--json"))
        seen = [(it["text"], it["given"]) for it in inbox]
        is_right = [text for text, _ in seen] == ["Go north", "Return to camp"]
        return is_right, f"'Go north' was taken before run 3; the inbox has, with `given`, {seen}"


case(play, algorithms=("census", "orders"))
