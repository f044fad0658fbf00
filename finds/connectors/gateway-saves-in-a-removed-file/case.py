"""A rover's folder is put back from a copy while its gateway runs. An input comes after that."""

import shutil
import subprocess
import time

from camp import Camp
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    folder, backup = fleet.folders[id], fleet.home / "backup"
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        fleet.stop(id)
        fleet.until(lambda: camp.alarms(id), "the gateway does not miss its station")
        if not control:
            subprocess.run(["cp", "-a", folder, backup], check=True)
            shutil.rmtree(folder)
            backup.rename(folder)
        time.sleep(3)
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "sample"})
        camp.await_fate("sample", "queued", patience=4, must=False)
        time.sleep(1)
        camp.stop_gateway(id)
        fleet.start(id)
        camp.start_gateway(id)
        camp.await_fate("sample", "waiting", patience=4, must=False)
        camp.play(2, 7)
        total = fleet.report(id, 7)["result"]["season_sum"]
        return total == 5, (
            f"5 was published; the sum is {total}, its last fate {camp.fate('sample')}, "
            f"and the alarms {camp.alarms(id)}"
        )


case(play)
