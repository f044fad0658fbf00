"""Usage: upgrades.py RELEASE fence|ground|bare WAIT [RADIO]. Upgrades a fleet with stragglers.

Rover 3 misses every epoch, and the new hardware of rover 4 stays in its crate. With WAIT = 1 a new
season waits across the upgrade. The earlier release is `quiet-mesh-RELEASE` on PATH.
"""

import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from upkeep import Crew, case

RELEASE, KIND, WAIT, RADIO = [*sys.argv[1:], "reference"][:4]
PATH = os.environ["PATH"]


def play(f: Crew, _: bool) -> tuple[bool, str]:
    receipts = {id: f.submit(id, add=2**id, key="k") for id in f.rovers}
    f.step(1)
    f.kill(3)
    after, changes = f.roster, [(6, ["--replace", 4]), (11, ["--retire", 5])]
    for run, more in changes + [(30, ["--new-season"])] * int(WAIT):
        out = f.home / f"from-{run}"
        way = ["--after", after, "--out", out, "--first-run", run, "--over-the-air"]
        f.do("provision", f.scenario, *way, *more)
        f.do("rekey", f.folders[0], "--from", out / "announcement")
        f.step(min(run, 14))
        after = out
    f.kill(4, 5)
    f.folders[4], ids = f.take(f.home / "from-6" / "station-4"), list(f.procs)
    f.stop(*ids)
    f.kill_channel()
    os.environ["PATH"] = PATH
    f.start_channel()
    f.start(*ids)
    f.step(f.now()[0] + 2)
    f.step(f.change("stolen", 6, "--scenario", f.scenario)["first_run"])
    f.step(f.change("stolen", 7, "--scenario", f.scenario)["first_run"])
    f.start(3, 4, wait=False)
    time.sleep(1)
    f.step(36)
    last = f.report(0, 36)
    print(f.told(range(37)), {id: f.ask(id, "/v1/status").get("alarms") for id in (0, 3, 4)})
    fates = [f.get(id, "/v1/fate", receipt=receipts[id]["receipt"]) for id in (0, 3, 4)]
    total = 0 if int(WAIT) else sum(2**id for id in f.rovers)
    is_right = last.get("excluded") == [] and last["result"]["season_sum"] == total
    return is_right, f"{last} {[(it['fate'], it.get('run')) for it in fates]}"


with tempfile.TemporaryDirectory() as old:
    (Path(old) / "quiet-mesh").symlink_to(str(shutil.which(f"quiet-mesh-{RELEASE}")))
    os.environ["PATH"] = f"{old}:{PATH}"
    shapes = {"fence": [], "ground": ["--fence", "none"], "bare": ["--no-ground"]}
    case(play, rovers=14, generate=shapes[KIND], radio=RADIO)
