"""An operator copies `key-list` and `log-trace` to a spare, as the manual says, but from the wrong rover.

A client then repeats a counted addition by the resend rule. In the control the files are the right rover's.
"""

import json
import shutil
from pathlib import Path

from fleet import Fleet, case, tool

ROVER, OTHER = 3, 4


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.step(1)
    resend = f.get(ROVER, "/v1/status")["resend"]
    f.submit(ROVER, add=100, key="sample", date=resend["date"])
    f.submit(OTHER, add=7, key="another")
    f.step(3)
    change = json.loads(tool("fleet", "replace", f.roster, ROVER, "--via", f.folders[0], "--json"))
    first, spare = change["first_run"], Path(change["folders"][0])
    f.step(first - 1)
    f.stop(ROVER, OTHER)
    for name in "key-list", "log-trace":
        source = f.folders[ROVER if is_control else OTHER]
        shutil.copy(source / "identity" / name, spare / "identity" / name)
    f.folders[ROVER] = spare
    f.start(ROVER, OTHER)
    f.step(first + 2)
    _, answer = f.call(ROVER, "POST", "/v1/inputs", {"add": 100, "key": "sample", **resend})
    f.step(first + 4)
    tally = f.report(ROVER, first + 4)["counted"]["tally"]
    return tally == 100, f"100 gives {tally}. The resend is {answer.get('error', 'taken')}"


case(play, rovers=6)
