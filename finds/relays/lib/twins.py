"""Usage: PYTHONPATH=lib python3 lib/twins.py SEED [RUNS [OPTION...]]

Plays two fleets of real processes on one fence, with the same crashes and pauses of relays. One's rovers do nothing.
The other's drive, take inputs, send orders, and are killed, paused, wiped and cut off. Exits 1 if the taps differ.
Options: `epochs` changes both fleets via a relay, `secret-epochs` only the busy one, `parked` parks three rovers,
and `disks` fills the disks of half of the busy fleet's fence in each run. `calm` strikes no relay.
"""

import collections
import random
import sys
from pathlib import Path

from fleet import Json, SetupError, tool
from tapped import Tapped, judged, put_posts, rows, scatter

SEED, RUNS, OPTIONS = int(sys.argv[1]), int((sys.argv[2:] or [12])[0]), sys.argv[3:]


def sound(fleet: Tapped, run: int) -> set[Json]:
    """Each row, with the first post that heard the same bytes in that slot."""
    first, found = {}, set()
    for line in (fleet.home / "air" / "tap" / f"run-{run}.csv").read_text().splitlines()[1:]:
        slot, post, length, frame = line.split(",")
        found.add((int(slot), int(post), int(length), first.setdefault(frame, (slot, post))))
    return found


def season(home: Path, mesh: Path, is_busy: bool) -> list[Json]:
    fleet, public, secret = (
        Tapped(home, mesh, 12).up(),
        random.Random(SEED),
        random.Random(-SEED - 1),
    )
    fence = [int(it[0]) for it in rows(mesh) if it[4]]
    rovers = [it for it in fleet.rovers if it not in fence]
    taps, outcomes, next_change = [], [], 1

    def heal(id: int) -> None:
        fleet.resume(id) if id in fleet.paused else id in fleet.procs or fleet.start(id)

    def strike(id: int, rng: random.Random, may_wipe: bool) -> None:
        if id in fleet.procs and id not in fleet.paused:
            kind = rng.choice(["kill", "stop", "pause"] + ["wipe"] * may_wipe)
            getattr(fleet, "kill" if kind == "wipe" else kind)(id)
            kind == "wipe" and fleet.wipe(id)

    def is_down(id: int) -> bool:
        return id not in fleet.procs or id in fleet.paused

    for run in range(RUNS):
        for id in fence if is_busy and "disks" in OPTIONS and run > 0 else ():
            if id in fleet.procs:
                fleet.limit_disk(id, secret.choice([0, None]))
        fleet.play(run, 1)
        phases = fleet.phases()
        starts = [1] + [it for it in range(2, len(phases)) if phases[it] != phases[it - 1]]
        for slot in sorted(
            {
                1,
                *public.sample(starts[:8], 2),
                *public.sample(starts, 3),
                *public.sample(starts[-20:], 2),
            }
        ):
            fleet.play(run, slot)
            for id in fence:
                if is_down(id) and public.random() < 0.4:
                    heal(id)
                elif public.random() < 0.012 and "calm" not in OPTIONS:
                    strike(id, public, False)
            for id in rovers if is_busy else ():
                if is_down(id) and secret.random() < 0.4:
                    heal(id)
                elif secret.random() < 0.008:
                    strike(id, secret, True)
            if is_busy and secret.random() < 0.3:
                fleet.cut(
                    *[secret.sample(rovers, secret.randrange(1, len(rovers)))]
                    * (secret.random() < 0.2)
                )
        fleet.play(run)
        air = fleet.air()
        for id in (
            it for it in air["absent"] + air["unresponsive"] if it in fence and not is_down(it)
        ):
            print(
                f"run {run}: relay {id} is off the air, exit {fleet.procs[id].poll()}:",
                (home / "logs" / f"{id}.log").read_text()[-600:],
            )
        taps.append((phases, sound(fleet, run)))
        up = [it for it in fleet.rovers if not is_down(it)]
        outcomes.append(
            "C"
            if any(
                fleet.call(it, "GET", f"/v1/runs/{run}")[1].get("status") == "committed"
                for it in up
            )
            else "a"
        )
        for id in secret.sample(up, min(12, len(up))) if is_busy else ():
            fleet.call(id, "POST", "/v1/inputs", {"add": secret.choice([1, 1000, 30_000_000])})
            if secret.random() < 0.4:
                tool("order", fleet.folders[id], "x" * secret.randrange(1, 100))
            if id in rovers:
                near = fleet.places[secret.choice([rovers[0], secret.choice(rovers)])]
                tool(
                    "steer",
                    home / "air",
                    "move",
                    id,
                    "--",
                    *(it + secret.uniform(-90, 90) for it in near),
                )
        if run >= next_change and {"epochs", "secret-epochs"} & {*OPTIONS}:
            next_change = run + 4
            via, victim = (
                public.choice([it for it in fleet.relays if not is_down(it)]),
                rovers.pop(),
            )
            fleet.rovers.remove(victim)
            if victim in fleet.procs:
                fleet.kill(victim)
            if "epochs" in OPTIONS or is_busy:
                try:
                    outcomes.append(
                        f"(from {fleet.change(secret.choice(['stolen', 'replace']), victim, via=via)['first_run']})"
                    )
                except SetupError as error:
                    outcomes.append(f"(refused: {str(error)[-60:]})")
    fleet.down()
    print("busy" if is_busy else "idle", "".join(outcomes))
    return taps


def play(home: Path) -> tuple[bool, str]:
    mesh = home / "mesh"
    tool(
        "generate",
        "canyon",
        "--stations",
        50,
        "--length",
        2400,
        "--winding",
        "--ground-seed",
        SEED,
        "--seed",
        SEED,
        "--faults",
        0,
        "--out",
        home / "raw",
    )
    tool(
        "plan",
        home / "raw",
        "--algorithms",
        "census,orders",
        "--runs",
        0,
        "--out",
        mesh,
        *["--park", "1,2,3"] * ("parked" in OPTIONS),
    )
    places = [(float(it[1]), float(it[2])) for it in rows(mesh) if it[4] == "listener"]
    put_posts(mesh, places + scatter(mesh, 40, 300))
    pairs = zip(season(home / "idle", mesh, False), season(home / "busy", mesh, True))
    found = {
        run: dict(collections.Counter(phases[it[0]] for it in a ^ b))
        for run, ((phases, a), (_, b)) in enumerate(pairs)
        if a != b
    }
    return not found, f"seed {SEED}: {len(found)} of {RUNS} runs differ {found or ''}"


judged(play)
