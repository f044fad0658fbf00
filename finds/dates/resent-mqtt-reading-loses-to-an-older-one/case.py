"""The rover has taken a priority of 1. Before the next run the MQTT client sets 2, and the gateway
is killed before it has read that message, so the client sends it again. In the control the gateway
is killed after it has read it."""

import signal
import time

from dates import Call, Site, case


def play(site: Site, control: bool) -> tuple[bool, str]:
    site.start_gateway(3)
    site.step(3)
    site.send(3, "input", field="priority", set=1, key="older")
    site.await_fate("older", "waiting")
    if not control:
        site.gateways[3].send_signal(signal.SIGSTOP)
    newer = Call(site.sender().set, "priority", 2, key="newer")
    time.sleep(1)
    site.gateways[3].kill()
    site.gateways[3].wait()
    site.start_gateway(3)
    site.await_fate("newer", "waiting", "refused", "unknown")
    site.step(2)
    value = site.counted("priority")
    return value == 2, f"the newer reading is {newer.last()}, and runs count priority {value}"


case(play)
