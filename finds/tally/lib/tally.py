"""What the cases share."""

import json
import tempfile
from pathlib import Path

from fleet import SetupError, free_port
from upkeep import Crew


def need(fact: object, otherwise: object) -> None:
    if not fact:
        raise SetupError(str(otherwise))


def slot_of(f: Crew, kind: str) -> int:
    """The first slot of a phase of a run on the fence."""
    slot = 0
    for phase in f.air()["timing"]["timetable"]["phases"]:
        if phase["kind"] == kind:
            return slot
        slot += phase["blocks"] * phase["block_slots"]
    raise SetupError(f"no phase is called {kind}")


def leave_reach(f: Crew, id: int, run: int, commits: bool) -> None:
    """The rover is a member of `run`, and is cut off in it, or after it if it `commits`."""
    if commits:
        f.play(run)
    else:
        f.play(run, slot_of(f, "gather"))
    f.cut([id])
    f.play(run)
    need(id not in f.report(0, run)["excluded"], "the rover is no member")
    need((f.report(id, run)["status"] == "committed") == commits, f.report(id, run))


def new_season(f: Crew, run: int) -> Path:
    return f.announce(f.roster / "scenario", f.roster, run, "--new-season")


def wrong_air(f: Crew, id: int, run: int) -> Path:
    """A second, empty channel for rover `id`, which is held at the deadline of `run`."""
    air = Path(tempfile.mkdtemp(prefix="air-", dir=f.home))
    at = {"At": {"run": run, "slot": 99_999_999}}
    (air / "clock.json").write_text(json.dumps({"version": 1, "resume_at": at}))
    args = ["channel", f.scenario, "--dir", air, "--clock", "virtual", "--hold"]
    f.procs[-id] = f.spawn(air.name, [*args, "--listen", f"127.0.0.1:{free_port()}"])
    f.until((air / "control.sock").exists, "the second channel did not start")
    return air
