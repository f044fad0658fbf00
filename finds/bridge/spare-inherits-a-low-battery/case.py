"""A relay's battery is at 10%. `fleet replace` gives its place to a spare that has no gauge.

CONTROL=1 gives the spare a gauge.
"""

from camp import Camp
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    base, low = fleet.rovers[0], fleet.relays[0]
    (fleet.folders[low] / "battery").write_text("10")
    with Camp(fleet) as camp:
        camp.start_gateway(base)
        camp.play(0, 9, 0.1)
        fleet.stop(low)
        tool("fleet", "replace", fleet.roster, low, "--via", fleet.folders[base])
        fleet.folders[low] = fleet.roster / "epoch-1" / f"station-{low}"
        if control:
            (fleet.folders[low] / "battery").write_text("100")
        camp.play(10, 14, 0.1)
        fleet.start(low)
        camp.play(15, 32, 0.1)
        before = [it for it in camp.alarms(base) if "battery" in it]
        camp.stop_gateway(base)
        fleet.stop(base)
        fleet.start(base)
        camp.start_gateway(base)
        camp.play(33, 50, 0.1)
        fleet.until(lambda: camp.retained("fence")["run"] == 50, "run 50 is not retained")
        visits = [
            (it["station"], it["why"], it["battery"]) for it in camp.retained("fence")["visit"]
        ]
        return not visits and not before, (
            f"18 runs after the spare began, the alarms were {before}; 18 runs after a restart "
            f"of the rover and its gateway, the stations to visit are {visits}"
        )


case(play)
