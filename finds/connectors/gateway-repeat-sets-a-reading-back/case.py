"""A sender repeats an open reading after the rover's disk is lost and a newer one has counted."""

from camp import Camp
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        camp.send(id, "input", field="priority", set=10, key="older")
        camp.await_fate("older", "waiting")
        if not control:
            camp.lose_disk(id)
        camp.send(id, "input", field="priority", set=20, key="newer")
        camp.await_fate("newer", "waiting")
        camp.play(3, 6)
        camp.await_fate("newer", "counted")
        camp.send(id, "input", field="priority", set=10, key="older")
        camp.play(7, 12)
        counted = fleet.report(id, 12)["counted"]["priority"]
        return counted == 20, f"run 12 counts {counted}; the repeated 10 is {camp.finals('older')}"


case(play)
