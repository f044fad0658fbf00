"""Usage: plays.py NAME [OPTION...]. Prints each run's outcome through upgrades, moves and full disks."""

import collections
import os
import shutil
import sys
import time
from pathlib import Path

from fleet import Json, SetupError, tool
from tapped import Tapped, judged, put_posts, scatter


def mesh(home: Path, lines: str, places: list[tuple[float, float]], *options: object) -> Path:
    home.mkdir(exist_ok=True)
    (home / "g.csv").write_text("line,x_m,y_m\n" + lines)
    (home / "p.csv").write_text("x_m,y_m\n" + "".join(f"{x},{y}\n" for x, y in places))
    ground = ["--ground", home / "g.csv", "--floor-width", 100, "--range", 250]
    tool("plan", home / "p.csv", *ground, "--runs", 0, "--out", home / "mesh", *options)
    return home / "mesh"


def step(fleet: Tapped, count: int = 1) -> list[Json]:
    """Plays runs, and returns the first rover's reports."""
    firsts = []
    for _ in range(count):
        run = fleet.now()[0] + 1
        fleet.play(run)
        up = [it for it in fleet.rovers if it in fleet.procs and it not in fleet.paused]
        reports = [fleet.call(it, "GET", f"/v1/runs/{run}?wait=1")[1] for it in up]
        seen = collections.Counter(
            (
                it.get("status"),
                it.get("reason"),
                result.get("count"),
                str(result.get("relays_down")),
            )
            for it in reports
            for result in [it.get("result") or {}]
        )
        awake = set(fleet.procs) - fleet.paused
        epochs = collections.Counter(fleet.get(it, "/v1/status")["epoch"] for it in awake)
        slots = fleet.air()["timing"]["slots_per_run"]
        print(run, slots, dict(seen), dict(epochs), file=sys.stderr)
        firsts.append(reports[0])
    return firsts


def change(fleet: Tapped, *args: object, via: int = 0, start: bool = True) -> Json:
    made = fleet.change(str(args[0]), *args[1:], via=via)
    print(
        args[0],
        {it: str(made.get(it))[:330] for it in ("epoch", "first_run", "repeat", "changes", "crew")},
        file=sys.stderr,
    )
    if start:
        field(fleet, made)
    return made


def field(fleet: Tapped, made: Json) -> None:
    new = {id: it for id, it in made["new"].items() if fleet.folders.get(id) != it}
    fleet.kill(*(it for it in new if it in fleet.procs))
    fleet.folders.update(new)
    fleet.start(*new, wait=False)
    for id in new:
        fleet.until(lambda id=id: fleet.get(id, "/v1/status"), f"{id} did not start")


def through(fleet: Tapped, made: Json, more: int = 1) -> list[Json]:
    return step(fleet, max(1, made["first_run"] + more - fleet.now()[0]))


def short(home: Path, *options: object) -> Path:
    return mesh(home, "0,0,0\n0,900,0\n", [(50 + 100 * it, 10) for it in range(9)], *options)


def upgrade(home: Path, options: list[str]) -> None:
    path = os.environ["PATH"]
    (home / "old").mkdir()
    (home / "old" / "quiet-mesh").symlink_to(str(shutil.which("quiet-mesh-0.10.0")))
    os.environ["PATH"] = f"{home / 'old'}:{path}"
    if "floors" in options:
        far = int(options[-1])
        places = [(at + 100.0 + 170 * it, 0.0) for at in (0, far) for it in range(5)]
        scenario = mesh(home, f"0,0,0\n0,900,0\n1,{far},0\n1,{far + 900},0\n", places)
    else:
        scenario = short(home)
    fleet = Tapped(home / "f", scenario).up()
    step(fleet, 3)
    (home / "new.csv").write_text("x_m,y_m\n1500,0\n2100,0\n")
    if "move" in options:
        fleet.stop(4, fleet.relays[1])
        through(fleet, change(fleet, "move", "--ground", home / "new.csv"))
    change(fleet, "replace", 3)
    step(fleet)
    ids = list(fleet.folders)
    fleet.stop(*list(fleet.procs))
    fleet.kill_channel()
    os.environ["PATH"] = path
    print("upgraded", file=sys.stderr)
    fleet.start_channel()
    fleet.start(*ids, wait=False)
    for id in ids:
        fleet.until(lambda id=id: fleet.get(id, "/v1/status"), f"{id} did not start")
    step(fleet, 7 if "move" in options else 4)
    through(fleet, change(fleet, "replace", 2))
    if "move" in options:
        walk(fleet, 1500, 0)
        for _ in range(2):
            through(fleet, change(fleet, "move", "--ground", home / "new.csv"))


def walk(fleet: Tapped, x: float, y: float) -> None:
    for id in fleet.rovers:
        tool("steer", fleet.home / "air", "move", id, "--", x + 30 + 60 * id, y)


def full(home: Path, options: list[str]) -> None:
    fleet = Tapped(home / "f", short(home)).up()
    step(fleet, 2)
    if "before" in options:
        for id in fleet.relays:
            fleet.limit_disk(id, 0)

    def announce(after: Path, out: Path, first_run: int) -> None:
        tool(
            "provision",
            fleet.scenario,
            "--after",
            after,
            "--out",
            out,
            "--over-the-air",
            "--first-run",
            first_run,
        )
        tool("rekey", fleet.folders[0], "--from", out)

    announce(fleet.roster, fleet.roster / "epoch-1", 13)
    step(fleet, 3)
    for id in fleet.relays:
        fleet.limit_disk(id, 0)
    if "back" in options:
        shutil.rmtree(fleet.roster / "epoch-1")
        announce(fleet.roster, fleet.roster / "epoch-2", 11)
    else:
        change(fleet, "stolen", 8)
        fleet.kill(8)
    step(fleet, 11)
    for id in fleet.relays:
        fleet.limit_disk(id, None)
    step(fleet, 2)
    fleet.kill(*fleet.relays)
    fleet.start(*fleet.relays)
    step(fleet, 2)


def twins(home: Path, options: list[str]) -> None:
    """Two fleets whose rovers differ only in their places go through an addition and a move."""
    taps = []
    for name, gap in (("a", 100), ("b", 3)):
        scenario = short(home / name)
        table = (scenario / "stations.csv").read_text().splitlines()
        for id in range(9):
            table[id + 1] = ",".join([str(id), str(50 + gap * id), *table[id + 1].split(",")[2:]])
        (scenario / "stations.csv").write_text("\n".join(table) + "\n")
        fleet = Tapped(home / name / "f", scenario).up()
        step(fleet, 2)
        (home / "add.csv").write_text(
            "x_m,y_m\n" + "".join(f"{40 + gap * it},5\n" for it in range(4))
        )
        through(fleet, change(fleet, "add", home / "add.csv"))
        x, y = map(int, options)
        (home / "new.csv").write_text(f"x_m,y_m\n{x},{y}\n{x + 600},{y}\n")
        made = change(fleet, "move", "--ground", home / "new.csv", start=False)
        through(fleet, made)
        field(fleet, made)
        step(fleet)
        walk(fleet, x, y)
        step(fleet, 2)
        through(fleet, change(fleet, "move", "--ground", home / "new.csv"), 2)
        taps.append([fleet.tap(it) for it in range(fleet.now()[0] + 1)])
        fleet.down()
    print("runs that differ:", [run for run, (a, b) in enumerate(zip(*taps)) if a != b])


def pauses(home: Path, options: list[str]) -> None:
    """A relay is paused across every other run's start. In one twin an epoch begins there."""
    scenario, taps = short(home), []
    put_posts(scenario, scatter(scenario, 40, 300))
    for name in "ab":
        fleet = Tapped(home / name, scenario).up()
        fleet.play(1)
        for nth, slot in enumerate([0, 1, fleet.slot_of("naming"), fleet.slot_of("gather")]):
            run = 4 + 4 * nth
            if name == "b":
                print(fleet.change("stolen", 8 - nth)["first_run"], run, slot)
            fleet.play(run - 1, fleet.slot_of("notice"))
            fleet.pause(int(options[0]))
            fleet.play(run, slot)
            fleet.resume(int(options[0]))
            time.sleep(1.5)
            fleet.play(run + 1)
        taps.append([fleet.tap(it) for it in range(fleet.now()[0] + 1)])
        phases = fleet.phases()
        fleet.down()
    for run, (a, b) in enumerate(zip(*taps)):
        if a != b:
            print(run, len(a - b), len(b - a), collections.Counter(phases[it[0]] for it in a ^ b))


def shut(home: Path, options: list[str]) -> None:
    fleet = Tapped(home / "f", short(home)).up()
    step(fleet, 2)
    if "full" in options:
        fleet.limit_disk(10, 0)
    through(fleet, change(fleet, "replace", 10, start=False), 2)
    print(fleet.get(10, "/v1/status"), fleet.air()["absent"])


def move(home: Path, options: list[str]) -> None:
    fleet = Tapped(home / "f", short(home, *["--park", "7,8"] * ("parked" in options))).up()
    via, (x, y) = fleet.relays[0] if "relay" in options else 0, map(int, options[:2])
    step(fleet, 2)
    (home / "new.csv").write_text(f"x_m,y_m\n{x},{y}\n{x + 600},{y}\n")
    through(fleet, change(fleet, "move", "--ground", home / "new.csv", via=via))
    if "parked" in options:
        fleet.rovers = fleet.rovers[:7]
    walk(fleet, x, y)
    step(fleet, 2)
    for _ in range(2):
        through(fleet, change(fleet, "move", "--ground", home / "new.csv", via=via), 2)
        via = 0
    through(fleet, change(fleet, "stolen", fleet.rovers.pop()))


def main(home: Path) -> tuple[bool, str]:
    plays = {
        "upgrade": upgrade,
        "full": full,
        "twins": twins,
        "pauses": pauses,
        "shut": shut,
        "move": move,
    }
    if sys.argv[1] not in plays:
        raise SetupError(f"choose one of {list(plays)}")
    plays[sys.argv[1]](home, sys.argv[2:])
    return True, "played"


if __name__ == "__main__":
    judged(main)
