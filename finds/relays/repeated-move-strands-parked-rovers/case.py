"""A fleet with four parked rovers of nine moves by the manual, and every free rover walks over."""

from pathlib import Path

from fleet import SetupError
from plays import change, short, step, through, walk
from tapped import CONTROL, Tapped, judged


def play(home: Path) -> tuple[bool, str]:
    fleet = Tapped(home / "f", short(home, *([] if CONTROL else ["--park", "5,6,7,8"]))).up()
    step(fleet, 2)
    (home / "new.csv").write_text("x_m,y_m\n3000,0\n3600,0\n")
    through(fleet, change(fleet, "move", "--ground", home / "new.csv"))
    fleet.rovers = fleet.rovers[: 9 if CONTROL else 5]
    walk(fleet, 3000, 0)
    if step(fleet, 2)[-1]["result"]["count"] != 9:
        raise SetupError("the fleet was not whole before the repeat")
    try:
        reports = through(fleet, change(fleet, "move", "--ground", home / "new.csv"), 5)
    except SetupError as error:
        if "parked" not in str(error).split("error:")[-1]:
            raise
        reports = step(fleet, 5)
    counts = {it["run"]: (it.get("result") or {}).get("count") for it in reports}
    return None not in counts.values(), f"rovers counted after the repeat, by run: {counts}"


judged(play)
