"""A fleet of real processes with or without a fence, and the operator's commands for it."""

from __future__ import annotations

import csv
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from fleet import END, Fleet, Json, NoAnswer, SetupError, free_port, tool


def set_keys(scenario: Path, **keys: object) -> None:
    """Sets keys of scenario.toml. A new one goes into the class."""
    toml = scenario / "scenario.toml"
    text = toml.read_text()
    for key, value in keys.items():
        line = f"{key} = {json.dumps(value)}"
        text, found = re.subn(rf"(?m)^{key} = (\[[^]]*\]|.*)", line, text)
        if not found:
            text = text.replace("[class]\n", f"[class]\n{line}\n")
    toml.write_text(text)


class Crew(Fleet):
    def __init__(
        self,
        home: Path,
        rovers: int = 9,
        shape: str = "canyon",
        generate: Iterable[object] = (),
        clock: str = "virtual",
        first_run: int = 0,
        prepare: Callable[[Path], None] | None = None,
        **keys: object,
    ) -> None:
        self.home, self.clock = home, clock
        self.scenario, self.roster = home / "scenario", home / "fleet"
        self.procs, self.paused, self.channel = {}, set(), None
        self.slots, self.is_shown, self.said = END, True, ""
        size = ["--stations", rovers, "--faults", 0]
        tool("generate", shape, *size, "--out", self.scenario, *generate)
        set_keys(self.scenario, **keys)
        if prepare:
            prepare(self.scenario)
        rows = list(csv.DictReader((self.scenario / "stations.csv").read_text().splitlines()))
        self.rovers = [int(it["id"]) for it in rows if it.get("role", "rover") == "rover"]
        self.relays = [int(it["id"]) for it in rows if it.get("role") == "relay"]
        self.places = {int(it["id"]): (float(it["x_m"]), float(it["y_m"])) for it in rows}
        self.stations = self.rovers + self.relays
        options = ["--unfenced", "--first-run", first_run]
        tool("provision", self.scenario, "--out", self.roster, *options)
        (home / "logs").mkdir()
        if first_run:
            at = {"At": {"run": first_run - 1, "slot": 99_999_999}}
            (home / "air").mkdir(mode=0o700)
            (home / "air" / "clock.json").write_text(json.dumps({"version": 1, "resume_at": at}))
        self.folders = {id: self.take(self.roster / f"station-{id}") for id in self.stations}

    def take(self, folder: Path) -> Path:
        """Moves a station's folder to its hardware."""
        machine = self.home / "machines" / folder.parent.name
        machine.mkdir(parents=True, exist_ok=True)
        return folder.rename(machine / folder.name)

    def up(self) -> Crew:
        self.start_channel()
        self.start(*self.stations)
        return self

    def start_channel(self) -> None:
        """The real clock is never held."""
        args = ["channel", self.scenario, "--dir", self.home / "air", "--clock", self.clock]
        args += ["--patience", 2, "--listen", f"127.0.0.1:{free_port()}"]
        self.channel = self.spawn("channel", args + ["--hold"] * (self.clock != "real"))
        self.until(self.air, "the channel did not start")

    def play(self, run: int, slot: int = END) -> None:
        at = {"At": {"run": run, "slot": slot}}
        if self.clock != "real":
            self.steer({"hold-at": at})
        if self.steer({"wait-until": {"time": at, "timeout_ms": 90_000}}) != "done":
            raise SetupError(f"the clock did not reach {at}: {self.air()['refusals'][:2]}")

    def attempt(self, *args: object) -> tuple[int, str]:
        """Runs a command. Returns its exit code, and its output or else its error."""
        words = list(map(str, args))
        done = subprocess.run(
            ["quiet-mesh", *words], capture_output=True, text=True, timeout=100, check=False
        )
        self.said = done.stdout + done.stderr
        if self.is_shown:
            text = self.said.strip()[:1200]
            line = f"$ {' '.join(words)} -> exit {done.returncode}\n{text}"
            print(line.replace(f"{self.home}/", "").replace("\n", "\n    "), flush=True)
        return done.returncode, done.stderr if done.returncode else done.stdout

    def do(self, *args: object) -> str:
        code, text = self.attempt(*args)
        if code:
            raise SetupError(f"{args[0]}: {text.strip()}")
        return text

    def change(self, verb: str, *more: object, via: int = 0) -> Json:
        args = ["fleet", verb, self.roster, *more, "--via", self.folders[via], "--json"]
        return json.loads(self.do(*args))

    def edited(self, after: Path, name: str, **keys: object) -> Path:
        """A copy of an epoch's scenario, with other settings."""
        path = self.home / f"{name}-scenario"
        shutil.copytree(after / "scenario", path)
        set_keys(path, **keys)
        return path

    def announce(self, scenario: Path, after: Path, run: int, *more: object) -> Path:
        out = self.home / f"from-{scenario.name}-{run}"
        way = ["--first-run", run, "--over-the-air", "--via", self.folders[0]]
        self.do("provision", scenario, "--after", after, "--out", out, *way, *more)
        self.do("rekey", self.folders[0], "--from", out)
        return out

    def join(self, folder: Path) -> int:
        """Starts new hardware from `folder`, in the place of any old."""
        id = int(folder.name.rsplit("-", 1)[1])
        if id in self.procs:
            self.kill(id)
        self.folders[id] = self.take(folder)
        self.start(id, wait=False)
        return id

    def ask(self, id: int, path: str) -> Json:
        try:
            return self.call(id, "GET", path)[1]
        except NoAnswer:
            return {}

    def step(self, last: int) -> None:
        """Plays to the deadline of `last` a run at a time, so that stations can change over."""
        while (now := self.now()[0]) < last:
            self.play(now + 1)
            time.sleep(0.15)

    def told(self, runs: Iterable[int], ids: Iterable[int] = ()) -> dict[int, str]:
        """A letter for each rover and run: member, excluded, aborted, pending or no record."""

        def letter(id: int, run: int) -> str:
            it = self.ask(id, f"/v1/runs/{run}")
            if it.get("status") == "committed":
                return "e" if id in it["excluded"] else "M"
            return str(it.get("status", "?")[0])

        return {id: "".join(letter(id, run) for run in runs) for id in ids or self.rovers}


def case(play: Callable[[Crew, bool], tuple[bool, str]], **options: Any) -> None:
    """Exits 0 if `play` says right, 1 if it says wrong, and 2 if it could not be set up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = None
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            fleet = Crew(Path(home), **options)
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
