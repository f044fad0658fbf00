"""Usage: ladder.py RELEASE fence|ground|bare [FLAG...]. Upgrades by the changelog.

Before the upgrade one rover is replaced, one retired and one switched off, and inputs and an order
wait. After it come repeats of every key, a theft, and a new season. The flags are `season`, which
leaves one announced, `away`, which leaves the upgrade of rover 3 until after the theft, and
`restore`, which puts back the stores from before the upgrade. With `parked`, four rovers stand in the
old fence. With `folders`, the operator then goes on from a backup of the old fence's epoch.
"""

import csv
import json
import shutil
import sys
import time
from pathlib import Path

from depot import go_round, release, tick, upgrade
from upkeep import Crew, case

RELEASE, KIND, *FLAGS = sys.argv[1:]
MINOR = int(RELEASE.split(".")[1])


def show(f: Crew, when: str) -> tuple[object, object]:
    report = f.report(0, f.now()[0])
    print(when, report, flush=True)
    return report.get("excluded"), report.get("result", {}).get("season_sum")


def lay_again(f: Crew, after: object, first_run: int) -> None:
    """The changelog's four steps."""
    planned, built, out = (f.home / it for it in ("planned", "built", "next"))
    f.is_shown = False
    f.do("plan", f.scenario, "--out", planned, "--runs", 0)
    f.do("plan", planned, "--built", planned / "relays.csv", "--out", built, "--runs", 0)
    f.is_shown, f.scenario = True, built
    f.do("provision", built, "--after", after, "--first-run", first_run, "--out", out)
    ids = [int(it.name[8:]) for it in out.glob("station-*")]
    print(go_round(f, out, [id for id in ids if id in f.folders]))
    f.folders = {id: f.folders.get(id) or f.take(out / f"station-{id}") for id in ids}


def park(scenario: Path) -> None:
    file = scenario / "stations.csv"
    file.write_text(file.read_text().replace(",relay", ",rover", 4 * ("parked" in FLAGS)))


def play(f: Crew, _: bool) -> tuple[bool, str]:
    inputs = [(id, {"add": 2**id, "key": "a"}) for id in f.rovers]
    acks = [f.submit(id, **body) for id, body in inputs]
    f.step(1)
    after = f.home / "later"
    way = ["--first-run", 7, "--over-the-air", "--replace", 4, "--retire", 5]
    f.do("provision", f.scenario, "--after", f.roster, "--out", after, *way)
    f.do("rekey", f.folders[0], "--from", after / "announcement")
    f.step(6)
    f.kill(5)
    del f.folders[5]
    f.join(after / "station-4")
    time.sleep(1)
    f.step(10)
    inputs.append((3, {"add": 3000, "key": "b"}))
    acks.append(f.submit(3, add=3000, key="b"))
    f.kill(3)
    if "season" in FLAGS:
        way = ["--out", f.home / "season", "--first-run", 32, "--over-the-air", "--new-season"]
        f.do("provision", f.scenario, "--after", after, *way)
        after = f.home / "season"
        f.do("rekey", f.folders[0], "--from", after / "announcement")
    f.step(11)
    for id in (0, 1, 4):
        inputs.append((id, {"add": 10_000 * 2**id, "key": "b"}))
        acks.append(f.submit(id, **inputs[-1][1]))
    print(f.call(1, "POST", "/v1/orders", {"text": "home", "to": 2, "key": "o"}))
    upgrade(f)
    stores = {id: f.store(id).read_bytes() for id in f.folders if f.store(id).exists()}
    if KIND == "fence" and MINOR < 9:
        shutil.copytree(after, f.home / "safe" / "backup")
        lay_again(f, after, 12)
    f.start_channel()
    f.start(*[id for id in f.folders if id != 3 or "away" not in FLAGS], wait=False)
    time.sleep(3)
    f.step(15)
    show(f, "upgraded")
    f.step(f.change("stolen", 6, "--scenario", f.scenario)["first_run"] + 1)
    if "folders" in FLAGS:
        for it in (f.roster, after, f.home / "next"):
            shutil.rmtree(it)
        way = ["--via", f.folders[0], "--out", f.roster, "--first-run", f.now()[0] + 1]
        f.do("provision", f.scenario, "--after", f.home / "safe" / "backup", *way)
        print(go_round(f, f.roster, list(f.procs)))
        tick(f, 2)
        f.change("stolen", 7)
    if "away" in FLAGS:
        f.start(3, wait=False)
    if "restore" in FLAGS:
        ids = [id for id in f.procs if id in stores]
        f.stop(*ids)
        for id in ids:
            f.store(id).write_bytes(stores[id])
        f.start(*ids, wait=False)
    time.sleep(2)
    f.step(27)
    for (id, body), ack in zip(inputs, acks, strict=True):
        if id not in (5, 6, 7) and (id, body["key"]) != (4, "a"):
            fate = f.ask(id, f"/v1/fate?receipt={ack.get('receipt')}")
            again = f.call(id, "POST", "/v1/inputs", body)[1]
            if fate.get("fate") != "counted" or not again.get("repeat"):
                print("ODD", id, body, fate, again)
    tick(f, 2)
    seen = [show(f, "after the theft")]
    inbox = json.loads(f.do("inbox", f.folders[2], "--json"))
    if "season" not in FLAGS:
        last = max(f.roster.glob("epoch-*"), key=lambda it: int(it.name[6:]))
        f.announce(shutil.copytree(last / "scenario", f.home / "s"), last, 35, "--new-season")
    f.step(37)
    f.submit(3, add=9, key="c")
    f.step(38)
    seen.append(show(f, "in the new season"))
    f.is_shown = False
    rows = csv.DictReader(f.do("result", f.folders[0], "--all", "--csv").splitlines())
    print([it["season_sum"] or it["status"] for it in rows], f.told(range(39), [0, 3, 4]))
    has_order = len(inbox) == 1 or "restore" in FLAGS
    total = sum(int(str(body["add"])) for _, body in inputs)
    return seen == [([], total), ([], 9)] and has_order, f"{seen}, with {total} due"


with release(RELEASE):
    shapes = {"fence": [], "ground": ["--fence", "none"], "bare": ["--no-ground"]}
    case(play, rovers=10, prepare=park, generate=shapes[KIND], algorithms=["census", "orders"])
