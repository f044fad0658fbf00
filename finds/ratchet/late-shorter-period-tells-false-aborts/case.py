"""On the real clock, a rover is given an epoch that cuts the period from 4 s to 2 s with run 6. It
is out of reach until run 9. CONTROL=1 leaves it in reach."""

import csv

from calendars import announce
from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    other, via = fleet.rovers[0], fleet.rovers[3]
    played = {0, 1}

    def reaches(run: int) -> bool:
        played.add(fleet.now()[0])
        return max(played) >= run

    fleet.play(1)
    fleet.report(via, 1)
    announce(fleet, via, 6, 2)
    if not control:
        fleet.cut([via])
    fleet.steer({"hold-at": {"At": {"run": 500, "slot": 0}}})
    fleet.until(lambda: reaches(9), "the clock stood", 50)
    fleet.cut()
    fleet.until(lambda: reaches(21), "the clock stood", 50)
    if fleet.get(other, "/v1/status")["last_commit"]["epoch"] != 1:
        raise SetupError("no run of the new epoch committed")
    rows = csv.DictReader(tool("result", fleet.folders[other], "--all", "--csv").splitlines())
    unplayed = set(range(21)) - played
    wrong = {it["run"]: it["status"] for it in rows if int(it["run"]) in unplayed}
    return "aborted" not in wrong.values(), f"numbers that no run had are exported as {wrong}"


case(play, rovers=6, clock="real", period_s=4)
