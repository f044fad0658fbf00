"""Rover 3 has heard of the next season, and drives out of reach. It takes 50, which no run of the
old season counts. After that has closed, a client corrects the 50 by 30. In the control the
correction comes before the last run."""

import time

from dates import Site, case
from resends import Client
from tally import new_season


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    f.step(1)
    new_season(f, 9)
    f.step(5)
    f.cut([3])
    f.submit(3, add=50, key="miscounted")
    f.step(6 if control else 10)
    args = ["submit", f.folders[3], "--add", "-30", "--key", "fix", "--wait", "--timeout", "30"]
    fix = Client(f, "quiet-mesh", *args)
    time.sleep(1)
    f.step(11)
    f.cut()
    site.step(5)
    total = site.counted()
    return total == 20, f"the new season's tally is {total}. submit: {fix.last()}"


case(play)
