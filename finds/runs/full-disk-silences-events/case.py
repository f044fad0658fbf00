"""Rover 3's disk is full for runs 3 to 8, and run 4 carries an order to all. The events are
compared with what the same station answers for each run. In the control the disk is sound."""

import json
import time
from contextlib import suppress

from fleet import Fleet, SetupError, case, connect, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(2)
    fleet.report(3, 2)
    if not control:
        fleet.limit_disk(3, 0)
    fleet.play(3)
    fleet.order(0, text="Flood: leave the canyon")
    fleet.play(8)
    reports = [fleet.report(3, run) for run in range(9)]
    told = [it["run"] for it in reports if it["status"] in ("committed", "aborted")]
    if len(told) < 9 or not (reports[4].get("learned") or reports[4])["result"]["orders"]:
        raise SetupError(str(reports))
    text, limit = "", time.monotonic() + 8
    with connect(fleet.folders[3] / "api.sock", 4) as sock, suppress(TimeoutError):
        sock.sendall(b"GET /v1/events?from=0 HTTP/1.0\r\n\r\n")
        while time.monotonic() < limit and (data := sock.recv(1 << 16)):
            text += data.decode()
    runs, orders = text.count("event: run\n"), text.count("event: order\n")
    inbox = json.loads(tool("inbox", fleet.folders[3], "--json"))
    seen = f"the events have {runs} of 9 runs and {orders} of 1 orders, and `inbox` {len(inbox)}"
    return runs >= 9 and orders == len(inbox) == 1, seen


case(play, rovers=6, algorithms=["census", "orders"])
