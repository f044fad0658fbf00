"""Usage: spares.py rover|relay HOW. A spare waits for run 16, switched on, and its epoch changes."""

import shutil
import sys

from upkeep import Crew, case

ROLE, HOW = sys.argv[1:3]


def play(f: Crew, _: bool) -> tuple[bool, str]:
    id = f.rovers[4] if ROLE == "rover" else f.relays[2]
    f.step(1)
    season = f.announce(f.scenario, f.roster, 16, "--replace", id)
    f.join(season / f"station-{id}")
    f.step(4)
    if HOW == "theft":
        f.do("fleet", "stolen", f.roster, 7, "--via", f.folders[0])
    elif HOW == "forward":
        f.announce(f.scenario, season, 9)
    elif HOW == "take-back":
        shutil.rmtree(season)
        f.announce(f.scenario, f.roster, 9)
    for run in (5, 8, 11, 15, 17, 22):
        f.step(run)
        it = f.ask(id, "/v1/status")
        print(run, *(it.get(key) for key in ("epoch", "radio", "next_epoch", "alarms")), flush=True)
    epochs = {f.ask(it, "/v1/status").get("epoch") for it in (0, id)}
    return len(epochs) == 1 or HOW == "take-back", f"{f.told(range(23), (0, 4, 7))}"


case(play)
