"""One bit of gateway.redb changes while the gateway is stopped with an input queued."""

import time

from camp import Camp
from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    file = fleet.folders[id] / "gateway" / "gateway.redb"
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        fleet.stop(id)
        fleet.until(lambda: camp.alarms(id), "the gateway does not miss its station")
        camp.send(id, "input", add=1000, key="sample")
        time.sleep(1)  # The broker is told that it may forget the message.
        camp.stop_gateway(id)
        saved = file.read_bytes()
        if saved.count(b'"add":1000') != 1:
            raise SetupError("the file does not hold the amount once")
        if not control:
            file.write_bytes(saved.replace(b'"add":1000', b'"add":9000'))
        fleet.start(id)
        camp.start_gateway(id, wait=False)
        camp.await_fate("sample", "waiting", patience=4, must=False)
        camp.play(2, 6)
        total = fleet.report(id, 6)["result"]["season_sum"]
        code, alarms = camp.gateways[id].poll(), camp.alarms(id)
        is_right = total == 1000 or total == 0 and bool(code or alarms)
        return is_right, (
            f"1000 was queued; the sum is {total}, its last fate {camp.fate('sample')}, "
            f"the gateway's exit code {code}, and its alarms {alarms}"
        )


case(play)
