"""A program sends only additions, each under a new key. Its rover is replaced.

The control replaces nothing.
"""

import os
import subprocess

from fleet import Fleet, case

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    def add(amount: int) -> int:
        line = ["submit", str(f.folders[ROVER]), "--add", str(amount), "--key", f"sample-{amount}"]
        return subprocess.run(["quiet-mesh", *line], capture_output=True, check=False).returncode

    f.step(1)
    add(100)
    f.step(3)
    if not is_control:
        f.replace(ROVER)
    f.step(f.now()[0] + 3)
    os.environ["XDG_STATE_HOME"] = str(f.home / "notes-of-the-spare")
    codes = []
    for amount in 1, 2, 4, 8:
        codes.append(add(amount))
        f.step(f.now()[0] + 2)
    tally = f.report(ROVER, f.now()[0])["counted"]["tally"]
    return tally == 115, f"100 + 1 + 2 + 4 + 8 gives {tally}, with the exit codes {codes}"


case(play, rovers=6)
