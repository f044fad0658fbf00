"""Two fleets park rover 0 on one floor. They differ only in where that rover stood."""

from pathlib import Path

from fleet import SetupError
from rival import accuracy, fence_of, planned, recorded
from tapped import CONTROL, judged, put_posts

LINE = [(0, 0), (1200, 100), (2400, 0)]


def play(home: Path) -> tuple[bool, str]:
    fences, taps = [], []
    for x in (100, 2100):
        rovers = [(x, 30), *((150 * it, 40) for it in range(1, 16))]
        scenario = planned(home / str(x), LINE, rovers, *["--park", 0] * (not CONTROL))
        put_posts(scenario, [(50 * it, 137 * it % 400 - 200) for it in range(50)])
        fences.append(fence_of(scenario))
        taps.append(recorded(home / str(x) / "played", scenario, 6))
    if fences[0] != fences[1]:
        raise SetupError("the fences have other places")
    a, b = taps
    return a == b, (
        f"the fences have the same {len(fences[0])} places, duties and colours; "
        f"{len(a[0] ^ b[0])} rows of run 0 are in only one tap; the last frames are in slots "
        f"{max(a[0])[0]} and {max(b[0])[0]}; the rival scores {accuracy(a, b):.0%}"
    )


judged(play)
