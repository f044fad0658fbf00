"""Random changes of a fence and its roster while stations are away: SEED [RELEASE].

No run may be lost, and in the end every station must be back with its tally.
"""

from __future__ import annotations

import json
import random
import shutil
import sys
from contextlib import nullcontext
from pathlib import Path

from depot import release, tick, upgrade
from fleet import tool
from upkeep import Crew, case
from workshop import rows_of

SEED, OLD = int(sys.argv[1]), sys.argv[2:]
dice = random.Random(SEED)
FLEETS = ["", "--shadowing 0.1", "--park 6,7", "--channel sinr", "--radio lr2021", "--rule plain"]
PLANS = ["--k 3", "--deaf-posts 7", "--bears 0.2", "--period 1200", "--survey-error 8", "--refit"]
FLEET = dice.choice(FLEETS)


def prepare(scenario: Path) -> None:
    planned = scenario.with_name("planned")
    tool("plan", scenario, *FLEET.split(), "--fence", "new", "--runs", 0, "--out", planned)
    shutil.rmtree(scenario)
    planned.rename(scenario)


def change(f: Crew, kind: str, last: Path) -> Path | None:
    """Returns the new epoch's folder, unless the change is refused."""
    file, rows = f.home / "table.csv", rows_of(last / "scenario" / "stations.csv")
    via = ["--via", f.folders[0]]
    if kind.startswith("--"):
        new, out = (f.home / f"{it}-{f.now()[0]}" for it in ("plan", "epoch"))
        tool("plan", last / "scenario", *kind.split(), "--runs", 0, "--out", new)
        way = ["--over-the-air", "--first-run", f.now()[0] + 7, *via]
        if f.attempt("provision", new, "--after", last, "--out", out, *way)[0]:
            return None
        f.do("rekey", f.folders[0], "--from", out)
        return out
    if kind == "built":
        fence = [it for it in rows if it["fence"] and int(it["id"]) in f.folders]
        off = [(it, dice.uniform(-1, 1)) for it in fence]
        lines = [f"{it['id']},{float(it['x_m']) + by:.1f},{it['y_m']}\n" for it, by in off]
        file.write_text("".join(["id,x_m,y_m\n", *lines]))
        words = ["move", f.roster, "--built", file]
    elif kind == "ground":
        file.write_text(f"line,x_m,y_m\n0,0,0\n0,{450 + 15 * f.now()[0]},0\n")
        words = ["move", f.roster, "--ground", file]
    elif kind == "add":
        file.write_text(f"name,x_m,y_m\nR{len(rows)},{dice.randint(0, 400)},0\n")
        words = ["add", f.roster, file]
    else:
        words = [kind, f.roster, dice.choice([it for it in f.procs if 5 < it < 14])]
    code, text = f.attempt("fleet", *words, *via, "--json")
    return None if code else Path(json.loads(text)["out"])


def play(f: Crew, _: bool) -> tuple[bool, str]:
    for id in f.rovers:
        f.submit(id, add=1)
    tick(f, 2)
    if OLD:
        ids = upgrade(f)
        f.start_channel()
        f.start(*ids)
    f.submit(3, add=100)
    f.kill(*(away := [3, f.relays[-1]]))
    last, steps, wrong = f.roster, [], []
    for _step in range(4):
        kind = dice.choice(["built", "ground", "add", "stolen", "replace", *dice.sample(PLANS, 2)])
        steps.append(f"{kind} at {tick(f)}")
        if not (out := change(f, kind, last)):
            wrong.append(f.said.strip())
            continue
        last, roster = out, json.loads((out / "roster.json").read_text())
        f.step(roster["first_run"] - 1)
        for folder in out.glob("station-*"):
            id = f.join(folder)
            f.until(lambda id=id: f.ask(id, "/v1/status"), "no start")
        for id in set(roster["retired"]) & set(f.procs):
            f.kill(id)
            del f.folders[id]
        tick(f)
    f.start(*away, wait=False)
    end = tick(f, 12)
    lost = [run for run in range(end + 1) if f.report(0, run)["status"] == "aborted"]
    it = f.report(0, end)
    result = it.get("result", {})
    if lost or it["excluded"] or result["relays_down"] or result["season_sum"] != 112:
        wrong.append(f"lost {lost}. Run {end} is {result}, without {it.get('excluded')}")
        wrong.extend(str(f.ask(id, "/v1/status").get("alarms")) for id in away)
    return not wrong, f"seed {SEED} {OLD} {FLEET!r} {steps}, {end + 1} runs {wrong}"


with release(OLD[0]) if OLD else nullcontext():
    case(play, rovers=12, prepare=prepare)
