"""A noted and counted key is repeated at a replacement while the notes can be read but not written.

CONTROL=1 leaves the notes writable.
"""

import resource
import subprocess

from fleet import Fleet
from resends import Rover, case


def fill_disk() -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    rover.submit("--add", 500, "--key", "k").last()
    rover.play()
    rover.replace()
    rover.play(3)
    again = subprocess.run(
        ["quiet-mesh", "submit", str(rover.link), "--add", "500", "--key", "k", "--timeout", "3"],
        preexec_fn=None if control else fill_disk,
        restore_signals=False,
        capture_output=True,
        text=True,
        check=False,
    )
    rover.play(2)
    said = f"exit {again.returncode}, {again.stdout + again.stderr!r}"
    return rover.counted() == 600, f"100 + 500 gives {rover.counted()}: {said}"


case(play)
