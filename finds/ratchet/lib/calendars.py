"""Wrong clocks and changes of the period, for a fleet of real processes."""

import json
import re
import shutil
from pathlib import Path

from fleet import Fleet, free_port, tool

WRONG_CHANNEL = -1


def keys_at(fleet: Fleet, id: int) -> dict[str, int]:
    """The run that the keys of each epoch of a station are at, if that is under 16,384."""
    heads = {it.parent.name: it.read_bytes() for it in fleet.folders[id].glob("identity/*/keys")}
    return {name: it[0] % 128 + it[0] // 128 * it[1] * 128 for name, it in heads.items()}


def start_wrong_clock(fleet: Fleet, id: int, run: int) -> None:
    """Restarts a station on a channel of its own, which is at the deadline of `run`."""
    wrong = fleet.home / "wrong"
    fleet.stop(id)
    wrong.mkdir()
    mark = {"version": 1, "resume_at": {"At": {"run": run, "slot": fleet.slots}}}
    (wrong / "clock.json").write_text(json.dumps(mark))
    clock = ["--clock", "virtual", "--hold", "--listen", f"127.0.0.1:{free_port()}"]
    channel = fleet.spawn("wrong", ["channel", fleet.scenario, "--dir", wrong, *clock])
    fleet.procs[WRONG_CHANNEL] = channel
    fleet.procs[id] = fleet.spawn(str(id), ["station", fleet.folders[id], "--channel", wrong])
    fleet.until(lambda: fleet.get(id, "/v1/status")["radio"] == "attached", "no wrong clock")


def play_wrong_clock(fleet: Fleet, id: int, run: int) -> None:
    tool("steer", fleet.home / "wrong", "hold", run, "--wait")
    fleet.until(lambda: run in keys_at(fleet, id).values(), "it erased no key")


def mend_clock(fleet: Fleet, id: int) -> None:
    fleet.stop(id, WRONG_CHANNEL)
    switch_on(fleet, id)


def switch_on(fleet: Fleet, id: int) -> None:
    """Starts a station that the channel may refuse."""
    fleet.start(id, wait=False)
    fleet.until(lambda: fleet.get(id, "/v1/status"), "it did not start")


def announce(fleet: Fleet, via: int, first_run: int, period_s: int | None = None) -> Path:
    """Makes the next epoch, and gives it to `via`."""
    name = f"next-{len(list(fleet.home.glob('next-*')))}"
    out, scenario = fleet.home / name, fleet.home / f"scenario-{name}"
    shutil.copytree(fleet.scenario, scenario)
    if period_s:
        toml = scenario / "scenario.toml"
        toml.write_text(re.sub(r"period_s = \d+", f"period_s = {period_s}", toml.read_text()))
    epoch = ["--after", fleet.roster, "--first-run", first_run, "--via", fleet.folders[via]]
    tool("provision", scenario, "--out", out, "--over-the-air", *epoch)
    tool("rekey", fleet.folders[via], "--from", out)
    fleet.roster = out
    return out


def watch(fleet: Fleet, via: int, runs: int) -> dict[int, object]:
    """Plays so many runs. Gives the rovers that each excluded, or else how it ended."""
    seen: dict[int, object] = {}
    for _ in range(runs):
        fleet.play(fleet.now()[0] + 1)
        run = fleet.now()[0]
        report = fleet.report(via, run)
        seen[run] = report["excluded"] if report["status"] == "committed" else report["status"]
    return seen
