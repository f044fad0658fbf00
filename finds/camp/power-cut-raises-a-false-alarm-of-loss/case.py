"""A gateway dies with no word to the broker, as in a power cut, and is back 5 s later. One input
was published meanwhile. With CONTROL=1 the broker sees its connections end."""

import time

from broker import Base
from camp import a_port
from fleet import Fleet, case
from uplink import Uplink


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Base(fleet) as camp:
        link = Uplink(camp.port)

        def start() -> None:
            places = ["--mqtt", f"127.0.0.1:{link.port}", "--listen", f"127.0.0.1:{a_port()}"]
            camp.gateways[id] = fleet.spawn("gateway", ["gateway", fleet.folders[id], *places])

        start()
        camp.play(0, 1)
        fleet.until(lambda: 1 in camp.results(), "no result")
        time.sleep(4)
        link.passes_ends = control
        camp.gateways[id].kill()
        camp.gateways[id].wait()
        time.sleep(5)
        link.passes_ends = True
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "a"})
        start()
        camp.await_fate("a", "waiting")
        camp.play(2, 3, pause=2)
        camp.await_fate("a", "counted")
        alarms = [it for it in camp.alarms(id) if "may be lost" in it]
        return not alarms, f"the only input has counted, and the alarms of loss are {alarms}"


case(play, rovers=6)
