"""Usage: across_epochs.py RELEASE FAULT FROM TO. Exits 1 if a relay's fault shows an epoch.

FAULT is kill, wipe, pause, move or full. FROM and TO are RUN:PHASE, and run 0 is the epoch's first.
"""

from __future__ import annotations

import collections
import sys
import time
from pathlib import Path

from rival import Tap
from tapped import judged, put_posts, scatter
from upgraded import Upgraded, brief, plan, said

RELEASE, FAULT, FROM, TO = sys.argv[1:]
FIRST = 3


def reach(fleet: Upgraded, when: str) -> None:
    run, phase = when.split(":")
    if phase == "end":
        fleet.through(FIRST + int(run))
    else:
        fleet.play(FIRST + int(run), fleet.slot_of(phase))


def twin(home: Path, mesh: Path, has_theft: bool) -> tuple[list[str], list[Tap]]:
    fleet = Upgraded(RELEASE, home, mesh)
    fleet.up()
    fleet.through(0)
    fleet.kill(4)
    if has_theft:
        print(said(RELEASE, "fleet", "stolen", fleet.roster, 4, "--via", fleet.folders[0])[:200])
    relay = fleet.relays[3]
    reach(fleet, FROM)
    if FAULT == "move":
        x, y = fleet.places[relay]
        said(RELEASE, "steer", home / "air", "move", relay, "--", x + 30, y)
    elif FAULT == "pause":
        fleet.pause(relay)
    elif FAULT == "full":
        fleet.limit_disk(relay, 0)
    else:
        fleet.kill(relay)
    if FAULT == "wipe":
        fleet.wipe(relay)
    reach(fleet, TO)
    if FAULT == "pause":
        fleet.resume(relay)
    elif relay not in fleet.procs:
        fleet.start(relay)
    fleet.until(lambda: fleet.get(relay, "/v1/status")["epoch"] == has_theft, "no epoch")
    time.sleep(2)
    fleet.attached([relay])
    print(brief(fleet.through(FIRST + 1)))
    phases = fleet.phases()
    fleet.down()
    return phases, [fleet.tap(it) for it in range(FIRST + 2)]


def play(home: Path) -> tuple[bool, str]:
    mesh = plan(RELEASE, home, [(0, 0), (500, 0)], [(50 + 100 * it, 20) for it in range(5)])
    put_posts(mesh, scatter(mesh, 50, 100))
    (phases, a), (_, b) = (twin(home / str(it), mesh, it) for it in (False, True))
    found = [dict(collections.Counter(phases[it[0]] for it in x ^ y)) for x, y in zip(a, b)]
    return a == b, f"{sys.argv[1:]}: {found}"


judged(play)
