"""An input is queued at the gateway of a dead rover, and counts at its replacement. The first
machine is then mended, and gets the id back."""

import shutil

from camp import Camp
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, via = fleet.rovers[3], fleet.rovers[0]
    old, replace = fleet.folders[id], ["fleet", "replace", fleet.roster, id]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        fleet.kill(id)
        if not control:
            camp.send(id, "input", add=5, key="sample")
        camp.stop_gateway(id)
        tool(*replace, "--via", fleet.folders[via])
        fleet.play(5)
        fleet.folders[id] = fleet.home / "spare"
        shutil.move(fleet.roster / "epoch-1" / f"station-{id}", fleet.folders[id])
        fleet.start(id)
        camp.start_gateway(id)
        camp.play(6, 8)
        camp.send(id, "input", add=5, key="sample")
        camp.play(9, 13)
        camp.await_fate("sample", "counted")
        tool(*replace, "--via", fleet.folders[via])
        fleet.play(17)
        camp.stop_gateway(id)
        fleet.stop(id)
        fleet.folders[id] = old
        tool("rekey", old, "--from", fleet.roster / "epoch-2" / f"station-{id}")
        fleet.start(id)
        camp.start_gateway(id)
        camp.play(18, 24)
        total = fleet.report(via, 24)["result"]["season_sum"]
        return total == 5, f"one key added 5; the sum is {total}; it is {camp.finals('sample')}"


case(play)
