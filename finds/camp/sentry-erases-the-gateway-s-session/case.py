"""Mosquitto ties each client's id to its login, with `use_username_as_clientid`. Base camp sends 30
inputs while the gateway is up, and 5 while it is stopped. CONTROL=1 leaves that setting out."""

import time

from broker import Base
from camp import a_port
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, port = fleet.rovers[3], a_port()
    tied = [] if control else ["use_username_as_clientid true"]
    with Base(fleet, f"listener {port} 127.0.0.1", *tied) as camp:
        own = f"quiet-mesh/station/{id}"

        def start() -> None:
            before = len(camp.heard)
            args = ["gateway", fleet.folders[id], "--listen", f"127.0.0.1:{a_port()}"]
            args += ["--mqtt", f"127.0.0.1:{port}", "--mqtt-user", "gateway"]
            camp.gateways[id] = fleet.spawn(f"gateway-{id}", args)
            fleet.until(lambda: (f"{own}/online", True) in camp.heard[before:], "no gateway")

        start()
        camp.play(0, 1)
        for key in range(30):
            camp.publish(f"{own}/input", {"add": 1, "key": f"up-{key}"})
            time.sleep(0.3)
        camp.stop_gateway(id)
        for key in range(5):
            camp.publish(f"{own}/input", {"add": 100, "key": f"down-{key}"})
        start()
        camp.play(2, 5, pause=2)
        total = fleet.report(id, 5)["result"]["season_sum"]
        ends = camp.heard.count((f"{own}/online", False))
        seen = f"the sum is {total} of 530, and it went offline {ends} times: {camp.alarms(id)}"
        return total == 530, seen


case(play, rovers=6)
