"""A gateway queues an input while its rover is off, and is then stopped. The crew gives the rover the
same input and key with `submit`, and it counts. The rover loses its log, and the gateway is started.
With CONTROL=1 the rover keeps its log."""

import os

from broker import Base
from camp import lose_log
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    os.environ["XDG_STATE_HOME"] = str(fleet.home)
    with Base(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        fleet.kill(id)
        camp.send(id, "input", add=5, key="a")
        camp.stop_gateway(id)
        fleet.start(id)
        tool("submit", fleet.folders[id], "--add", 5, "--key", "a")
        camp.play(3, 5)
        fleet.kill(id)
        if not control:
            lose_log(fleet, id)
        fleet.start(id)
        camp.start_gateway(id)
        camp.play(6, 10)
        total = fleet.report(fleet.rovers[0], 10)["result"]["season_sum"]
        return total == 5, f"one key of 5 gives the sum {total}: {camp.finals('a')}"


case(play, rovers=6)
