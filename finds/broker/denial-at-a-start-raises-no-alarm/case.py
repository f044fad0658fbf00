"""A gateway starts while the access list lets it write and not read. An input is published, and
the list is mended."""

import time

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, rules = fleet.rovers[3], fleet.home / "access"

    def allow(rights: str) -> None:
        rules.write_text(f"topic readwrite #\nuser gateway\ntopic {rights} #\n")

    allow("readwrite")
    with Base(fleet, f"acl_file {rules}") as camp:
        camp.start_gateway(id, "--mqtt-user", "gateway")
        camp.send(id, "input", add=1, key="first")
        camp.play(0, 1)
        camp.stop_gateway(id)
        allow("readwrite" if control else "write")
        camp.reload()
        camp.start_gateway(id, "--mqtt-user", "gateway")
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "second"})
        time.sleep(15)
        allow("readwrite")
        camp.reload()
        time.sleep(12)
        camp.send(id, "input", add=10, key="third")
        camp.play(2, 5)
        total, alarms = fleet.report(id, 5)["result"]["season_sum"], camp.alarms(id)
        return total == 16 or bool(alarms), f"16 were sent, {total} counted; alarms: {alarms}"


case(play)
