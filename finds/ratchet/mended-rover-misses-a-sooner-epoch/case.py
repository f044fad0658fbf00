"""A rover that has erased its keys on a wrong clock is given an epoch for run 60, with its ratchet.
The operator brings that forward to run 9, and the rover is given this epoch too, with its ratchet.
CONTROL=1 leaves the first visit out."""

from calendars import announce, keys_at, mend_clock, play_wrong_clock, start_wrong_clock, watch
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, id, 2)
    start_wrong_clock(fleet, id, 100)
    play_wrong_clock(fleet, id, 103)
    mend_clock(fleet, id)
    for first_run in (60, 9):
        epoch = announce(fleet, via, first_run)
        watch(fleet, via, 3)
        if first_run == 9 or not control:
            tool("rekey", fleet.folders[id], "--catch-up", "--from", epoch)
    seen = watch(fleet, via, 12)
    return [] in seen.values(), f"runs excluded {seen}, and its keys are at {keys_at(fleet, id)}"


case(play, rovers=6)
