"""A station shares its API in a folder inside its own, which the group may pass through.

CONTROL=1 puts the API's folder beside the station's. It needs root, to ask as another user.
"""

import subprocess
import sys

from fleet import Fleet
from guards import case

NOBODY = 65534
CLIENT = """
import os, socket, sys
os.setgroups([])
os.setuid(int(sys.argv[1]))
with socket.socket(socket.AF_UNIX) as sock:
    sock.connect(sys.argv[2])
    sock.sendall(b"GET /v1/status HTTP/1.1\\r\\nHost: station\\r\\n\\r\\n")
    print(sock.recv(15))
"""


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.home.chmod(0o755)
    folder = fleet.folders[0].rename(fleet.home / "station")
    folder.chmod(0o710)
    api = "api" if control else "station/api"
    fleet.folders[0] = fleet.home / api
    fleet.folders[0].mkdir()
    fleet.folders[0].chmod(0o750)
    fleet.start_channel()
    line = ["station", folder, "--channel", fleet.home / "air", "--api", fleet.home / api]
    fleet.procs[0] = fleet.spawn("0", line)
    fleet.until(lambda: fleet.get(0, "/v1/status"), "the station did not start")
    client = [sys.executable, "-c", CLIENT, str(NOBODY), f"{api}/api.sock"]
    done = subprocess.run(client, cwd=fleet.home, capture_output=True, text=True, check=False)
    said = (done.stdout + done.stderr).splitlines()[-1]
    if "200" not in said and "Errno 13" not in said:
        raise RuntimeError(said)
    mode = folder.stat().st_mode & 0o777
    return "200" in said, f"the folder has mode {mode:o}, and a user of the group gets {said}"


case(play, rovers=6)
