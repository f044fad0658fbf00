"""On the virtual clock, a rover is out of reach for runs 2 to 9. The period falls from 600 s to
60 s with run 5. CONTROL=1 keeps the period in the new epoch."""

from calendars import announce, keys_at, watch
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, via, 2)
    fleet.cut([id])
    announce(fleet, via, 5, None if control else 60)
    watch(fleet, via, 8)
    fleet.cut()
    seen = watch(fleet, via, 10)
    return [] in seen.values(), f"runs excluded {seen}, and its keys are at {keys_at(fleet, id)}"


case(play, rovers=6)
