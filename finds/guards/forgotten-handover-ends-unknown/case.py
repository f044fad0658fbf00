"""`submit --wait` waits at hardware that is replaced, with four other rovers, and then comes back.

CONTROL=1 replaces only the four others.
"""

import subprocess

from fleet import Fleet, SetupError
from guards import GPS_RUN, bring_back, case, replace, season_sum

ROVER = 3


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.up()
    fleet.submit(ROVER, add=100, key="base")
    fleet.play(GPS_RUN + 2)
    first = fleet.folders[ROVER]
    line = ["quiet-mesh", "submit", str(first), "--add", "500", "--key", "sample", "--wait"]
    client = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    fleet.procs[-1] = client
    if not client.stdout or b"--receipt" not in client.stdout.readline():
        raise SetupError("the input was not acknowledged")
    fleet.stop(ROVER)
    fleet.start(ROVER) if control else replace(fleet, ROVER)
    for pair in [(4, 5), (6, 7)]:
        replace(fleet, *pair)
    if not control:
        bring_back(fleet, ROVER, first)
    for _ in range(10):
        try:
            client.wait(1.5)
        except subprocess.TimeoutExpired:
            season_sum(fleet, 1)
    said = client.communicate(timeout=20)[0].decode().splitlines()[-1]
    total = season_sum(fleet, 2)
    alarms = fleet.get(ROVER, "/v1/status")["alarms"]
    return total == 600, f"100 + 500 gives {total}; submit ended with {said!r}; alarms: {alarms}"


case(play, first_run=GPS_RUN)
