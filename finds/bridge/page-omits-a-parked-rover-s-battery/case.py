"""A rover that is parked in a relay's place has 10% of its battery left.

CONTROL=1 gives that level to a relay instead.
"""

from camp import Camp
from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    base = next(it for it in fleet.rovers if it not in fleet.fence)
    low = next(it for it in fleet.fence if (it in fleet.relays) == control)
    for id in fleet.fence:
        (fleet.folders[id] / "battery").write_text("10" if id == low else "90")
    with Camp(fleet) as camp:
        camp.start_gateway(base)
        camp.play(0, 10, 0.2)
        fleet.until(lambda: camp.retained("fence")["run"] == 10, "run 10 is not retained")
        if fleet.get(base, "/v1/batteries")[0]["station"] != low:
            raise SetupError("the level did not reach the gateway's rover")
        visits = [it["station"] for it in camp.retained("fence")["visit"]]
        has_gauge = f'station="{low}"' in camp.page(base, "/metrics")
        denies = "None needs a visit" in camp.page(base)
        return visits == [low] and has_gauge and not denies, (
            f"station {low} of the fence has 10%; `fence` says to visit {visits}, "
            f"it has a gauge: {has_gauge}, the page says that none needs a visit: {denies}"
        )


case(play, parked=2)
