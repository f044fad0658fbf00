"""What the cases add to the fleet of known-issues: GPS run numbers, upgrades and replacements."""

import json
import os
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fleet import Fleet, Json, SetupError, tool

GPS_RUN = 2_470_000  # About the run of a radio that counts from GPS time.


def use_release(home: Path, version: str | None) -> None:
    """Later processes are of that release, or with None of the build under test."""
    link = home / "release" / "quiet-mesh"
    if not link.parent.exists():
        link.parent.mkdir()
        os.environ["PATH"] = f"{link.parent}:{os.environ['PATH']}"
    link.unlink(missing_ok=True)
    if version:
        program = shutil.which(f"quiet-mesh-{version}")
        if not program:
            raise SetupError(f"quiet-mesh-{version} is not on PATH")
        link.symlink_to(program)


def begin_at(fleet: Fleet, run: int) -> None:
    """Provisions a fleet that has not started again, with this first run."""
    shutil.rmtree(fleet.roster)
    fleet.roster = fleet.home / "late" / "fleet"
    tool("provision", fleet.scenario, "--out", fleet.roster, "--first-run", run)
    fleet.folders = {id: fleet.roster / f"station-{id}" for id in fleet.stations}
    (fleet.home / "air").mkdir()
    clock = {"version": 1, "resume_at": {"At": {"run": run - 1, "slot": 99_999_999}}}
    (fleet.home / "air" / "clock.json").write_text(json.dumps(clock))


def announce_replacement(fleet: Fleet, id: int) -> Json:
    line = ["fleet", "replace", fleet.roster, id, "--via", fleet.folders[0], "--json"]
    return json.loads(tool(*line))


def replace(fleet: Fleet, *ids: int) -> int:
    """Switches new hardware on for its first run, plays three runs, and returns the last."""
    for id, change in [(id, announce_replacement(fleet, id)) for id in ids]:
        fleet.play(change["first_run"] - 1)
        if id in fleet.procs:
            fleet.kill(id)
        fleet.folders[id] = Path(change["folders"][0])
        fleet.start(id)
    fleet.play(change["first_run"] + 2)
    return int(change["first_run"] + 2)


def case(
    play: Callable[[Fleet, bool], tuple[bool, str]],
    release: str | None = None,
    first_run: int = 0,
    **options: Any,
) -> None:
    """Like `fleet.case`, but leaves it to `play` to start the fleet."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = None
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            use_release(Path(home), release)
            fleet = Fleet(Path(home), **options)
            if first_run:
                begin_at(fleet, first_run)
            is_right, seen = play(fleet, os.environ.get("CONTROL") == "1")
            code, line = (0, f"OK: {seen}") if is_right else (1, f"BUG: {seen}")
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, line = 2, f"could not set the case up: {error!r}"
        finally:
            if fleet:
                fleet.down()
    print(line)
    sys.exit(code)


def bring_back(fleet: Fleet, id: int, folder: Path) -> int:
    """Gives the id back to its earlier hardware, plays three runs, and returns the last."""
    fleet.stop(id)
    change = announce_replacement(fleet, id)
    fleet.play(change["first_run"] - 1)
    tool("rekey", folder, "--from", change["folders"][0])
    fleet.folders[id] = folder
    fleet.start(id)
    fleet.play(change["first_run"] + 2)
    return int(change["first_run"] + 2)


def season_sum(fleet: Fleet, runs: int = 0) -> int:
    """Plays so many more runs, and returns rover 0's season_sum of the last."""
    run = fleet.now()[0] + runs
    fleet.play(run)
    return int(fleet.report(0, run)["result"]["season_sum"])
