"""A reloaded access list lets inputs be written, and no longer lets the gateway read them."""

import time

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, rules = fleet.rovers[3], fleet.home / "access"
    own = f"quiet-mesh/station/{id}"
    written = [f"quiet-mesh/{it}" for it in ("result", "rows", "fence")]
    written += [
        f"{own}/{it}" for it in ["runs/+", "alarms", "online", "cursor", "keys/+", "probe", "fate"]
    ]

    def allow(*topics: str) -> None:
        lines = ["topic readwrite #", "user gateway", *(f"topic readwrite {it}" for it in topics)]
        rules.write_text("\n".join([*lines, ""]))

    allow(*written, f"{own}/input", f"{own}/order")
    with Base(fleet, f"acl_file {rules}") as camp:
        camp.start_gateway(id, "--mqtt-user", "gateway")
        camp.send(id, "input", add=1, key="first")
        camp.play(0, 1)
        if not control:
            allow(*written)
        camp.reload()
        camp.publish(f"{own}/input", {"add": 5, "key": "second"})
        time.sleep(25)
        allow(*written, f"{own}/input", f"{own}/order")
        camp.reload()
        camp.send(id, "input", add=10, key="third")
        camp.play(2, 5)
        total, alarms = fleet.report(id, 5)["result"]["season_sum"], camp.alarms(id)
        return total == 16 or bool(alarms), f"16 were sent, {total} counted; alarms: {alarms}"


case(play)
