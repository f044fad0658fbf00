"""A correction comes to a gateway that has yet to resend the lost input which it corrects."""

from camp import Camp, lose_log
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        camp.send(id, "input", add=100, key="sample")
        camp.await_fate("sample", "waiting")
        fleet.kill(id)
        camp.send(id, "input", add=-36, key="fix")
        if not control:
            lose_log(fleet, id)
        fleet.start(id)
        camp.play(3, 10)
        total = fleet.report(id, 10)["result"]["season_sum"]
        told = f"the 100 is {camp.finals('sample')}, and the -36 {camp.finals('fix')}"
        return total == 64, f"+100 and then -36 were published; the sum is {total}; {told}"


case(play)
