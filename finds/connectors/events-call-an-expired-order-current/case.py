"""A rover's link to its radio freezes after an order has come, and the order's last run passes."""

import json
import time

from fleet import Fleet, SetupError, case, tool
from wires import Proxy, events


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, sender = fleet.rovers[3], fleet.rovers[0]
    assert fleet.channel and isinstance(fleet.channel.args, list)
    proxy = Proxy(int(str(fleet.channel.args[-1]).rpartition(":")[2]))
    fleet.stop(id)
    args = ["station", fleet.folders[id], "--channel", f"127.0.0.1:{proxy.port}"]
    fleet.procs[id] = fleet.spawn(str(id), args)
    fleet.until(lambda: fleet.get(id, "/v1/status")["radio"] == "attached", "it has no radio")
    fleet.play(1)
    tool("order", fleet.folders[sender], "Cross the wash", "--to", id, "--last-run", 5)
    fleet.play(3)
    fleet.report(id, 3)
    if not control:
        proxy.is_open.clear()
    fleet.play(9)
    time.sleep(20)
    inbox = json.loads(tool("inbox", fleet.folders[id], "--json"))
    told = [data for name, _, data in events(fleet.folders[id], "0", 3) if name == "order"]
    if len(inbox) != 1 or len(told) != 1:
        raise SetupError(f"the inbox has {inbox}, and the events {told}")
    fields = ("age", "expired", "stale")
    listed, event = [{name: it[0].get(name, False) for name in fields} for it in (inbox, told)]
    return event["stale"] or event["expired"], (
        f"after run 9, of an order until run 5, the event says {event} and `inbox` {listed}; "
        f"the alarms are {fleet.get(id, '/v1/status')['alarms']}"
    )


case(play, algorithms=("census", "orders"))
