"""A gateway is down for two runs, and its rover then dies and loses its log. Only after that does
the gateway take three inputs. It keeps its state, and restarts once before the rover is back."""

from broker import Base
from camp import lose_log
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, via, keys = fleet.rovers[3], fleet.rovers[0], ["a", "b", "c"]
    with Base(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        camp.stop_gateway(id)
        fleet.submit(id, add=100)
        fleet.play(4)
        fleet.kill(id)
        lose_log(fleet, id)
        camp.start_gateway(id)
        fleet.play(5)
        for key in keys:
            camp.send(id, "input", add=5, key=key)
        if not control:
            camp.stop_gateway(id)
            camp.start_gateway(id)
        fleet.start(id)
        camp.play(6, 12)
        total = fleet.report(via, 12)["result"]["season_sum"]
        return total == 115, f"the sum is {total} of 115: {[camp.finals(it) for it in keys]}"


case(play)
