import math
import os
from itertools import combinations
from pathlib import Path

from upkeep import Crew, case
from workshop import listeners, put, rows_of, survey


def sound(scenario: Path) -> None:
    """What a crew measures on flat ground, with relays that reach 1,500 m."""
    relays = [it for it in rows_of(scenario / "stations.csv") if it["fence"]]
    places = {it["id"]: (float(it["x_m"]), float(it["y_m"])) for it in relays}
    paths = [(a, b, math.dist(places[a], places[b])) for a, b in combinations(places, 2)]
    rows = [f"{a},{b},{33 * math.log10(1500 / m):.2f}\n" for a, b, m in paths if m < 1500]
    if os.environ.get("CONTROL") != "1":
        (scenario / "soundings.csv").write_text("".join(["a,b,margin_db\n", *rows]))


def play(f: Crew, _: bool) -> tuple[bool, str]:
    # The air must go by distance, or a move would change no path.
    (f.scenario / "soundings.csv").unlink(missing_ok=True)
    f.down()
    f.up()
    f.step(2)
    moved = listeners(f)[1]
    put(f, moved, 60)
    f.step(4)
    if f.attempt(
        "fleet", "move", f.roster, "--built", survey(f, [moved], 60), "--via", f.folders[0]
    )[0]:
        return "sound" in f.said, f.said.strip()
    f.step(30)
    down = [f.report(0, run).get("result", {}).get("relays_down") for run in range(7, 31)]
    return not any(
        down[-5:]
    ), f"relay {moved} is surveyed again. From then, `relays_down` is {down}"


case(play, prepare=sound)
