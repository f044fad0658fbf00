"""One input waits at the broker while a gateway of 0.10.0 is upgraded."""

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Base(fleet) as camp:
        if control:
            camp.start_gateway(id)
        else:
            camp.start_old_gateway(id)
        camp.play(0, 1)
        camp.stop_gateway(id)
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "sample"})
        camp.start_gateway(id)
        camp.play(2, 5)
        camp.await_fate("sample", "counted")
        alarms = [it for it in camp.alarms(id) if "may be lost" in it]
        return not alarms, f"the only input is {camp.finals('sample')}; alarms: {alarms}"


case(play)
