"""A season begins in run 6, and a rover is added in run 13 or so. At its first start it takes +100,
and a correction of -30. With OFF=1 it is an old rover, which was off as the season began. In the
control the epoch of run 6 begins no season."""

import json
import os
import time
from pathlib import Path

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    os.environ["XDG_STATE_HOME"], f.is_shown = str(f.home / "notes"), False
    f.step(1)
    epoch = f.announce(f.edited(f.roster, "next"), f.roster, 6, *["--new-season"] * (not control))
    f.step(5)
    if os.environ.get("OFF") == "1":
        f.stop(id := 1)
        f.step(15)
        f.start(id)
    else:
        f.step(10)
        x, y = f.places[0]
        (f.home / "new.csv").write_text(f"x_m,y_m\n{x - 1},{y}\n")
        said = f.do("fleet", "add", epoch, f.home / "new.csv", "--via", f.folders[0], "--json")
        f.step(15)
        id = f.join(next(Path(json.loads(said)["out"]).glob("station-*")))
        f.attached([id])
    f.submit(id, add=100, key="sample")
    log = f.home / "logs" / "submit.log"
    args = ["submit", f.folders[id], "--add", -30, "--key", "fix", "--wait", "--timeout", 40]
    submit = f.spawn("submit", args)
    f.until(log.read_text, "submit said nothing")
    for run in range(16, 21):
        f.play(run)
        time.sleep(1)
    code, tally = submit.wait(), f.report(id, 20)["counted"]["tally"]
    said = log.read_text().splitlines()[-1]
    return (code, tally) == (0, 70), f"the tally is {tally}, and submit exits {code}: {said}"


case(play, rovers=6)
