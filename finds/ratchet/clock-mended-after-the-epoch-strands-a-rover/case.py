"""A rover erases its keys on a clock that is 100 runs ahead. The operator then makes an epoch to
bring it back. The wrong clock counts one more run before the crew mends it, and gives the rover
that epoch with its ratchet. CONTROL=1 leaves that run out."""

from calendars import announce, keys_at, mend_clock, play_wrong_clock, start_wrong_clock, watch
from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, id, 2)
    start_wrong_clock(fleet, id, 100)
    play_wrong_clock(fleet, id, 103)
    epoch = announce(fleet, via, 5)
    watch(fleet, via, 4)
    if not control:
        play_wrong_clock(fleet, id, 104)
    mend_clock(fleet, id)
    catch_up = ["rekey", fleet.folders[id], "--catch-up", "--from"]
    try:
        said = tool(*catch_up, epoch).strip()
    except SetupError as refusal:
        if control or "make another epoch" not in str(refusal):
            raise
        said = tool(*catch_up, announce(fleet, via, fleet.now()[0] + 4)).strip()
    seen = watch(fleet, via, 10)
    return [] in seen.values(), f"{said}. Runs excluded {seen}. Keys: {keys_at(fleet, id)}"


case(play, rovers=6)
