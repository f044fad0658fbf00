"""Every station holds an epoch by hand for run 500. An announcement brings it forward to run 6
while one rover is switched off. CONTROL=1 leaves the epoch by hand out."""

import time

from calendars import announce, switch_on, watch
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    watch(fleet, id, 2)
    if not control:
        fleet.new_epoch(500)
    watch(fleet, id, 1)
    fleet.stop(id)
    announce(fleet, via, 6)
    watch(fleet, via, 5)
    switch_on(fleet, id)
    seen: dict[int, object] = {}
    for _ in range(14):
        time.sleep(0.7)
        seen |= watch(fleet, via, 1)
    clock = fleet.get(id, "/v1/status")["clock"]
    return [] in seen.values(), f"runs excluded {seen}, and its clock is {clock}"


case(play, rovers=6)
