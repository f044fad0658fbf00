"""`fleet move --wait` is killed while it waits, and is run again at once, as the manual says."""

from pathlib import Path

from plays import change, mesh, step, through
from tapped import CONTROL, Tapped, judged


def play(home: Path) -> tuple[bool, str]:
    places = [(50.0 + 250 * it, 10.0) for it in range(9)]
    fleet = Tapped(home / "f", mesh(home, "0,0,0\n0,3000,0\n", places)).up()
    step(fleet, 2)
    (home / "new.csv").write_text("x_m,y_m\n1800,0\n3300,0\n")
    ground = ["--ground", home / "new.csv"]
    command = fleet.spawn(
        "move", ["fleet", "move", fleet.roster, *ground, "--via", fleet.folders[0], "--wait"]
    )
    try:
        fleet.until(lambda: fleet.get(0, "/v1/status")["next_epoch"], "no epoch came", 60)
        untold = fleet.roster / "epoch-1" / "untold"
        fleet.until(lambda: not untold.exists(), "the command did not begin to wait")
    finally:
        command.kill()
        command.wait()
    if CONTROL:
        reports = step(fleet, 9)
    else:
        reports = through(fleet, change(fleet, "move", *ground, start=False), 5)
    counts = {it["run"]: (it.get("result") or {}).get("count") for it in reports}
    return set(counts.values()) == {9}, f"rovers counted, by run: {counts}"


judged(play)
