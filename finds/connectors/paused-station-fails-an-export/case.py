"""One of an export's two folders has a station that hangs."""

import subprocess

from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    sound, hung = fleet.rovers[:2]
    fleet.play(3)
    fleet.report(sound, 3)
    if not control:
        fleet.pause(hung)
    args = ["result", str(fleet.folders[sound]), str(fleet.folders[hung]), "--all", "--csv"]
    done = subprocess.run(["quiet-mesh", *args], capture_output=True, text=True, check=False)
    rows = done.stdout.splitlines()[1:]
    return len(rows) == 4, f"{len(rows)} of 4 rows, exit {done.returncode}: {done.stderr.strip()}"


case(play)
