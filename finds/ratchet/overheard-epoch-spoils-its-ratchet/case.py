"""A rover erases its keys on a clock that is 100 runs ahead, and the clock is mended. The fleet
then changes its period, and the rover overhears that epoch before the crew brings it with its
ratchet. With CONTROL=1 the crew comes first."""

from calendars import announce, keys_at, mend_clock, play_wrong_clock, start_wrong_clock, watch
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, id, 2)
    start_wrong_clock(fleet, id, 100)
    play_wrong_clock(fleet, id, 103)
    mend_clock(fleet, id)
    epoch = announce(fleet, via, 5, 1200)
    watch(fleet, via, 2 if control else 7)
    said = tool("rekey", fleet.folders[id], "--catch-up", "--from", epoch).strip()
    seen = watch(fleet, via, 10)
    return [] in seen.values(), f"{said}. Runs excluded {seen}. Keys: {keys_at(fleet, id)}"


case(play, rovers=6)
