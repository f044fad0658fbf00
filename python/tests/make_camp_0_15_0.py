"""Writes camp-0.15.0.tar.xz. Run it in an empty folder, with QUIET_MESH naming that release."""

import json
import os
from pathlib import Path

from conftest import OWN, Camp, until
from quiet_mesh import Station
from test_reports import KEYED, ROVER, publish, start_fenced

os.environ["QUIET_MESH_SCRATCH"] = os.environ["XDG_STATE_HOME"] = os.getcwd()
camp = Camp()
try:
    start_fenced(camp)
    crew, url = camp.subscribe(), camp.gateway(KEYED)
    for text in "cleared", "stands":
        camp.run(f"order fleet/station-3 {text} --urgent --key {text}")
    camp.run("order fleet/station-3 withdrawn --to 1 --key withdrawn")
    camp.run("order fleet/station-3 --withdraw --key withdrawn")
    assert [publish(camp, crew, it) for it in "ab"][-1] == ["a", "b"]
    Path("retained").write_text(crew.texts("rover/2/record")[-1])
    messages = json.loads(crew.texts(f"{OWN}/urgent")[-1])
    crew.send(
        "order", json.dumps({"clear": next(it["id"] for it in messages if it["text"] == "cleared")})
    )
    until(lambda: "cleared" not in crew.texts(f"{OWN}/urgent")[-1].replace("cleared_at", ""))
    crew.client.loop_stop()
    camp.kill("broker")
    rover = Station("fleet/station-2")
    rover.record(b"", key="unpublished", wait=False)
    until(lambda: camp.play() and rover.record_fate("unpublished") == "delivered")
    camp.run(f"backup {ROVER} backup")
    rover.record(b"", key="waiting", wait=False)
    camp.run("order fleet/station-3 waiting --to 1 --urgent --key waiting")
    Path("last-run").write_text(str(camp.last_run))
finally:
    camp.kill(*camp.processes)
left_out = "--exclude=machine --exclude=api.* --exclude=*.console"
camp.run(f"{left_out} -cJf camp-0.15.0.tar.xz mesh fleet backup retained last-run", "tar")
