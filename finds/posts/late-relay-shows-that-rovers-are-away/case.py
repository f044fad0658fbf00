"""A crew puts up a move's first relays, which have missed an epoch in their crates.

It gives each that epoch but the last, which is left to catch up from the notice. The twins differ
only in whether most rovers are still on the old floor, or have driven ahead to the new one.
"""

import time
from pathlib import Path

from fleet import SetupError, tool
from rival import Tap, accuracy, planned, write_places
from tapped import CONTROL, Tapped, judged, put_posts, rows

RUNS = 6
SETTLING = 10  # Catching up takes from two to five runs.


def season(home: Path, mesh: Path, have_left: bool) -> list[Tap]:
    fleet = Tapped(home, mesh)
    fleet.up().play(1)
    moved = fleet.change("move", "--ground", write_places(home / "new.csv", [(5000, 0), (8500, 0)]))
    fleet.play(moved["first_run"] + 1)
    run = fleet.change("add", write_places(home / "added.csv", [(9, 9)]))["first_run"] + 1
    fleet.play(run)
    for id in range(6) if have_left else ():
        tool("steer", home / "air", "move", id, 5000 + 100 * id, 0)
    xs = {int(it[0]): float(it[1]) for it in rows(fleet.roster / "epoch-1" / "scenario")}
    outward = sorted(moved["new"], key=xs.__getitem__)
    last = next(it for it in outward if xs[it] > max(xs[old] for old in fleet.relays) + 1500)
    before = outward[: outward.index(last)]
    fleet.folders.update(moved["new"])
    for id in before:
        tool("rekey", fleet.folders[id], "--from", fleet.roster / "epoch-2", "--catch-up")
    fleet.start(*before)
    fleet.start(last, wait=False)
    fleet.until(lambda: fleet.get(last, "/v1/status")["radio"] != "connecting", "no start")
    time.sleep(2)  # The channel refuses its timing, and then lets it overhear.
    if 2 * (len(outward) - len(before) - 1) < len(outward) + len(fleet.relays):
        raise SetupError("under half of the relays are in their crates")
    fleet.play(run + SETTLING + RUNS)
    epoch = fleet.get(last, "/v1/status")["epoch"]
    print(f"relay {last} is in epoch {epoch}; {len(before) + 1} of {len(outward)} new ones are up")
    fleet.down()
    return [fleet.tap(run + SETTLING + 1 + it) for it in range(RUNS)]


def play(home: Path) -> tuple[bool, str]:
    mesh = planned(home, [(0, 0), (900, 0)], [(50 + 100 * it, 10) for it in range(9)])
    put_posts(mesh, [(200 * it, 50) for it in range(25)])
    a, b = season(home / "a", mesh, False), season(home / "b", mesh, not CONTROL)
    differing = [len(one ^ other) for one, other in zip(a, b)]
    return (
        a == b,
        f"rows in only one tap, by run: {differing}; the rival scores {accuracy(a, b):.0%}",
    )


judged(play)
