"""A tapped fleet that one release plans and provisions, and that any later one can then run."""

from __future__ import annotations

import subprocess
from collections.abc import Iterable
from pathlib import Path

from fleet import Json, SetupError
from rival import Place, write_places
from tapped import STARTED, Tapped, rows

NEW = "quiet-mesh"


def said(release: str, *args: object) -> str:
    """All that a command prints, with its warnings."""
    done = subprocess.run([release, *map(str, args)], capture_output=True, text=True, check=False)
    if done.returncode:
        raise SetupError(f"{release} {args[0]}: {done.stderr.strip()}")
    return done.stderr + done.stdout


def plan(
    release: str, home: Path, line: Iterable[Place], rovers: Iterable[Place], *options: object
) -> Path:
    ground = ["--ground", write_places(home / "line.csv", line), "--floor-width", 100]
    rest = ["--range", 250, "--runs", 0, "--out", home / "mesh", *options]
    said(release, "plan", write_places(home / "rovers.csv", rovers), *ground, *rest)
    return home / "mesh"


class Upgraded(Tapped):
    def __init__(self, release: str, home: Path, scenario: Path, *options: str) -> None:
        (home / "logs").mkdir(parents=True)
        self.home, self.clock, self.scenario, self.snaplen = home, "virtual", scenario, 8
        self.procs, self.paused, self.channel, self.blocks = {}, set(), None, []
        table, self.release = rows(scenario), release
        self.rovers = [int(it[0]) for it in table if it[3] == "rover"]
        self.relays = [int(it[0]) for it in table if it[3] == "relay"]
        self.places = {int(it[0]): (float(it[1]), float(it[2])) for it in table}
        self.stations, self.roster = self.rovers + self.relays, home / "fleet"
        self.warnings = said(release, "provision", scenario, "--out", self.roster, *options)
        self.folders = {id: self.roster / f"station-{id}" for id in self.stations}
        STARTED.append(self)

    def spawn(self, name: str, args: list[object]) -> subprocess.Popen[bytes]:
        with open(self.home / "logs" / f"{name}.log", "ab") as log:
            line = [self.release, *map(str, args)]
            return subprocess.Popen(
                line, stdin=subprocess.DEVNULL, stdout=log, stderr=log, restore_signals=False
            )

    def through(self, run: int) -> Json:
        """Plays to a run's deadline, and returns the report of the first rover."""
        said(self.release, "steer", self.home / "air", "hold", run, "--wait")
        return self.report(self.rovers[0], run)

    def upgrade(self) -> None:
        ids = list(self.procs)
        self.stop(*ids)
        self.kill_channel()
        self.release = NEW
        self.start_channel()
        self.start(*ids)


def brief(report: Json) -> str:
    if report["status"] != "committed":
        return f"{report['status']} ({report.get('reason')})"
    return f"committed, excluded {report['excluded']}, down {report['result']['relays_down']}"


def goes_on(old: str, home: Path, mesh: Path) -> tuple[bool, str]:
    """Whether an upgraded fleet starts, and counts an input from before the upgrade."""
    fleet = Upgraded(old, home / "a", mesh, "--unfenced")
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
