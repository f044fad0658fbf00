"""One byte goes bad in the older slot of each relay's mark. Stores and second copies are whole."""

from fleet import Fleet, case, need


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    """The control damages the newer slot."""
    relays = f.stations[len(f.rovers) :]
    f.step(3)
    f.stop(f.rovers[-1])
    f.step(4)
    need(f.report(0, 4)["status"] == "committed", "run 4 did not commit")
    f.stop(*relays)
    marks = [f.folders[id] / "identity" / "mark" for id in relays]
    before = marks[0].read_bytes()
    f.start(*relays)
    f.step(5)
    f.stop(*relays)
    is_first_older = marks[0].read_bytes()[:4096] == before[:4096]
    for mark in marks:
        with mark.open("r+b") as file:
            file.seek(3 if is_first_older != is_control else 4099)
            file.write(b"\xff")
    f.start(*relays)
    f.step(11)
    aborts = [it["reason"] for run in range(6, 12) if (it := f.report(0, run).get("abort"))]
    return len(aborts) < 3, f"{len(aborts)} of 6 runs aborted: {set(aborts)}"


case(play)
