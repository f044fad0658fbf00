"""A gateway's rover starts on a clock that is ahead, aborts runs there, and takes them back."""

import json
import time

from camp import Camp
from fleet import Fleet, SetupError, case, free_port, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, air = fleet.rovers[3], fleet.home / "wrong-air"
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 2)
        fleet.stop(id)
        if not control:
            air.mkdir()
            at = {"At": {"run": 499, "slot": fleet.slots}}
            (air / "clock.json").write_text(json.dumps({"version": 1, "resume_at": at}))
            args = ["--clock", "virtual", "--hold", "--listen", f"127.0.0.1:{free_port()}"]
            fleet.procs[-1] = fleet.spawn("wrong", ["channel", fleet.scenario, "--dir", air, *args])
            fleet.procs[id] = fleet.spawn(str(id), ["station", fleet.folders[id], "--channel", air])
            fleet.until(lambda: fleet.get(id, "/v1/status")["clock"], "it has no clock")
            tool("steer", air, "hold", 500, "--wait")
            if fleet.report(id, 500)["status"] != "aborted":
                raise SetupError("run 500 did not abort")
            time.sleep(2)
            fleet.stop(id, -1)
        fleet.start(id)
        camp.play(3, 9)
        if fleet.report(id, 9)["status"] != "committed":
            raise SetupError("the station did not go back")
        own = fleet.get(id, "/v1/runs/500")["status"]
        kept = (camp.retained(f"station/{id}/runs/500") or {}).get("status", "pending")
        return kept == own, f"after run 9, run 500 is {own} at the station and {kept} at the broker"


case(play)
