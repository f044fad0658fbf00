"""Twin fleets on one area and one fence differ only in their rovers' places. Both get one move."""

from pathlib import Path

from fleet import SetupError, tool
from plays import change, step, through
from tapped import CONTROL, Tapped, judged, put_posts, rows


def play(home: Path) -> tuple[bool, str]:
    (home / "area.csv").write_text("x_m,y_m\n0,-250\n600,-250\n600,250\n0,250\n")
    (home / "new.csv").write_text("x_m,y_m\n0,0\n1800,0\n")
    width = ["--floor-width", 100] if CONTROL else []
    fences, added, taps = [], [], []
    for aside in (10, 220):
        places, scenario = home / f"{aside}.csv", home / f"mesh-{aside}"
        lines = (f"{40 + 60 * it},{aside * (-1) ** it}\n" for it in range(9))
        places.write_text("x_m,y_m\n" + "".join(lines))
        area = ["--area", home / "area.csv", "--range", 250]
        tool("plan", places, *area, "--runs", 0, "--out", scenario)
        put_posts(scenario, [(50 * it, 30) for it in range(40)])
        fences.append(rows(scenario)[9:])
        fleet = Tapped(home / f"fleet-{aside}", scenario).up()
        step(fleet, 2)
        try:
            made = change(fleet, "move", "--ground", home / "new.csv", *width)
        except SetupError as error:
            if CONTROL or "width" not in str(error):
                raise
            return True, "the move asks for a width"
        through(fleet, made)
        added.append(len(made["new"]))
        taps.append([fleet.tap(1), fleet.tap(fleet.now()[0])])
        fleet.down()
    if fences[0] != fences[1] or taps[0][0] != taps[1][0]:
        raise SetupError("the twins differed before the move")
    differing = len(taps[0][1] ^ taps[1][1])
    return not differing, f"the moves added {added} relays, and {differing} rows of the taps differ"


judged(play)
