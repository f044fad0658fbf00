"""A fleet of 0.12.0 is in its second season. Rover 3 is stopped for the upgrade, and the new
`submit` waits there with a correction. In the control the fleet was upgraded before that stop."""

import os
import shutil

from dates import Site, case
from resends import Client

RELEASE = os.environ.get("RELEASE")
PROGRAM = shutil.which(f"quiet-mesh-{RELEASE}" if RELEASE else "quiet-mesh")


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    site.second_season()
    f.submit(3, add=100)
    f.step(11)
    if control:
        site.upgrade()
    f.stop(3)
    args = ["submit", f.folders[3], "--add", "-30", "--key", "fix", "--wait", "--timeout", "60"]
    fix = Client(f, PROGRAM, *args)
    f.until(lambda: "trying again" in fix.text(), "the client does not wait")
    site.upgrade()
    site.step(3)
    total = site.counted()
    return total == 70, f"the tally is {total}. submit: {fix.last()}"


case(play, "0.12.0")
