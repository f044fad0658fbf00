import os
import shutil
import sys
import tempfile
from pathlib import Path

from upkeep import Crew, case

PATH, OLD = os.environ["PATH"], shutil.which("quiet-mesh-0.10.0")
PLANNED = os.environ.get("PLANNED", "7,8")


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    out = f.roster / ("autumn" if control else "epoch-1")
    way = ["--first-run", 500, "--over-the-air", "--retire", PLANNED]
    f.do("provision", f.scenario, "--after", f.roster, "--out", out, *way)
    f.do("rekey", f.folders[0], "--from", out)
    f.step(4)
    f.stop(*f.stations)
    f.kill_channel()
    os.environ["PATH"] = PATH
    f.up()
    f.step(f.now()[0] + 2)
    code, text = f.attempt("fleet", "stolen", f.roster, 2, "--via", f.folders[0])
    if code:
        return False, f"the theft is refused: {text}"
    last = f.now()[0] + 5
    f.step(last)
    count = f.report(0, last)["result"]["count"]
    return count == 8, f"one of 9 rovers is stolen, and run {last} counts {count}"


if not OLD:
    sys.exit(2)
with tempfile.TemporaryDirectory() as old:
    (Path(old) / "quiet-mesh").symlink_to(OLD)
    os.environ["PATH"] = f"{old}:{PATH}"
    case(play)
