"""Rover 0 is restarted with its folder read-only, and is asked for a run that it has saved. It
needs `unshare -m`. In the control the folder is mounted writable."""

import subprocess
import time
from contextlib import suppress

from fleet import Fleet, NoAnswer, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(2)
    fleet.report(0, 2)
    fleet.kill(0)
    script = f'mount --bind "$0" "$0" && mount -o remount,bind,{"rw" if control else "ro"} "$0"'
    script += ' && echo mounted && exec quiet-mesh station "$0" --channel "$1"'
    log = fleet.home / "logs" / "again.log"
    with open(log, "wb") as out:
        command = [
            "unshare",
            "-m",
            "sh",
            "-c",
            script,
            str(fleet.folders[0]),
            str(fleet.home / "air"),
        ]
        fleet.procs[0] = subprocess.Popen(command, stdout=out, stderr=out)
    limit = time.monotonic() + 15
    while time.monotonic() < limit:
        with suppress(NoAnswer):
            return fleet.report(0, 1)["status"] == "committed", "it answers for run 1"
        time.sleep(0.2)
    if not log.read_text().startswith("mounted"):
        raise SetupError(log.read_text())
    asked = subprocess.run(
        ["quiet-mesh", "result", fleet.folders[0], "--run", "1"],
        check=False,
        capture_output=True,
        text=True,
    )
    state = "runs" if fleet.procs[0].poll() is None else "has ended"
    return (
        asked.returncode == 0,
        f"the station {state}, and `result` says: {(asked.stdout + asked.stderr).strip()}",
    )


case(play, rovers=6)
