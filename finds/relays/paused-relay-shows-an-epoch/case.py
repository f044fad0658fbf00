"""Twin fleets have one relay paused across the start of run 4. In one, a rover's theft begins there."""

import collections
import time
from pathlib import Path

from fleet import SetupError
from plays import short
from tapped import CONTROL, Tapped, judged, put_posts, scatter


def play(home: Path) -> tuple[bool, str]:
    scenario, taps = short(home), []
    put_posts(scenario, scatter(scenario, 40, 300))
    for has_theft in (False, True):
        fleet = Tapped(home / str(has_theft), scenario).up()
        relay = fleet.relays[1]
        fleet.play(1)
        if has_theft and fleet.change("stolen", 8)["first_run"] != 4:
            raise SetupError("the theft does not begin with run 4")
        run = 5 if CONTROL else 4
        fleet.play(run - 1, fleet.slot_of("notice"))
        fleet.pause(relay)
        fleet.play(run, 1)
        fleet.resume(relay)
        time.sleep(3)  # The clock stands, so the relay has all the time that it needs.
        fleet.play(6)
        taps.append({(it, *row) for it in range(7) for row in fleet.tap(it)})
        phases = fleet.phases()
        fleet.down()
    rows = collections.Counter((it[0], phases[it[1]]) for it in taps[0] ^ taps[1])
    return not rows, f"rows in only one tap, by run and phase: {dict(rows)}"


judged(play)
