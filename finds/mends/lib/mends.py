"""A correction whose Python object outlives a timeout."""

import os
import sys
from importlib import import_module

from resends import need
from salts import Rover


class Correction:
    """It takes off 10, and its first call must time out."""

    def __init__(self, rover: Rover) -> None:
        source = os.environ["REPO"]
        if release := os.environ.get("RELEASE"):
            rover.call("add", 0, key="unpacks that release", timeout=0).last()
            source = str(rover.fleet.home / release)
        sys.path.insert(0, f"{source}/python")
        self.rover, self.module = rover, import_module("quiet_mesh")
        self.station = self.module.Station(rover.link, timeout=1)
        need(self.call() == "timeout", "the first call did not time out")

    def call(self) -> str:
        try:
            return str(self.station.add(-10, key="k")["fate"])
        except self.module.Refused as refusal:
            return f"refused:{refusal.error}"
        except TimeoutError:
            return "timeout"

    def repeat_after_50(self) -> tuple[bool, str]:
        rover = self.rover
        rover.play(3, pause=0.3)
        rover.fleet.submit(rover.id, add=50, key="new")
        rover.play(2)
        need(rover.counted() == 50, "the season did not begin")
        self.call()
        rover.play(2)
        said, tally = self.call(), rover.counted()
        return tally == 50, f"the new season's 50 is {tally}; Python said {said}"
