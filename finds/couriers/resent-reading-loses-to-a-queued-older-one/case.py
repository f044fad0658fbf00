"""The rover is off, and its gateway has queued a priority of 1. The MQTT client then sets 2. The
gateway is killed before it has read that message, so the client sends it again. In the control the
gateway is killed after it has read it."""

import signal
import time

from dates import Call, Site, case


def play(site: Site, control: bool) -> tuple[bool, str]:
    site.start_gateway(3)
    site.step(2, pause=0.3)
    site.fleet.stop(3)
    site.send(3, "input", field="priority", set=1, key="older")
    if not control:
        site.gateways[3].send_signal(signal.SIGSTOP)
    newer = Call(site.sender().set, "priority", 2, key="newer")
    time.sleep(1)
    site.gateways[3].kill()
    site.gateways[3].wait()
    site.start_gateway(3)
    site.await_fate("newer", "queued")
    site.fleet.start(3)
    site.step(4)
    value = site.counted("priority")
    return value == 2, f"the newer reading is {newer.last(2)}, and runs count priority {value}"


case(play)
