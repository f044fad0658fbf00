"""Rover 3 is being replaced. The MQTT client sends 5 just as the old hardware's last run starts, is
told `shut-out`, and repeats the key at the spare. In the control it sends three seconds later."""

import time
from pathlib import Path

from dates import Call, Site, case, need


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    site.start_gateway(3)
    sender = site.sender()
    f.submit(3, add=100)
    site.step(2)
    change = f.change("replace", "id:3")
    last = change["first_run"] - 1
    f.step(last - 1)
    f.play(last, 50)
    time.sleep(3 * control)
    first = Call(sender.add, 5, key="k").last()
    need(first == "refused (shut-out)", first)
    f.play(last)
    site.stop_gateway(3)
    f.join(Path(change["folders"][0]))
    f.until(lambda: f.get(3, "/v1/status"), "the spare did not start")
    site.start_gateway(3)
    repeat = Call(sender.add, 5, key="k")
    site.step(5, pause=1)
    total = site.counted()
    return total == 105, f"at the spare it is {repeat.last()}, and the tally is {total}"


case(play)
