"""Usage: twins.py SEED RUNS [OPTION...]. Exits 1 if two fleets' taps differ.

Both have one fence, and the same crashes and pauses of it, at any block. The idle fleet's rovers
stand in one camp. The busy one's drive, take inputs, send orders and fail.

| Option | Does |
|---|---|
| `storm` | Strikes about a third of the fence in each run, and not a tenth |
| `outage` | Cuts the power of two of its stations in each run |
| `hairpin` | Folds the floor |
| `parked` | Parks three rovers |
| `changes` | Makes epochs in the busy fleet alone, and spares the fence while they spread |
| `both` | Makes the same changes in both fleets, whatever is down |
"""

from __future__ import annotations

import collections
import random
import sys
import time
from pathlib import Path

from fleet import SetupError, tool
from rival import Place, planned
from tapped import Tapped, judged, put_posts, rows, scatter

SEED, RUNS, OPTIONS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
Row = tuple[int, int, int, tuple[str, str]]


def sound(fleet: Tapped, run: int) -> set[Row]:
    """Each row, with the first slot and post that had the same bytes."""
    first: dict[str, tuple[str, str]] = {}
    path, found = fleet.home / "air" / "tap" / f"run-{run}.csv", set()
    for line in path.read_text().splitlines()[1:]:
        slot, post, length, frame = line.split(",")
        found.add((int(slot), int(post), int(length), first.setdefault(frame, (slot, post))))
    path.unlink()
    return found


def heal(fleet: Tapped, id: int) -> None:
    if id in fleet.paused:
        fleet.resume(id)
    else:
        fleet.start(id)


def change(fleet: Tapped, rng: random.Random, rovers: list[int], via: int, run: int) -> int:
    kind = rng.choice(["stolen", "replace", "season"])
    if kind == "season":
        count = len(list(fleet.roster.glob("epoch-*")))
        last = fleet.roster / f"epoch-{count}" if count else fleet.roster
        out = fleet.roster / f"epoch-{count + 1}"
        options = ["--first-run", run + 3, "--new-season", "--over-the-air"]
        tool("provision", last / "scenario", "--after", last, "--out", out, *options)
        tool("rekey", fleet.folders[via], "--from", out)
        return run + 3
    victim = rovers.pop()
    fleet.rovers.remove(victim)
    if victim in fleet.procs:
        fleet.kill(victim)
    return int(fleet.change(kind, victim, via=via)["first_run"])


def season(home: Path, mesh: Path, is_busy: bool) -> list[tuple[list[str], set[Row], list[str]]]:
    fleet = Tapped(home, mesh)
    fleet.up()
    public, secret = random.Random(SEED), random.Random(f"rovers {SEED}")
    fence = [int(it[0]) for it in rows(mesh) if it[4]]
    cells = [(float(it[1]), float(it[2])) for it in rows(mesh) if it[4] == "listener"]
    rovers = [it for it in fleet.rovers if it not in fence]
    played, outcomes, first_run = [], "", 0

    def is_down(id: int) -> bool:
        return id not in fleet.procs or id in fleet.paused

    for run in range(RUNS):
        events, phases = [], fleet.phases() + ["deadline"]
        is_calm = "changes" in OPTIONS and run < first_run - 1
        starts = [it[1] for it in fleet.blocks]
        slots = {*public.sample(starts[:9], 3), *public.sample(starts, 3)}
        for slot in sorted(slots | {*public.sample(starts[-20:], 4), fleet.slots}):
            fleet.play(run, slot)
            for id in () if is_calm else fence:
                if is_down(id) and public.random() < 0.4:
                    heal(fleet, id)
                    events.append(f"heal {id} {phases[slot]}@{slot}")
                elif not is_down(id) and public.random() < (0.035 if "storm" in OPTIONS else 0.01):
                    kind = public.choice(["kill", "stop", "pause"])
                    getattr(fleet, kind)(id)
                    events.append(f"{kind} {id} {phases[slot]}@{slot}")
            if "outage" in OPTIONS and slot == sorted(slots)[2]:
                for id in public.sample([it for it in fence if not is_down(it)], 2):
                    fleet.steer({"cut-power": [id]})
                    fleet.kill(id)
            for id in rovers if is_busy else ():
                if is_down(id) and secret.random() < 0.4:
                    heal(fleet, id)
                elif not is_down(id) and secret.random() < 0.01:
                    kind = secret.choice(["kill", "stop", "pause", "wipe"])
                    getattr(fleet, kind.replace("wipe", "kill"))(id)
                    if kind == "wipe":
                        fleet.wipe(id)
        fleet.play(run)
        # A pause across an epoch's start is known to be heard.
        for id in fleet.paused & {*fence} if "changes" in OPTIONS else ():
            fleet.resume(id)
            time.sleep(0.3)
        played.append((phases, sound(fleet, run), events))
        up = [it for it in fleet.rovers if not is_down(it)]
        reports = [fleet.call(it, "GET", f"/v1/runs/{run}")[1] for it in up]
        outcomes += "C" if any(it.get("status") == "committed" for it in reports) else "a"
        for id in secret.sample(up, min(10, len(up))) if is_busy else ():
            fleet.limit_disk(id, None)
            fleet.call(id, "POST", "/v1/inputs", {"add": secret.choice([1, 1000, 30_000_000])})
            if secret.random() < 0.3:
                fleet.call(id, "POST", "/v1/orders", {"text": "x" * secret.randrange(1, 100)})
            if id in rovers:
                fleet.limit_disk(id, 0 if secret.random() < 0.1 else None)
                place = (it + secret.uniform(-190, 190) for it in secret.choice(cells))
                tool("steer", home / "air", "move", id, "--", *place)
        if run > first_run and {"changes", "both"} & {*OPTIONS}:
            for id in filter(is_down, fence if "changes" in OPTIONS else []):
                heal(fleet, id)
            time.sleep(0.3)
            via, seed = public.choice([it for it in fence if not is_down(it)]), public.random()
            first_run = run + 3
            try:
                if is_busy or "both" in OPTIONS:
                    outcomes += f"({change(fleet, random.Random(seed), rovers, via, run)})"
            except SetupError as error:
                outcomes += f"(refused: {str(error)[-60:]})"
    fleet.down()
    print("busy" if is_busy else "idle", outcomes)
    return played


def play(home: Path) -> tuple[bool, str]:
    rng = random.Random(SEED)
    line: list[Place] = [(500 * it, rng.randrange(-200, 200)) for it in range(5)]
    if "hairpin" in OPTIONS:
        gap = rng.randrange(200, 700)
        line = [(0, 0), (1000, 0), (1000, gap), (0, gap)]
    options = ["--algorithms", "census,orders", *["--park", "0,1,2"] * ("parked" in OPTIONS)]
    camp = [(10 + 3 * it, line[0][1]) for it in range(17)]
    mesh = planned(home, line, line[1:4] + camp, *options)
    cells = [(float(it[1]), float(it[2])) for it in rows(mesh) if it[4] == "listener"]
    put_posts(mesh, cells + scatter(mesh, 40, 100, SEED))
    idle, busy, differing = season(home / "a", mesh, False), season(home / "b", mesh, True), 0
    for run, ((phases, a, events), (_, b, _)) in enumerate(zip(idle, busy)):
        if a != b:
            differing += 1
            print(run, dict(collections.Counter(phases[it[0]] for it in sorted(a ^ b))))
            print("  slots:", *(sorted({it[0] for it in side})[:12] for side in (a - b, b - a)))
            print("  before:", idle[run - 1][2][-8:], "\n  in it:", events)
    return not differing, f"seed {SEED} {OPTIONS}: {differing} of {RUNS} runs differ"


judged(play)
