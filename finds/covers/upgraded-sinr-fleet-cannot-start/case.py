"""Release 0.11.0 provisions and runs a fleet for `sinr` on `lr2021`, which is then upgraded."""

import os
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged
from upgraded import NEW, Upgraded, brief, plan

OLD = os.environ.get("OLD", "quiet-mesh-0.11.0")


def play(home: Path) -> tuple[bool, str]:
    options = ["--radio", "lr2021", "--channel", "collisions" if CONTROL else "sinr"]
    mesh = plan(OLD, home, [(0, 0), (700, 0)], [(50 + 100 * it, 20) for it in range(7)], *options)
    fleet = Upgraded(OLD, home / "a", mesh, "--unfenced")
    fleet.up()
    if fleet.through(1)["status"] != "committed":
        raise SetupError("the earlier release did not commit")
    fleet.submit(0, add=5)
    fleet.stop(*fleet.stations)
    fleet.kill_channel()
    fleet.release = NEW
    fleet.start_channel()
    fleet.start(*fleet.stations, wait=False)
    for id, process in fleet.procs.items():
        fleet.until(
            lambda id=id, it=process: it.poll() or fleet.get(id, "/v1/status"), "no start or end"
        )
    if ended := [id for id, it in fleet.procs.items() if it.poll()]:
        why = (fleet.home / "logs" / f"{ended[0]}.log").read_text().splitlines()[-1]
        return False, f"{len(ended)} of {len(fleet.stations)} stations do not start: {why}"
    fleet.attached(fleet.stations)
    report = fleet.through(3)
    return report["status"] == "committed" and report["result"]["sum"] == 5, brief(report)


judged(play)
