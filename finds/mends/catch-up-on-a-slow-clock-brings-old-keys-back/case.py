"""A rover misses an epoch out of reach, and is on until run 14 by the true time. The crew starts it
on a clock that has gone back to run 0, gives it `rekey --catch-up`, and switches it off.

CONTROL=1 leaves it on the true clock.
"""

import time

from calendars import WRONG_CHANNEL, keys_at
from fleet import Fleet, SetupError, case, free_port, tool

LAST = 14


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, stray, other = fleet.rovers[:3]
    fleet.play(1)
    fleet.report(via, 1)
    fleet.cut([stray])
    tool("fleet", "replace", fleet.roster, other, "--via", fleet.folders[via])
    spare = next(fleet.roster.glob(f"epoch-1/station-{other}/identity/epoch-1/keys")).read_bytes()
    fleet.play(LAST)
    fleet.until(lambda: keys_at(fleet, stray) == {"epoch-0": LAST}, "its keys did not move on")
    if not control:
        fleet.stop(stray)
        slow = fleet.home / "slow"
        clock = ["--clock", "virtual", "--hold", "--listen", f"127.0.0.1:{free_port()}"]
        channel = fleet.spawn("slow", ["channel", fleet.scenario, "--dir", slow, *clock])
        fleet.procs[WRONG_CHANNEL] = channel
        words: list[object] = ["station", fleet.folders[stray], "--channel", slow]
        fleet.procs[stray] = fleet.spawn(str(stray), words)
        fleet.until(lambda: "has seen" in str(fleet.get(stray, "/v1/status")), "it is not ahead")
    try:
        tool("rekey", fleet.folders[stray], "--catch-up", "--from", fleet.roster / "epoch-1")
    except SetupError as refusal:
        is_safe = keys_at(fleet, stray) == {"epoch-0": LAST} and "mend it" in str(refusal)
        return is_safe and not control, str(refusal)
    time.sleep(3)
    fleet.stop(stray)
    held = (fleet.folders[stray] / "identity" / "epoch-1" / "keys").read_bytes()
    same = next((at for at, it in enumerate(zip(held, spare)) if it[0] != it[1]), len(held))
    seen = f"a rover that was on in run {LAST} has the keys of run {held[0]}"
    return held[0] >= LAST, f"{seen}; their first {same} bytes are those of an unused spare"


case(play, rovers=9)
