"""Two readings come to a gateway while its station's disk is full. The station then restarts."""

from camp import Camp
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        if control:  # The station is down before the first reading comes, and not just after.
            fleet.kill(id)
        else:
            fleet.limit_disk(id, 0)
        camp.send(id, "input", field="priority", set=10, key="older")
        if not control:
            fleet.until(lambda: any("held up" in it for it in camp.alarms(id)), "it was taken")
            fleet.kill(id)
        camp.play(2, 2)
        camp.send(id, "input", field="priority", set=20, key="newer")
        fleet.start(id)
        camp.await_fate("older", "waiting", patience=3, must=False)
        camp.await_fate("newer", "waiting", patience=3, must=False)
        camp.play(3, 10)
        counted = fleet.report(id, 10)["counted"]["priority"]
        told = f"the 10 is {camp.finals('older')}, and the 20 {camp.finals('newer')}"
        return counted == 20, f"10 was queued and a run later 20; run 10 counts {counted}; {told}"


case(play)
