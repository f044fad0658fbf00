"""Rover 9 works alone at the far end of the floor, stays on, and is cut off for run 3, which
carries an order to all. The others are switched off between runs. In the control they stay on."""

import json

from fleet import Fleet, SetupError, case, tool

FAR, LAST = 9, 28


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(2)
    order = fleet.order(0, text="Return to camp")
    fleet.cut([FAR])
    fleet.play(3)
    fleet.cut()
    members = 0
    for run in range(4, LAST + 1):
        if not control:
            fleet.restart(*range(FAR))
        fleet.play(run)
        members += all(fleet.report(id, run).get("counted") for id in fleet.rovers)
    told = fleet.get(0, f"/v1/orders/{order['id']}")
    if (told["status"], told.get("run")) != ("delivered", 3) or members < LAST - 6:
        raise SetupError(f"{told}, and all were members of {members} runs")
    inbox = json.loads(tool("inbox", fleet.folders[FAR], "--json"))
    has_learned = bool(fleet.report(FAR, 3).get("learned"))
    return has_learned, f"after {members} runs the rover has {len(inbox)} of 1 delivered orders"


PLACES = {id: (20.0 + 5 * id, 0.0) for id in range(FAR)} | {FAR: (1780.0, 0.0)}
case(
    play,
    rovers=FAR + 1,
    algorithms=["census", "orders"],
    generate=["--length", 1800, "--stretch", 0, 0.2],
    places=PLACES,
)
