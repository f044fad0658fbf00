"""A rover's log is put back from a backup that has all its inputs. The client's notes are kept.

The control only restarts the rover.
"""

import shutil
import subprocess

from fleet import Fleet, case, tool

ROVER = 3
LOG = "state/store.redb", "identity/own-entry"


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    folder = f.folders[ROVER]
    f.step(1)
    tool("submit", folder, "--add", 110, "--key", "first")
    tool("submit", folder, "--add", -10, "--key", "fix")
    f.step(4)
    f.stop(ROVER)
    for at, name in enumerate(LOG):
        shutil.copy(folder / name, f.home / f"backup-{at}")
    f.start(ROVER)
    f.step(7)
    f.stop(ROVER)
    for at, name in enumerate(() if is_control else LOG):
        shutil.copy(f.home / f"backup-{at}", folder / name)
    f.start(ROVER)
    tool("submit", folder, "--add", 5, "--key", "new")
    f.step(10)
    line = ["quiet-mesh", "submit", str(folder), "--add", "20", "--key", "newer"]
    later = subprocess.run(line, capture_output=True, text=True, check=False)
    f.step(12)
    tally = f.report(ROVER, 12)["counted"]["tally"]
    return tally == 125, f"100 + 5 + 20 gives {tally}. The last said {later.stderr!r}"


case(play, rovers=6)
