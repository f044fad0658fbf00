"""Usage: record.py OUT SEED RUNS SIDE [OPTION...]. Records one twin, as real processes.

The seed gives the floor, the default fence, 50 posts and the fence's faults. Each twin has keys of
its own. SIDE `calm` has idle rovers in one camp. On `wild` they drive, leave the floor, take
inputs, send orders, fail, lose stores, sleep through results, and at times lose their quorum.

| Option | Does |
|---|---|
| `own-faults` | Draws the fence's faults anew for each side |
| `outage` | Makes each of those a loss of power |
| `flood` | Also cuts the power of all within 900 m of a cell, as its contests begin |
| `parked` | Parks three rovers |
| `long` | Has 6 km of floor and 60 rovers, and not 1.5 km and 20 |
| `deaf` | Makes the posts 8 dB deafer, which must leak |
| `--NAME=VALUE` | Goes to `plan` |
"""

from __future__ import annotations

import math
import pickle
import random
import sys
from pathlib import Path

import numpy as np
from fleet import tool
from rival import planned
from tapped import Tapped, judged, put_posts, rows, scatter

OUT, SEED, RUNS, SIDE = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
OPTIONS = sys.argv[5:]


def digest(path: Path) -> dict[str, np.ndarray]:
    """A tap's rows, and the statistics of its distinct frames."""
    heard, frames = [], {}
    for line in path.read_text().splitlines()[1:]:
        slot, post, length, frame = line.split(",")
        first = frames.setdefault((slot, frame), int(post))
        heard.append(int(slot) << 28 | int(post) << 20 | first << 12 | int(length))
    path.unlink()
    data = [bytes.fromhex(it[1]) for it in frames]
    ends = b"".join(it[:8] + it[-8:] for it in data if len(it) >= 8)
    return {
        "rows": np.array(sorted(heard), np.int64),
        "bytes": np.bincount(np.frombuffer(b"".join(data), np.uint8), minlength=256),
        "ends": np.frombuffer(ends, np.uint64),
    }


def play(home: Path) -> tuple[bool, str]:
    rng = random.Random(SEED)
    points, count = (13, 60) if "long" in OPTIONS else (4, 20)
    line = [(500 * it, rng.randrange(-200, 200)) for it in range(points)]
    choices = [it for it in OPTIONS if it.startswith("--")]
    choices += ["--algorithms=census,orders", *["--park=0,1,2"] * ("parked" in OPTIONS)]
    mesh = planned(home, line, [(10 + it, line[0][1]) for it in range(count)], *choices)
    cells = [(float(it[1]), float(it[2])) for it in rows(mesh) if it[4] == "listener"]
    near = [(20, line[0][1]), *rng.sample(cells, min(19, len(cells)))]
    while len(near) < 35:
        near.append(tuple(it + rng.uniform(-400, 400) for it in rng.choice(cells)))
    put_posts(mesh, near + scatter(mesh, 15, 300, SEED))
    if "deaf" in OPTIONS:
        toml = mesh / "scenario.toml"
        toml.write_text(toml.read_text() + "\n[impairments]\ndeaf_db = 8.0\n")
    fleet = Tapped(home / "twin", mesh, 64).up()
    fence = [int(it[0]) for it in rows(mesh) if it[4]]
    rovers = [it for it in fleet.rovers if it not in fence]
    public = random.Random(f"fence {SEED} {SIDE * ('own-faults' in OPTIONS)}")
    secret = random.Random(f"rovers {SEED}")
    starts = [it[1] for it in fleet.blocks] + [fleet.slots]
    back: dict[int, tuple[int, int]] = {}

    def strike(id: int, kind: str) -> None:
        if kind == "outage":
            fleet.steer({"cut-power": [id]})
        getattr(fleet, kind if kind in ("stop", "pause") else "kill")(id)
        if kind == "wipe":
            fleet.wipe(id)

    with OUT.open("wb") as out:
        pickle.dump({"phases": fleet.phases(), "fence": len(fence), "rovers": count}, out)
        for run in range(RUNS):
            faults = []  # The slot, the station, the kind, and when it ends.
            kinds = ["outage"] if "outage" in OPTIONS else ["kill", "stop", "pause"]
            for id in (it for it in fence if public.random() < 0.05):
                until = (run + 1, public.choice(starts))
                faults.append((public.choice(starts), id, public.choice(kinds), until))
            if "flood" in OPTIONS:
                at, slot = public.choice(cells), fleet.slot_of("entries")
                wet = [it for it in fence if math.dist(fleet.places[it], at) < 900]
                faults += [(slot, it, "outage", (run, fleet.slots)) for it in wet]
            if SIDE == "wild":
                share, slots = secret.choice([0.03] * 9 + [0.6]), secret.sample(starts, 3)
                for id in (it for it in rovers if secret.random() < share):
                    away = 1 if share > 0.5 else secret.choice([1, 1, 1, 2, 5, 20])
                    kind = secret.choice(["kill", "stop", "pause", "wipe", "outage"])
                    faults.append((secret.choice(slots), id, kind, (run + away, slots[0])))
            due = {slot for when, slot in back.values() if when == run}
            for slot in sorted(due | {it[0] for it in faults} | {fleet.slots}):
                fleet.play(run, slot)
                for id in [id for id, when in back.items() if when == (run, slot)]:
                    (fleet.resume if id in fleet.paused else fleet.start)(id)
                    fleet.get(id, "/v1/status")
                    del back[id]
                for when, id, kind, until in faults:
                    if when == slot and id not in back:
                        strike(id, kind)
                        back[id] = until
            up = [it for it in fleet.rovers if it not in back]
            told = [fleet.call(it, "GET", f"/v1/runs/{run}")[1].get("status") for it in up]
            tap = digest(fleet.home / "air" / "tap" / f"run-{run}.csv")
            pickle.dump({**tap, "committed": "committed" in told, "faults": faults}, out)
            out.flush()
            for id in secret.sample(up, min(6, len(up))) if SIDE == "wild" else ():
                fleet.limit_disk(id, None)
                fleet.call(id, "POST", "/v1/inputs", {"add": secret.choice([1, 999, 3_000_000])})
                if secret.random() < 0.3:
                    fleet.call(id, "POST", "/v1/orders", {"text": "x" * secret.randrange(1, 400)})
                if id in rovers:
                    fleet.limit_disk(id, 0 if secret.random() < 0.05 else None)
                    off = secret.choice([60] * 6 + [200, 900])
                    place = (it + secret.uniform(-off, off) for it in secret.choice(cells))
                    tool("steer", fleet.home / "air", "move", id, "--", *place)
    return True, f"{RUNS} runs are in {OUT}"


judged(play)
