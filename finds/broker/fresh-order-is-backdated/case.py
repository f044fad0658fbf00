"""A gateway's rover is off from run 2 to run 12. Another rover orders "Go on" after run 6. After
run 12, base camp orders "Return" through the gateway, and its rover is started."""

import json

from broker import Base
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, other, to = fleet.rovers[3], fleet.rovers[0], fleet.rovers[1]
    with Base(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        fleet.stop(id)
        fleet.play(6)
        fleet.call(other, "POST", "/v1/orders", {"text": "Go on", "to": to, "key": "first"})
        fleet.play(12)
        if control:
            fleet.start(id)
            camp.play(13, 13)
        camp.send(id, "order", text="Return", to=to, key="second")
        if not control:
            fleet.start(id)
        camp.play(13, 19)
        inbox = json.loads(tool("inbox", fleet.folders[to], "--json"))
        listed = [(it["text"], it.get("given"), it.get("age")) for it in inbox]
        seen = f"the inbox has (text, given, age) {listed}; Return is {camp.finals('second')}"
        return [it[0] for it in listed] == ["Go on", "Return"], seen


case(play, algorithms=("census", "orders"))
