"""In the second season a rover counts 100. Runs later, the MQTT client corrects that by 30 while
its broker is away for six seconds. Its last call was in the first season. In the control the
broker stays up."""

import time

from dates import Call, Site, case, need


def play(site: Site, control: bool) -> tuple[bool, str]:
    site.start_gateway(3)
    sender = site.sender()
    first = Call(sender.add, 5, key="first-season")
    site.step(2)
    need(first.last() == "counted", first.end)
    site.second_season()
    site.send(3, "input", add=100, key="miscounted")
    site.step(3)
    need(site.counted() == 100, "the input was not counted")
    if not control:
        site.stop_broker()
    fix = Call(sender.add, -30, key="fix")
    time.sleep(6)
    if not control:
        site.start_broker()
    site.comes(lambda: site.fates("fix") or not fix.is_alive(), 25)
    site.step(2)
    total = site.counted()
    return total == 70, f"the correction is {fix.last()}, and the tally is {total}"


case(play)
