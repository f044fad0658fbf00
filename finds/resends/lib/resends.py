"""One rover of the fleet of known-issues, with its machines and the clients of two releases."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fleet import Fleet, Json, SetupError, tool

PYTHON = """
import json, sys
source, folder, timeout, verb, args, key = json.loads(sys.argv[1])
sys.path.insert(0, source)
import quiet_mesh
station = quiet_mesh.Station(folder, timeout=timeout, on_saved=lambda ack: print("saved"))
try:
    print(getattr(station, verb)(*args, key=key)["fate"])
except quiet_mesh.Refused as it:
    print("refused:" + it.error)
except quiet_mesh.Unconfirmed as it:
    print(it.answer["fate"])
except TimeoutError as it:
    print("timeout:" + getattr(it.__cause__, "error", "waiting"))
"""


def need(fact: object, otherwise: object) -> None:
    if not fact:
        raise SetupError(str(otherwise))


def use_release(home: Path, version: str | None) -> None:
    """Later processes are of that release, or with None of the build under test."""
    link = home / "release" / "quiet-mesh"
    if not link.parent.exists():
        link.parent.mkdir()
        os.environ["PATH"] = f"{link.parent}:{os.environ['PATH']}"
    link.unlink(missing_ok=True)
    if version := version or os.environ.get("RELEASE"):
        program = shutil.which(f"quiet-mesh-{version}")
        need(program, f"quiet-mesh-{version} is not on PATH")
        link.symlink_to(str(program))


class Client:
    """A process that ends with the fleet."""

    def __init__(self, fleet: Fleet, *command: object) -> None:
        with tempfile.NamedTemporaryFile(dir=fleet.home, delete=False) as out:
            self.out = Path(out.name)
            self.process = subprocess.Popen(list(map(str, command)), stdout=out, stderr=out)
        fleet.procs[-self.process.pid] = self.process
        self.fleet = fleet

    def text(self) -> str:
        return self.out.read_text().strip()

    def saved(self, times: int = 1) -> "Client":
        self.fleet.until(lambda: self.text().count("saved") >= times, "it was not saved")
        return self

    def last(self) -> str:
        """Waits for its end, and returns its last line."""
        self.process.wait(40)
        need("Traceback" not in self.text(), self.text())
        return self.text().rpartition("\n")[2]


class Rover:
    """It begins with a tally of 100, which runs 0 and 1 have counted."""

    def __init__(self, fleet: Fleet, id: int = 3) -> None:
        self.fleet, self.id, self.run = fleet, id, -1
        self.link = fleet.home / f"rover-{id}"  # Leads to the machine in service.
        self.link.symlink_to(self.folder)
        fleet.submit(id, add=100, key="base")
        self.play(2)
        need(self.counted() == 100, "the first input was not counted")

    @property
    def folder(self) -> Path:
        return self.fleet.folders[self.id]

    def play(self, runs: int = 1, pause: float = 0) -> None:
        """Clients have `pause` seconds before and after each run."""
        time.sleep(pause)
        for _ in range(runs):
            self.run += 1
            self.fleet.play(self.run)
            if self.id in self.fleet.procs:
                self.fleet.call(self.id, "GET", f"/v1/runs/{self.run}?wait=3")
            time.sleep(pause)

    def counted(self, field: str = "tally") -> Json:
        report = self.fleet.report(self.id, self.run)
        need(report.get("counted"), report)
        return report["counted"][field]

    def stop(self) -> None:
        if self.id in self.fleet.procs:
            self.fleet.stop(self.id)

    def start(self, folder: Path | None = None) -> None:
        """Stops the machine that runs, and starts this one."""
        self.stop()
        self.fleet.folders[self.id] = folder or self.folder
        (self.fleet.home / "link").symlink_to(self.folder)
        (self.fleet.home / "link").replace(self.link)
        self.fleet.start(self.id)
        self.fleet.until(lambda: self.fleet.get(self.id, "/v1/status")["clock"], "it has no clock")

    def lose_log(self) -> None:
        """Both copies."""
        self.stop()
        self.fleet.wipe(self.id)
        (self.folder / "identity" / "own-entry").unlink()
        self.start()

    def replace(self, by: Path | None = None) -> None:
        """Gives the id to a new machine or back to `by`, and starts that before its first run."""
        self.stop()
        via = ["--via", self.fleet.folders[0], "--json"]
        change = json.loads(tool("fleet", "replace", self.fleet.roster, f"id:{self.id}", *via))
        self.play(change["first_run"] - 1 - self.run)
        if by:
            tool("rekey", by, "--from", change["folders"][0])
        self.start(by or Path(change["folders"][0]))

    def upgrade(self) -> None:
        """The whole fleet goes over to the build under test, and plays two runs."""
        self.fleet.stop(*self.fleet.stations)
        self.fleet.kill_channel()
        use_release(self.fleet.home, None)
        self.fleet.up()
        self.play(2)

    def submit(self, *options: object) -> Client:
        return Client(self.fleet, "quiet-mesh", "submit", self.link, *options)

    def python(
        self, verb: str, *args: object, key: str, timeout: float = 100, old: bool = False
    ) -> Client:
        """One call of the Python client, or if `old` of 0.10.0's. All share their notes."""
        source = Path(os.environ["REPO"]) / "python"
        if old or os.environ.get("RELEASE"):
            show = ["git", "-C", str(source), "show", "5199709a:python/quiet_mesh/__init__.py"]
            source = self.fleet.home
            if not (source / "quiet_mesh.py").exists():
                (source / "quiet_mesh.py").write_bytes(subprocess.check_output(show))
        call = [str(source), str(self.link), timeout, verb, args, key]
        return Client(self.fleet, sys.executable, "-u", "-c", PYTHON, json.dumps(call))


def case(
    play: Callable[[Fleet, bool], tuple[bool, str]], release: str | None = None, **options: Any
) -> None:
    """Like `fleet.case`. The fleet begins on `release`. RELEASE=0.10.0 plays all of it on that."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = None
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            os.environ["XDG_STATE_HOME"] = f"{home}/notes"
            use_release(Path(home), release)
            fleet = Fleet(Path(home), **({"rovers": 6} | options))
            is_right, seen = play(fleet.up(), os.environ.get("CONTROL") == "1")
            code, line = (0, f"OK: {seen}") if is_right else (1, f"BUG: {seen}")
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, line = 2, f"could not set the case up: {error!r}"
        finally:
            if fleet:
                fleet.down()
    print(line)
    sys.exit(code)
