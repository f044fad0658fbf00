"""A fleet of 0.15.0 fills its period, so the upgrade gives it short rows.
Two rovers correct a total. One loses its log, which does no harm, and the other its whole disk.

The control has the default period, which leaves time for full rows.
"""

import os
from pathlib import Path

from fleet import Fleet, case, need

LOSES_LOG, LOSES_DISK = ROVERS = 3, 4

# From 0.15.0's `provision`, for 8 rovers on the radio sx1262-sf5, with `period_s` 1 and `save_ms` 20.
ARCHIVE = Path(__file__).with_name("fleet-of-0.15.0.tar.xz")


def play(f: Fleet, _: bool) -> tuple[bool, str]:
    def send_totals() -> list[int]:
        return [f.call(it, "POST", "/v1/total", {"total": 1000})[0] for it in ROVERS]

    def tallies(run: int) -> list[int]:
        f.step(run)
        return [f.report(it, run)["counted"]["tally"] for it in ROVERS]

    f.step(1)
    need(send_totals() == [200, 200], "no total")
    f.step(3)
    for rover in ROVERS:
        f.submit(rover, add=-900, key="fix")
    need(tallies(6) == [100, 100], "the correction was not counted")
    f.lose_log(LOSES_LOG)
    f.lose_log(LOSES_DISK, "log-trace", "key-list")
    f.step(9)
    answers = send_totals()
    with_trace, tally = tallies(11)
    need(with_trace == 100, "the log's trace did not keep the total out")
    return tally == 100, f"1000 - 900 with a late total gives {tally}: {answers}"


case(play, rovers=8, archive=None if os.environ.get("CONTROL") == "1" else ARCHIVE)
