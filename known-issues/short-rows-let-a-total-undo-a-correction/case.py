"""A fleet of 0.15.0 fills its period, so the upgrade gives it short rows.
A rover corrects a total, and loses its log.

The control has the default period, which leaves time for full rows.
"""

import os
from pathlib import Path

from fleet import Fleet, case, need

ROVER = 3

# From 0.15.0's `provision`, for 8 rovers on the radio sx1262-sf5, with `period_s` 1 and `save_ms` 20.
ARCHIVE = Path(__file__).with_name("fleet-of-0.15.0.tar.xz")


def play(f: Fleet, _: bool) -> tuple[bool, str]:
    f.step(1)
    need(f.call(ROVER, "POST", "/v1/total", {"total": 1000})[0] == 200, "no total")
    f.step(3)
    f.submit(ROVER, add=-900, key="fix")
    f.step(6)
    need(f.report(ROVER, 6)["counted"]["tally"] == 100, "the correction was not counted")
    f.lose_log(ROVER)
    f.step(9)
    answer = f.call(ROVER, "POST", "/v1/total", {"total": 1000})
    f.step(11)
    tally = f.report(ROVER, 11)["counted"]["tally"]
    return tally == 100, f"1000 - 900 with a late total gives {tally}: {answer}"


case(play, rovers=8, archive=None if os.environ.get("CONTROL") == "1" else ARCHIVE)
