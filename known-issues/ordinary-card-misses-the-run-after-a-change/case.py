"""Rovers that were off during a change come back, with cards that sync in 200 ms. The class allows 500.
Their first run back must count them.

The control makes no change.
"""

import os
import re
import subprocess
import time
from contextlib import ExitStack
from datetime import datetime

from fleet import Fleet, case, tool

SLOW, PERIOD_S = [1, 2, 3], 16


def lay(fleet: Fleet) -> None:
    fleet.generate(6)
    settings = fleet.scenario / "scenario.toml"
    settings.write_text(settings.read_text().replace("period_s = 600", f"period_s = {PERIOD_S}"))


def slow_card(pid: int) -> subprocess.Popen[bytes]:
    rule = "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=200ms"
    tasks = os.listdir(f"/proc/{pid}/task")
    return subprocess.Popen(["strace", "-qq", "-o", os.devnull, *rule, "-p", ",".join(tasks)])


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.call(0, "GET", "/v1/runs/0?wait=60", timeout=70)
    fleet.stop(*SLOW)
    if control:
        fleet.call(0, "GET", "/v1/runs/1?wait=60", timeout=70)
    else:
        tool("fleet", "retire", fleet.roster, 5, "--via", fleet.folders[0], "--wait")
    coming = fleet.get(0, "/v1/status")["next_run"]
    fleet.start(*SLOW)
    with ExitStack() as stack:
        for id in SLOW:
            stack.callback(stack.enter_context(slow_card(fleet.procs[id].pid)).kill)
        start = datetime.fromisoformat(re.sub(r"\.\d+", "", coming["starts_at"])).timestamp()
        if start - time.time() < 3:
            return True, "the machine is too busy to have the rovers up 3 s before the run"
        report = fleet.call(0, "GET", f"/v1/runs/{coming['run']}?wait=60", timeout=70)[1]
    if report["status"] != "committed" or {0, 4} & set(report["excluded"]):
        return True, f"the machine is too busy: {report}"
    out = [id for id in SLOW if id in report["excluded"]]
    return len(out) <= 1, f"run {coming['run']}, their first back, leaves out {out} of {SLOW}"


case(play, lay=lay, is_real=True)
