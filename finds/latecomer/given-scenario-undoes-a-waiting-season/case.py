"""A season with a shorter period waits. Both kept scenarios of 0.12.0 get later dates, with no
edit. The operator follows the advice of the theft's refusal. CONTROL=1 leaves the dates alone."""

import os

from depot import release, upgrade
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    season = f.announce(f.edited(f.roster, "next", period_s=300), f.roster, 12, "--new-season")
    for epoch in (f.roster, season):
        for file in epoch.rglob("*"):
            if control or file.parent.name != "scenario":
                os.utime(file, ns=(0, file.stat().st_mtime_ns - 3600 * 10**9))
    ids = upgrade(f)
    f.start_channel()
    f.start(*ids)
    f.step(3)
    theft = ["fleet", "stolen", f.roster, 8, "--via", f.folders[0]]
    if was_refused := f.attempt(*theft)[0] != 0:
        f.do(*theft, "--scenario", f.roster / "scenario")
    f.step(14)
    number = f.get(0, "/v1/status")["last_commit"]["season"]
    period = f.air()["timing"]["period_ns"] // 10**9
    seen = f"season {number} has a period of {period} s. The theft was refused: {was_refused}"
    return (number, period) == (1, 300), seen


with release("0.12.0"):
    case(play)
