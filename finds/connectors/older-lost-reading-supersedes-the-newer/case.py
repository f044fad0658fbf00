"""A station acknowledges two readings in one period, with a restart between, and loses its log."""

from camp import Camp, lose_log
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        camp.send(id, "input", field="priority", set=10, key="older")
        camp.await_fate("older", "waiting")
        if not control:
            fleet.stop(id)
            fleet.start(id)
        camp.send(id, "input", field="priority", set=20, key="newer")
        camp.await_fate("newer", "waiting")
        fleet.kill(id)
        lose_log(fleet, id)
        fleet.start(id)
        camp.play(3, 9)
        counted = fleet.report(id, 9)["counted"]["priority"]
        told = f"the 10 is {camp.finals('older')}, and the 20 {camp.finals('newer')}"
        return counted == 20, f"10 and then 20 were acknowledged; run 9 counts {counted}; {told}"


case(play)
