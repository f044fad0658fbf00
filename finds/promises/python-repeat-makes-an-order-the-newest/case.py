"""A program at a rover out of reach orders rover 4 to advance, and is cut short. A later order says
to return. The sender then loses its log, and the program and the operator each repeat their order
as the manual says. In the control the sender only restarts."""

import json
from contextlib import suppress

import quiet_mesh
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    def program() -> None:
        with suppress(TimeoutError, quiet_mesh.Unconfirmed):
            station = quiet_mesh.Station(f.folders[1], 1, state=f.home / "notes")
            station.order("Advance", to=4, key="advance")

    f.is_shown = False
    f.step(1)
    f.cut([1])
    program()
    f.step(4)
    order = ["order", f.folders[1], "Return", "--to", 4, "--key", "return", "--json"]
    given = json.loads(f.do(*order))["given"]
    f.step(6)
    f.kill(1)
    if not control:
        f.wipe(1)
        (f.folders[1] / "identity" / "own-entry").unlink()
    f.start(1)
    f.cut()
    program()
    f.do(*order, "--given", given)
    f.step(14)
    inbox = [(it["text"], it["given"]) for it in json.loads(f.do("inbox", f.folders[4], "--json"))]
    return inbox[-1][0] == "Return", f"rover 4's inbox is {inbox}"


case(play, rovers=6, algorithms=["census", "orders"])
