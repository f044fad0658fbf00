"""Usage: floods.py SEED RUNS MODE [RELEASE [OPTION OF PLAN...]]

Plays twin fleets on 6 km of fence, with the same faults of relays. One's rovers do nothing.
The other's drive, take inputs, send orders, and are killed or wiped. Exits 1 if the taps differ,
a run has two results, a sum is wrong or a run is undone. MODE is `floods`, `pauses` or `moves`.
"""

from __future__ import annotations

import collections
import json
import random
import sys
from pathlib import Path

from fleet import Json
from tapped import judged, put_posts, rows, scatter
from upgraded import Upgraded, plan, said

SEED, RUNS, MODE = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
RELEASE, *OPTIONS = sys.argv[4:] or ["quiet-mesh"]
LENGTH = 6000


def move(fleet: Upgraded, id: int, x: float, y: float) -> None:
    said(RELEASE, "steer", fleet.home / "air", "move", id, "--", x, y)


def strike(fleet: Upgraded, run: int, draw: random.Random) -> str:
    """Plays a run with the faults that both twins have."""
    blocks = fleet.blocks[[it[0] for it in fleet.blocks].index("watch") : -1]
    first, second = sorted(draw.sample(range(len(blocks)), 2))
    x, width = draw.uniform(0, LENGTH), draw.choice([400, 1200, 1500, 2200])
    near = [it for it in fleet.relays if abs(fleet.places[it][0] - x) < width / 2]
    note = ""
    if MODE == "moves" and run % 4 == 2:
        moved = draw.sample(near, min(2, len(near)))
        for id in fleet.relays:
            steps = [-60, -25, 25, 60] if id in moved else [0]
            move(fleet, id, *(it + draw.choice(steps) for it in fleet.places[id]))
        note = f"moved {moved}"
    elif MODE != "moves" and run % 3:
        kind = "pause" if MODE == "pauses" else draw.choice(["flood", "break", "break", "kill"])
        if kind == "pause":
            near = draw.sample(fleet.relays, 6)
        fleet.play(run, blocks[first][1])
        if kind == "flood":
            fleet.cut(*([it] for it in near))
        elif kind == "break":
            fleet.cut([it for it in fleet.stations if fleet.places[it][0] < x])
        for id in near if kind in ("kill", "pause") else ():
            getattr(fleet, kind)(id)
        note = f"{kind} {x:.0f}/{width} at {blocks[first][0]} {first}"
        if kind == "pause" or draw.random() < 0.4:
            fleet.play(run, blocks[second][1])
            note += f" to {blocks[second][0]}"
        else:
            fleet.through(run)
        fleet.cut()
        fleet.start(*(it for it in near if it not in fleet.procs))
        for id in list(fleet.paused):
            fleet.resume(id)
    fleet.through(run)
    return note


def season(home: Path, mesh: Path, is_busy: bool, wrong: list[str]) -> list[Json]:
    fleet = Upgraded(RELEASE, home, mesh, "--unfenced")
    fleet.up()
    public, secret = random.Random(SEED), random.Random(f"secret {SEED}")
    tallies, taps, last = dict.fromkeys(fleet.rovers, 0), [], -1
    free = [int(it[0]) for it in rows(mesh) if it[3] == "rover" and not it[4]]
    for run in range(RUNS):
        for id in secret.sample(free, 6) if is_busy else ():
            amount = secret.randrange(10**6)
            fleet.submit(id, add=amount)
            tallies[id] += amount
            fleet.places[id] = (secret.uniform(0, LENGTH), secret.uniform(-45, 45))
            move(fleet, id, *fleet.places[id])
            if secret.random() < 0.3:
                said(RELEASE, "order", fleet.folders[id], "x" * secret.randrange(1, 100))
            elif secret.random() < 0.15:
                fleet.kill(id)
                if secret.random() < 0.5:
                    fleet.wipe(id)
                fleet.start(id)
        note = strike(fleet, run, public)
        wrong += [f"{id} ended" for id, it in fleet.procs.items() if it.poll() is not None]
        taps.append((fleet.phases(), fleet.tap(run)))
        reports = [fleet.report(it, run) for it in fleet.rovers]
        commits = [it for it in reports if it["status"] == "committed"]
        if len({json.dumps([it["result"], it["excluded"]]) for it in commits}) > 1:
            wrong.append(f"run {run} has two results")
        for it in commits[:1]:
            result = it["result"]
            if result["sum"] != sum(n for id, n in tallies.items() if id not in it["excluded"]):
                wrong.append(f"run {run} has a wrong sum")
            if (result.get("follows") or 0) < last:
                wrong.append(f"run {run} undoes {last}")
            last = run
            note += f"; {len(it['excluded'])} excluded, down {result['relays_down']}"
        if is_busy:
            print(f"run {run}: {len(commits)} commit; {note}", flush=True)
    fleet.down()
    return taps


def play(home: Path) -> tuple[bool, str]:
    rovers = [(100 + 250 * it, 20) for it in range(24)]
    options = ["--algorithms", "census,orders", *OPTIONS]
    mesh = plan(RELEASE, home, [(0, 0), (LENGTH, 0)], rovers, *options)
    listeners = [(float(it[1]), float(it[2])) for it in rows(mesh) if it[4] == "listener"]
    put_posts(mesh, listeners + scatter(mesh, 80, 100, SEED))
    wrong: list[str] = []
    twins = [season(home / str(it), mesh, it, wrong) for it in (True, False)]
    for run, ((phases, a), (_, b)) in enumerate(zip(*twins)):
        if a != b:
            where = collections.Counter((phases[it[0]], it[1]) for it in a ^ b)
            wrong.append(f"taps of run {run} differ: {where.most_common(3)}")
    return not wrong, f"{sys.argv[1:]}: {wrong}"


if __name__ == "__main__":
    judged(play)
