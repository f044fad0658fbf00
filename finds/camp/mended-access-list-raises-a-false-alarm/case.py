"""As 0.11.0's manual allows, the gateway may only read `input` and `order`. The operator follows
its alarm, and lets it write them. With CONTROL=1 it may write them from the start."""

import time

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, acl = fleet.rovers[3], fleet.home / "acl"

    def allow(requests: str) -> None:
        own = ["runs/#", "alarms", "online", "cursor", "keys/#", "fate", "probe"]
        lines = ["topic #", "user gateway"]
        lines += [f"topic quiet-mesh/{it}" for it in ("result", "rows", "fence")]
        lines += [f"topic quiet-mesh/station/{id}/{it}" for it in own]
        lines += [f"topic {requests} quiet-mesh/station/{id}/{it}" for it in ("input", "order")]
        acl.write_text("\n".join([*lines, ""]))

    allow("readwrite" if control else "read")
    with Base(fleet, f"acl_file {acl}") as camp:
        camp.start_gateway(id, "--mqtt-user", "gateway")
        camp.send(id, "input", add=5, key="a")
        camp.play(0, 2)
        camp.await_fate("a", "counted")
        camp.comes(lambda: camp.alarms(id), 20)
        before = camp.alarms(id)
        allow("readwrite")
        camp.reload()
        time.sleep(15)
        after = camp.alarms(id)
        return not after, f"before the change {before}, and after it {after}"


case(play, rovers=6)
