"""What the cases share."""

from fleet import SetupError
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


def new_season(f: Crew, run: int) -> None:
    f.announce(f.roster / "scenario", f.roster, run, "--new-season")
