"""Of three gateways, the newest has stopped, one is cut off, and one catches up from behind."""

import time

from camp import Camp
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    ahead, middle, behind = fleet.rovers[:3]
    with Camp(fleet) as camp:
        camp.start_gateway(ahead)
        camp.start_gateway(middle)
        camp.play(0, 1)
        fleet.cut([behind])
        camp.play(2, 3)
        fleet.cut([behind], [middle])
        fleet.submit(ahead, add=70)
        camp.play(4, 6)
        fleet.until(lambda: camp.retained("result")["run"] == 6, "run 6 is not retained")
        camp.stop_gateway(ahead)
        if not control:
            camp.start_gateway(behind)
        time.sleep(4)
        result, rows = camp.retained("result"), camp.retained("rows")
        return (result["run"], rows["run"]) == (6, 6), (
            f"run 6 with a sum of 70 was retained; `result` is now run {result['run']} with "
            f"{result['result']['sum']}, and `rows` run {rows['run']}"
        )


case(play)
