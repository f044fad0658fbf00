"""The rover of finds/resends, with images, seasons and the Python clients of three releases."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import resends
from fleet import Json, tool
from resends import PYTHON, Client

COMMITS = {"0.10.0": "5199709a", "0.11.0": "dd04fb01"}


class Rover(resends.Rover):
    def back_up(self) -> None:
        """Stops the station, copies its whole folder, and starts it again."""
        self.stop()
        shutil.copytree(
            self.folder, self.fleet.home / "image", ignore=shutil.ignore_patterns("*.sock")
        )
        self.start()

    def put_back(self) -> None:
        self.stop()
        shutil.rmtree(self.folder)
        shutil.copytree(self.fleet.home / "image", self.folder)
        self.start()

    def new_season(self) -> int:
        """Announces one, and returns its first run."""
        via = ["--via", self.fleet.folders[0], "--json"]
        return int(json.loads(tool("fleet", "new-season", self.fleet.roster, *via))["first_run"])

    def ask(self, receipt: str) -> Json:
        return self.fleet.get(self.id, "/v1/fate", receipt=receipt)

    def call(
        self, verb: str, *args: object, key: str, timeout: float = 100, release: str | None = None
    ) -> Client:
        """One call of the Python client of that release, or else of the build that is played."""
        source = Path(os.environ["REPO"])
        if release := release or os.environ.get("RELEASE"):
            archive = ["git", "-C", str(source), "archive", COMMITS[release], "python/quiet_mesh"]
            source = self.fleet.home / release
            if not source.exists():
                source.mkdir()
                files = subprocess.check_output(archive)
                subprocess.run(["tar", "-xC", source], input=files, check=True)
        call = [str(source / "python"), str(self.link), timeout, verb, args, key]
        return Client(self.fleet, sys.executable, "-u", "-c", PYTHON, json.dumps(call))
