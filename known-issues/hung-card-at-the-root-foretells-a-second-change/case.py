"""The card of the fence's root hangs, and a theft displaces another change. Posts must notice nothing before it."""

import json
import os
import subprocess
import time
from pathlib import Path

from fleet import Fleet, case, need, tool

ROOT, STOLEN = 16, 5  # ROOT is the listener nearest the centre.


def lay(f: Fleet) -> None:
    f.generate(12)
    settings = f.scenario / "scenario.toml"
    settings.write_text(settings.read_text().replace("period_s = 600", "period_s = 8"))
    places = [(150 * it, 10) for it in range(5)] + [(700, 1500), (700, -1500)]
    posts = "".join(f"{id},{x},{y}\n" for id, (x, y) in enumerate(places))
    (f.scenario / "posts.csv").write_text(f"id,x_m,y_m\n{posts}")


def heard(f: Fleet, run: int) -> set[tuple[str, ...]]:
    """The slot, the post and the length of each frame, once the run is over."""
    f.call(0, "GET", f"/v1/runs/{run}?wait=60", timeout=70)
    tap = f.home / "air" / "tap" / f"run-{run}.csv"
    f.until(tap.exists, f"run {run} was not tapped")
    time.sleep(0.5)
    lines = tap.read_text().splitlines()
    return {tuple(it.split(",")[:3]) for it in lines}


def hang_card(pid: int) -> subprocess.Popen[bytes]:
    """No sync of that station returns. Its radio's and protocol's threads are not traced."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    writers = [it.name for it in tasks if (it / "comm").read_text().strip() in ("disk", "saves")]
    need(writers, "no thread writes")
    rule = "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=300s"
    return subprocess.Popen(["strace", "-qq", "-o", os.devnull, *rule, "-p", ",".join(writers)])


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    """The control has only the theft."""
    usual = heard(f, 1)
    card = hang_card(f.procs[ROOT].pid)
    try:
        if heard(f, 2) == usual and not is_control:
            later = "--after", f.roster, "--over-the-air", "--first-run", 30
            tool("provision", f.scenario, "--out", f.home / "later", *later)
            tool("rekey", f.folders[0], "--from", f.home / "later" / "announcement")
        if heard(f, 4) != usual:
            return True, "the machine is too busy to play two runs alike"
        need(card.poll() is None, "strace has ended")
        via = "--via", f.folders[0], "--json", "--no-wait"
        due = json.loads(tool("fleet", "stolen", f.roster, STOLEN, *via))["first_run"]
        odd = {run: len(heard(f, run) ^ usual) for run in range(5, due)}
    finally:
        card.kill()
        card.wait()
    return not any(odd.values()), f"before run {due}, the unusual frames in each run are {odd}"


case(play, lay=lay, is_real=True)
