"""Rover 1 is out of reach, and takes an order. That is withdrawn while identity/own-entry is
read-only. The store alone is then lost, and the order's client sends it again with its `given`. In
the control the log stays writable."""

import json
import os
import subprocess

from upkeep import Crew, case

# Root heeds a file's mode only without this capability.
PLAIN = ["setpriv", "--bounding-set", "-dac_override", "--inh-caps", "-dac_override"]


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown, identity = False, f.folders[1] / "identity"
    f.stop(1)
    args = ["quiet-mesh", "station", str(f.folders[1]), "--channel", str(f.home / "air")]
    f.procs[1] = subprocess.Popen(PLAIN * (os.geteuid() == 0) + args, stderr=subprocess.DEVNULL)
    f.attached([1])
    f.step(1)
    f.cut([1])
    order = ["order", f.folders[1], "Advance", "--to", 4, "--key", "k", "--json"]
    given = json.loads(f.do(*order))["given"]
    if not control:
        (identity / "own-entry").chmod(0o400)
        identity.chmod(0o500)
    code, _ = f.attempt("order", f.folders[1], "--withdraw", "--key", "k", "--timeout", 3)
    f.kill(1)
    identity.chmod(0o700)
    (identity / "own-entry").chmod(0o600)
    f.wipe(1)
    f.start(1)
    f.cut()
    f.attempt(*order, "--given", given)
    f.step(8)
    inbox = [it["text"] for it in json.loads(f.do("inbox", f.folders[4], "--json"))]
    return code != 0 or not inbox, f"the withdrawal exits {code}, and rover 4's inbox is {inbox}"


case(play, rovers=6, algorithms=["census", "orders"])
