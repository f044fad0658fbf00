import os
import re
from pathlib import Path

from depot import go_round, release, tick, upgrade
from upkeep import Crew, case
from workshop import listeners, places_in, put, survey


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    moved = listeners(f)[:3]
    change = f.change("move", "--built", survey(f, moved, 30))
    f.step(change["first_run"] + 1)
    ids, last = upgrade(f), Path(change["out"])
    f.start_channel()
    f.start(*ids)
    repo = Path(os.environ.get("REPO", Path(__file__).parents[3]))
    is_first = re.search(r"`plan fleet/scenario --k 3", (repo / "CHANGELOG.md").read_text())
    source = f.roster if is_first and not control else last
    new, out, run = f.home / "NEW", f.home / "next", tick(f) + 2
    f.do("plan", source / "scenario", "--k", 3, "--runs", 0, "--out", new)
    f.do("provision", new, "--after", last, "--out", out, "--first-run", run)
    go_round(f, out, ids)
    f.step(run)
    for id in moved:
        put(f, id, 30)  # The stand-in carries a relay to its epoch's place. No crew was asked to.
    report = f.report(0, tick(f, 8))
    wrong = [id for id in moved if places_in(out)[id] != places_in(last)[id]]
    seen = report.get("result") or report["status"]
    return (
        not wrong,
        f"the epoch has {wrong} at their old places, and run {report['run']} is {seen}",
    )


with release("0.10.0"):
    case(play)
