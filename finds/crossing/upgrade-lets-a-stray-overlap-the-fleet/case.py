"""Two relays miss a move that 0.12.0 makes. After the upgrade their runs end later."""

import json
from itertools import accumulate
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged, put_posts
from upgraded import NEW, Upgraded, plan, said

OLD, LENGTH = "quiet-mesh-0.12.0", 4000


def on_air(fleet: Upgraded, run: int) -> list[tuple[float, str]]:
    """The seconds from its start, and the phase, of each slot of a run that the post heard."""
    said(fleet.release, "steer", fleet.home / "air", "hold", run, "--wait")
    phases, kinds = fleet.air()["timing"]["timetable"]["phases"], fleet.phases()
    lengths = (it["slot_ns"] for it in phases for _ in range(it["blocks"] * it["block_slots"]))
    starts = list(accumulate(lengths, initial=0))
    return sorted((starts[it[0]] / 1e9, kinds[it[0]]) for it in fleet.tap(run))


def play(home: Path) -> tuple[bool, str]:
    rovers = [(LENGTH / 2 + 100 * it, 20) for it in range(4)]
    mesh = plan(OLD, home, [(0, 0), (LENGTH, 0)], rovers, "--radio", "sx1262-sf5")
    put_posts(mesh, [(LENGTH, 0)])
    fleet = Upgraded(OLD, home / "a", mesh, "--unfenced")
    fleet.up()
    fleet.through(0)
    moved, *_, a, b = sorted(fleet.relays, key=lambda it: fleet.places[it])
    x, y = fleet.places[moved]
    (home / "built.csv").write_text(f"id,x_m,y_m\n{moved},{x + 6},{y}\n")
    fleet.stop(a, b)
    move = ["--built", home / "built.csv", "--via", fleet.folders[0]]
    said(OLD, "fleet", "move", fleet.roster, *move)
    roster = json.loads((fleet.roster / "epoch-1" / "roster.json").read_text())
    first, shift = roster["first_run"], roster["shift_ns"] / 1e9
    if fleet.through(first)["status"] != "committed":
        raise SetupError("the move did not commit")
    # The channel plays one epoch at a time, so the fleet and the strays take turns on it.
    heard = []
    for nth, group in enumerate([list(fleet.procs), [a, b]], 1):
        fleet.stop(*fleet.procs)
        fleet.kill_channel()
        for it in (fleet.home / "air").glob("*.json"):
            if nth == 2 and it.name != "clock.json":
                it.unlink()
        fleet.release = OLD if CONTROL else NEW
        fleet.start_channel()
        fleet.start(*group)
        heard.append(on_air(fleet, first + nth))
    if fleet.get(a, "/v1/status")["epoch"] != 0:
        raise SetupError("the stray has the move")
    begins, ends = shift + heard[0][0][0], heard[1][-1][0]
    frames = sum(at >= begins for at, _ in heard[1])
    struck = sorted({kind for at, kind in heard[0] if shift + at <= ends})
    return not frames, (
        f"the strays are heard until {ends:.2f} s, and the fleet from {begins:.2f} s: "
        f"{frames} stray frames fall into {struck}"
    )


judged(play)
