"""Usage: periods.py RELEASE RADIO PERIOD [OPTION OF PLAN...]. Upgrades a fleet on 4 km of fence.

Exits 1 if its period changes, or a run after the upgrade does not count every rover and input.
"""

from __future__ import annotations

import sys
from pathlib import Path

from tapped import judged
from upgraded import Upgraded, brief, plan


def seconds(fleet: Upgraded) -> tuple[float, float]:
    """The period, and the time to the deadline."""
    timing = fleet.air()["timing"]
    phases = timing["timetable"]["phases"]
    run_ns = sum(it["blocks"] * it["block_slots"] * it["slot_ns"] for it in phases)
    return timing["period_ns"] / 1e9, round(run_ns / 1e9, 2)


def play(home: Path) -> tuple[bool, str]:
    release, radio, period, *options = sys.argv[1:]
    rovers = [(50 + 550 * it, 20) for it in range(8)]
    options += ["--radio", radio, "--period", period]
    mesh = plan(release, home, [(0, 0), (4000, 0)], rovers, *options)
    fleet = Upgraded(release, home / "a", mesh, "--unfenced")
    fleet.up()
    fleet.through(0)
    before = seconds(fleet)
    fleet.submit(7, add=5)
    fleet.upgrade()
    report, after = fleet.through(2), seconds(fleet)
    counts = report.get("excluded") == [] and report["result"]["sum"] == 5
    return counts and before[0] == after[0], f"{sys.argv[1:]}: {before} {after} {brief(report)}"


if __name__ == "__main__":
    judged(play)
