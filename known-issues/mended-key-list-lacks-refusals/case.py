"""A correction is refused as `underflow`. A power cut leaves the unsynced key list short, and later the log is lost.

A late copy of the correction then comes. In the control the list stays whole.
"""

from fleet import Fleet, case, need

ROVER = 3
FIX = {"add": -150, "key": "fix"}


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.step(1)
    f.submit(ROVER, add=100, key="first")
    f.step(3)
    _, answer = f.call(ROVER, "POST", "/v1/inputs", FIX)
    need(answer.get("error") == "underflow", answer)
    f.kill(ROVER)
    if not is_control:
        listed = f.folders[ROVER] / "identity" / "key-list"
        listed.write_bytes(listed.read_bytes()[:-16])
    f.start(ROVER)
    f.step(6)
    f.submit(ROVER, add=100, key="second")
    f.step(8)
    f.lose_log(ROVER)
    f.step(11)
    _, answer = f.call(ROVER, "POST", "/v1/inputs", FIX)
    f.step(13)
    tally = f.report(ROVER, 13)["counted"]["tally"]
    told = answer.get("error", "taken")
    return tally == 200, f"100 + 100 gives {tally}. The refused correction is {told}"


case(play, rovers=6)
