"""Stops a fleet of 0.10.0 with replacements, upgrades it, and replaces more rovers.

Usage: stopped_upgrade.py ROVERS FIRST_RUN
"""

import itertools
import sys

from fleet import Fleet, SetupError
from guards import case, replace, use_release

ROVERS, FIRST = map(int, sys.argv[1:3])


def told(fleet: Fleet, run: int) -> object:
    report = fleet.report(0, run)
    if report["status"] != "committed":
        return report["abort"]["reason"]
    return report["excluded"], report["result"]["season_sum"]


def play(fleet: Fleet, _: bool) -> tuple[bool, str]:
    fleet.up()
    for id in fleet.rovers:
        fleet.submit(id, add=1000 + id)
    total = sum(1000 + id for id in fleet.rovers)
    fleet.play(FIRST + 2)
    ids = itertools.cycle(fleet.rovers[1:])
    for done in range(2, 70, 2):
        run = replace(fleet, *itertools.islice(ids, 2))
        if told(fleet, run) == "motion-too-long":
            break
    else:
        raise SetupError("0.10.0 did not stop")
    fleet.play(run + 5)
    print(done, "replacements:", [told(fleet, run + it) for it in range(6)], flush=True)
    fleet.stop(*fleet.stations)
    fleet.kill_channel()
    use_release(fleet.home, None)
    fleet.up()
    run = fleet.now()[0]
    fleet.play(run + 12)
    after = [told(fleet, run + it) for it in range(1, 13)]
    print("upgraded:", after, flush=True)
    later = [told(fleet, replace(fleet, *itertools.islice(ids, 2))) for _ in range(12)]
    return after[-1] == later[-1] == ([], total), f"after each further pair: {later}"


case(play, release="0.10.0", first_run=FIRST, rovers=ROVERS)
