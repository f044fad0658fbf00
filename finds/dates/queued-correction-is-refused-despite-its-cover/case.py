"""Rover 3's station is off while a season begins. Its gateway queues 50, then -30, then -10. In the
control one correction of -40 stands for both."""

import time

from dates import Site, case
from tally import new_season


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    site.start_gateway(3)
    f.step(1)
    new_season(f, 7)
    f.step(4)
    f.kill(3)
    f.step(10)
    amounts = [50, -40] if control else [50, -30, -10]
    for amount in amounts:
        site.send(3, "input", add=amount, key=str(amount))
    f.start(3)
    site.await_fate("50", "waiting")
    time.sleep(1.5)
    site.step(4, pause=1.2)
    total, ends = site.counted(), {it: site.finals(str(it)) for it in amounts}
    return total == 10, f"the new season's tally is {total}: {ends}"


case(play)
