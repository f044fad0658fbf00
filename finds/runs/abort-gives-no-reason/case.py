"""Rover 2's disk is full in runs 3 to 6, which it plays to their ends. In the control it is cut off
instead."""

from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(2)
    fleet.report(2, 2)
    if control:
        fleet.cut([2])
    else:
        fleet.limit_disk(2, 0)
    fleet.play(6)
    reports = [fleet.report(2, run) for run in range(3, 7)]
    if any(it["status"] != "aborted" for it in reports):
        raise SetupError(str(reports))
    reasons = [it.get("abort", {}).get("reason") for it in reports]
    return all(reasons), f"the rover aborts runs 3 to 6, with the reasons {reasons}"


case(play, rovers=6)
