"""Three rovers each hand 25 orders to a run, are killed before its vote, and are off for a while.

CONTROL=1 kills each just after that run.
"""

import collections
import json

from fleet import Fleet, tool
from resends import case, need


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    senders, addressee, sent = fleet.rovers[:3], fleet.rovers[5], []
    fleet.play(1)
    for run, id in enumerate(senders, 2):
        for number in range(25):
            order = {"text": f"s{number}", "to": addressee, "last_run": 6}
            sent.append((id, fleet.call(id, "POST", "/v1/orders", order)[1]["id"]))
        if control:
            fleet.play(run)
            fleet.report(id, run)
        else:
            fleet.play(run, fleet.slot_of("spread"))
        fleet.kill(id)
        fleet.play(run)
    fleet.play(8)
    fleet.start(*senders)
    fleet.play(12)
    for id in fleet.rovers:
        fleet.report(id, 12)
    inbox = json.loads(tool("inbox", fleet.folders[addressee], "--json"))
    need(len(inbox) == len(sent), "not all arrived")
    told = collections.Counter(fleet.get(id, f"/v1/orders/{it}")["status"] for id, it in sent)
    return not told["expired"], f"all {len(sent)} arrived; their senders are told {dict(told)}"


case(play, rovers=10, algorithms=["census", "orders"])
