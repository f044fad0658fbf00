"""A station runs as a user of its own, in a folder of mode 750. Root has left a note there.

CONTROL=1 leaves the note out. It needs root, to start the station as another user.
"""

import os
import shutil
import subprocess

from fleet import Fleet, case

NOBODY = 65534


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[0]
    fleet.stop(id)
    fleet.home.chmod(0o755)
    program = shutil.copy(str(shutil.which("quiet-mesh")), fleet.home)
    folder = fleet.folders[id] = fleet.folders[id].rename(fleet.home / "station")
    for path in [folder, *folder.rglob("*")]:
        os.chown(path, NOBODY, NOBODY)
    folder.chmod(0o750)
    if not control:
        (folder / "notes.txt").write_text("New antenna\n")
        (folder / "notes.txt").chmod(0o644)
    station = fleet.procs[id] = subprocess.Popen(
        [program, "station", folder, "--channel", fleet.home / "air"],
        user=NOBODY,
        group=NOBODY,
        extra_groups=[],
        stderr=subprocess.PIPE,
    )
    try:
        said = station.communicate(timeout=5)[1].decode().strip()
    except subprocess.TimeoutExpired:
        return fleet.get(id, "/v1/status")["station"] == id, "the station runs and answers"
    return False, f"the station exits with {station.returncode}: {said}"


case(play, rovers=6)
