"""A rover misses an epoch out of reach, and is on until run 14. The crew starts it where it has no
clock, gives it `rekey --catch-up`, and switches it off. With CONTROL=1 it has its clock then."""

import time

from fleet import Fleet, SetupError, case, tool

LAST = 14


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, stray, other = fleet.rovers[:3]

    def keys(id: int, epoch: int) -> bytes:
        return (fleet.folders[id] / "identity" / f"epoch-{epoch}" / "keys").read_bytes()

    fleet.play(1)
    fleet.report(via, 1)
    fleet.cut([stray])
    tool("fleet", "replace", fleet.roster, other, "--via", fleet.folders[via])
    # New hardware's keys open every run of the epoch. The first byte is their run.
    spare = next(fleet.roster.glob(f"epoch-1/station-{other}/identity/epoch-1/keys")).read_bytes()
    fleet.play(LAST)
    if fleet.report(via, LAST)["status"] != "committed":
        raise SetupError("the fleet does not commit")
    fleet.until(lambda: keys(stray, 0)[0] == LAST, "the stray rover's keys did not move on")
    if not control:
        fleet.stop(stray)
        args: list[object] = ["station", fleet.folders[stray], "--channel", fleet.home / "indoors"]
        fleet.procs[stray] = fleet.spawn(str(stray), args)
        fleet.until(lambda: fleet.get(stray, "/v1/status"), "it did not start")
    tool("rekey", fleet.folders[stray], "--catch-up", "--from", fleet.roster / "epoch-1")
    time.sleep(3)
    fleet.stop(stray)
    held = keys(stray, 1)
    same = next((at for at, it in enumerate(zip(held, spare)) if it[0] != it[1]), len(held))
    seen = f"a rover that was on in run {LAST} has the keys of run {held[0]}"
    return held[0] >= LAST, f"{seen}; their first {same} bytes are those of an unused spare"


case(play, rovers=9)
