"""In the first season, `submit` waits with a correction while a rover's spare starts. It times out
before the spare's first commit, and is repeated with the options that it advises.

CONTROL=1 gives the correction just after the spare has started.
"""

import json

from fleet import Fleet, tool
from resends import case, need
from salts import Rover


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.stop()
    via = ["--via", fleet.folders[0], "--json"]
    change = json.loads(tool("fleet", "replace", fleet.roster, f"id:{rover.id}", *via))
    rover.play(change["first_run"] - 1 - rover.run)
    spare = fleet.home / change["folders"][0]
    if control:
        rover.start(spare)
    first = rover.submit("--add", -5, "--key", "k", "--timeout", 5)
    if not control:
        fleet.until(first.text, "submit did not begin")
        rover.start(spare)
    advice = first.last().partition("safe to offer again with ")[2].partition(":")[0]
    need(advice, first.text())
    rover.play(3)
    again = rover.submit("--add", -5, "--wait", *advice.split())
    rover.play(4, pause=0.7)
    said, tally = again.last()[:70], rover.counted()
    return tally == 95, f"100 - 5 is {tally}; the repeat with {advice} said {said!r}"


case(play)
