"""On the virtual clock, a rover is given an epoch that cuts the period from 600 s to 60 s with run
5. It is out of reach for runs 2 to 7. CONTROL=1 keeps the period in the new epoch."""

from calendars import announce, keys_at, watch
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    other, via = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, via, 2)
    announce(fleet, via, 5, None if control else 60)
    fleet.cut([via])
    watch(fleet, other, 6)
    fleet.cut()
    seen = watch(fleet, other, 6)
    return [] in seen.values(), f"runs excluded {seen}, and keys are at {keys_at(fleet, other)}"


case(play, rovers=6)
