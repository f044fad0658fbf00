"""An order is lost with the log, a later one is given, and the first is resent as documented."""

import json

from camp import lose_log
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, to = fleet.rovers[3], fleet.rovers[0]
    order = ["order", fleet.folders[id], "--to", f"#{to}", "--json"]
    fleet.play(2)
    fleet.report(id, 2)
    given = json.loads(tool(*order, "Go north", "--key", "older"))["given"]
    fleet.kill(id)
    if control:
        fleet.wipe(id)
    else:
        lose_log(fleet, id)
    fleet.start(id)
    tool(*order, "Return to camp", "--key", "newer")
    tool(*order, "Go north", "--key", "older", "--given", given)
    fleet.play(9)
    fleet.report(to, 9)
    inbox = json.loads(tool("inbox", fleet.folders[to], "--json"))
    seen = [(it["text"], it["given"], it["place"]) for it in inbox]
    return seen[-1][0] == "Return to camp", f"'Return to camp' was given last; the inbox is {seen}"


case(play, algorithms=("census", "orders"))
