"""The rover of finds/resends, with images, seasons and the Python clients of three releases."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import resends
from fleet import Json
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
        """Installs one by hand, and returns its first run."""
        self.fleet.new_epoch(self.run + 3, "--new-season")
        return self.run + 3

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

    def wait_with_corrections(self) -> list[Client]:
        """The rover dies before a new season, and stays down for its first three runs. `submit` and
        Python wait with corrections of 1 and 10, and are paused, so that no race decides a case."""
        self.play(self.new_season() - 2 - self.run)
        self.fleet.kill(self.id)
        clients = [
            self.submit("--add", -1, "--key", "a", "--wait"),
            self.call("add", -10, key="b"),
        ]
        self.fleet.until(clients[0].text, "submit did not begin")
        self.call("add", 0, key="as slow as the other to begin", timeout=2).last()
        self.play(4)
        for it in clients:
            it.process.send_signal(signal.SIGSTOP)
        return clients

    def finish(self, clients: list[Client]) -> list[str]:
        for it in clients:
            it.process.send_signal(signal.SIGCONT)
        self.play(4, pause=1.5)
        return [it.last()[:60] for it in clients]
