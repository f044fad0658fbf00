"""After a change of epoch, a gateway restarts while its rover is off. Then the broker restarts."""

import time

from broker import Base
from fleet import Fleet, SetupError, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, via = fleet.rovers[3], fleet.rovers[0]
    with Base(fleet) as camp:
        fleet.play(1)
        if not control:
            tool("fleet", "replace", fleet.roster, fleet.rovers[-1], "--via", fleet.folders[via])
        fleet.play(7)
        if not control and fleet.get(id, "/v1/status")["epoch"] != 1:
            raise SetupError("the epoch did not begin")
        camp.start_gateway(id)
        camp.play(8, 8)
        fleet.stop(id)
        camp.stop_gateway(id)
        camp.start_gateway(id)
        time.sleep(2)
        camp.restart_broker()
        is_online = camp.comes(lambda: camp.retained(f"station/{id}/online"), 20)
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "sample"})
        time.sleep(5)
        result, said = camp.retained("result"), camp.log(id)[-1]
        fleet.start(id)
        time.sleep(5)
        camp.play(9, 12)
        total = fleet.report(via, 12)["result"]["season_sum"]
        seen = f"online: {is_online}; retained run: {result and result['run']}; the sum is {total}"
        return is_online and bool(result) and total == 5, f"{seen}; the gateway said: {said}"


case(play)
