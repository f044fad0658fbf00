"""A rover erases its keys on a clock that is 100 runs ahead. The fleet announces a new epoch. The
crew gives the rover a copy of the announcement, and then the operator's whole folder, each with
`rekey --catch-up` while it runs. CONTROL=1 leaves the copy out."""

import json
import shutil
from contextlib import suppress

from fleet import Fleet, SetupError, case, free_port, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, id = fleet.rovers[0], fleet.rovers[3]
    folder, wrong, out = fleet.folders[id], fleet.home / "wrong", fleet.home / "next"
    fleet.play(1)
    fleet.report(id, 1)
    fleet.stop(id)
    wrong.mkdir()
    mark = {"version": 1, "resume_at": {"At": {"run": 100, "slot": fleet.slots}}}
    (wrong / "clock.json").write_text(json.dumps(mark))
    clock = ["--clock", "virtual", "--hold", "--listen", f"127.0.0.1:{free_port()}"]
    fleet.procs[-1] = fleet.spawn("wrong", ["channel", fleet.scenario, "--dir", wrong, *clock])
    fleet.procs[id] = fleet.spawn(str(id), ["station", folder, "--channel", wrong])
    fleet.until(lambda: fleet.get(id, "/v1/status")["radio"] == "attached", "no wrong clock")
    tool("steer", wrong, "hold", 103, "--wait")
    keys = folder / "identity" / "epoch-0" / "keys"
    fleet.until(lambda: keys.read_bytes()[0] == 103, "it erased no key")
    fleet.stop(id, -1)
    fleet.start(id, wait=False)
    fleet.until(lambda: fleet.get(id, "/v1/status"), "it did not start")

    epoch = ["--after", fleet.roster, "--first-run", 6, "--over-the-air"]
    tool("provision", fleet.scenario, "--out", out, *epoch)
    tool("rekey", fleet.folders[via], "--from", out)
    fleet.play(4)
    if not control:
        copy = shutil.copy(out / "announcement", fleet.home)
        with suppress(SetupError):
            tool("rekey", folder, "--catch-up", "--from", copy)
    said = tool("rekey", folder, "--catch-up", "--from", out)
    for run in range(5, 13):
        fleet.play(run)
        excluded = fleet.report(via, run)["excluded"]
    return not excluded, f"run 12 excludes {excluded}, and rekey said: {said.strip()}"


case(play, rovers=6)
