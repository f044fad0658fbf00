"""Rover 1 has 40 counted, and crashes in run 5, the season's last. Two clients correct that by 3 and
by 30, and wait for it. It restarts in run 6, and takes 100 for the new season. In the control it
restarts before run 6."""

import os
import time
from contextlib import suppress
from threading import Thread

import quiet_mesh
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    def correct() -> None:
        with suppress(quiet_mesh.Refused, quiet_mesh.Unconfirmed):
            quiet_mesh.Station(f.folders[1]).add(-3, key="python")

    os.environ["XDG_STATE_HOME"], f.is_shown = str(f.home / "notes"), False
    f.submit(1, add=40, key="old")
    f.step(1)
    f.announce(f.edited(f.roster, "next"), f.roster, 6, "--new-season")
    f.step(4)
    f.play(5, 300)
    time.sleep(0.5)
    f.kill(1)
    Thread(target=correct, daemon=True).start()
    args = ["submit", f.folders[1], "--add", -30, "--key", "submit", "--wait", "--timeout", 60]
    submit, log = f.spawn("submit", args), f.home / "logs" / "submit.log"
    f.until(log.read_text, "submit said nothing")
    f.step(5)
    if not control:
        f.play(6, 100)
    f.start(1)
    f.submit(1, add=100, key="new")
    for run in range(6, 11):
        time.sleep(1.5)
        f.play(run)
    code, tally = submit.wait(), f.report(1, 10)["counted"]["tally"]
    said = log.read_text().splitlines()[-1]
    return tally == 100, f"the new season's tally is {tally}, and submit exits {code}: {said}"


case(play, rovers=6)
