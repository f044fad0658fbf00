"""On the real clock, the line between rover 3 and its radio hangs after run 1. After run 3 rover 0
orders "Cross the river". After run 5 rover 3 orders "Do not cross", and the line comes back three
seconds later. In the control rover 3 is only out of reach."""

import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import Fleet, SetupError, case, free_port, tool

TEXTS = ["Cross the river", "Do not cross"]


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    port = free_port()
    line = subprocess.Popen([sys.executable, "-m", "second_radio", str(port), str(fleet.port), "3"])
    fleet.others.append(line)
    fleet.stop(3)
    fleet.start(3, air=Path(f"127.0.0.1:{port}"))
    fleet.play(1)
    fleet.report(3, 1)
    if control:
        fleet.cut([3])
    else:
        line.send_signal(signal.SIGSTOP)
    fleet.play(3)
    fleet.report(0, 3)
    tool("order", fleet.folders[0], TEXTS[0], "--to", 5)
    fleet.play(5)
    with ThreadPoolExecutor() as pool:
        second = pool.submit(tool, "order", fleet.folders[3], TEXTS[1], "--to", 5)
        time.sleep(3)
        line.send_signal(signal.SIGCONT)
        fleet.cut()
        second.result()
    for run in range(6, 14):
        fleet.play(run)
        fleet.report(5, run)
        inbox = json.loads(tool("inbox", fleet.folders[5], "--json"))
        if len(inbox) == 2:
            seen = {it["text"]: it["given"] for it in inbox}
            return list(seen) == TEXTS, f"given before runs 4 and 6, and the inbox has {seen}"
    raise SetupError(f"the inbox has {inbox}")


case(play, rovers=6, algorithms=["census", "orders"], clock="real", period_s=6)
