"""A sender repeats an open order's key, at the gateway and in a later Python process, after the
rover's store is lost and a newer order has arrived."""

import json
import shutil
from contextlib import suppress

from camp import Camp
from fleet import Fleet, case, tool
from quiet_mesh import Station, Unconfirmed


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    to, gated, plain = fleet.rovers[:3]
    with Camp(fleet) as camp:

        def order(text: str, key: str) -> None:
            camp.send(gated, "order", text=text, to=to, key=key)
            camp.await_fate(key, "waiting", "carried", "delivered", "unknown")
            with suppress(TimeoutError, Unconfirmed):
                station = Station(fleet.folders[plain], timeout=0.5, state=fleet.home / "notes")
                station.order(text, to=to, key=key)

        camp.start_gateway(gated)
        camp.play(0, 2)
        order("Go north", "older")
        if not control:
            camp.stop_gateway(gated)
            shutil.rmtree(fleet.folders[gated] / "gateway")
            fleet.kill(gated, plain)
            fleet.wipe(gated)
            fleet.wipe(plain)
            fleet.start(gated, plain)
            camp.start_gateway(gated)
        camp.play(3, 4)
        order("Return to camp", "newer")
        camp.play(5, 8)
        order("Go north", "older")
        camp.play(9, 13)
        inbox = json.loads(tool("inbox", fleet.folders[to], "--json"))
        seen = {
            way: [(it["text"], it["given"]) for it in inbox if it["from"] == id]
            for way, id in [("gateway", gated), ("Python", plain)]
        }
        is_right = all(it[-1][0] == "Return to camp" for it in seen.values())
        return is_right, f"'Go north' was given for run 3; the inbox has, with `given`, {seen}"


case(play, algorithms=("census", "orders"))
