"""A fleet of real processes whose channel keeps a tap, and ways to read and compare taps."""

from __future__ import annotations

import json
import os
import random
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path

from fleet import END, Fleet, Json, free_port, tool

CELLS = ("entries", "parcels", "votes")  # The phases in which rovers may transmit.
CONTROL = os.environ.get("CONTROL") == "1"
STARTED: list[Fleet] = []


def rows(scenario: Path) -> list[list[str]]:
    return [line.split(",") for line in (scenario / "stations.csv").read_text().splitlines()[1:]]


def put_posts(scenario: Path, places: Iterable[tuple[float, float]]) -> None:
    lines = (f"{id},{x:.1f},{y:.1f}\n" for id, (x, y) in enumerate(places))
    (scenario / "posts.csv").write_text("id,x_m,y_m\n" + "".join(lines))


def scatter(scenario: Path, count: int, margin: float, seed: int = 0) -> list[tuple[float, float]]:
    """Places at random in the box round the stations, and `margin` metres beyond it."""
    rng, (xs, ys) = (
        random.Random(seed),
        zip(*((float(it[1]), float(it[2])) for it in rows(scenario))),
    )
    return [
        (
            rng.uniform(min(xs) - margin, max(xs) + margin),
            rng.uniform(min(ys) - margin, max(ys) + margin),
        )
        for _ in range(count)
    ]


def heard(tap: Path) -> set[tuple[int, int, int]]:
    """Each (slot, post, length) of a tap. The frames' bytes are left out."""
    return {tuple(map(int, line.split(",")[:3])) for line in tap.read_text().splitlines()[1:]}


class Tapped(Fleet):
    """The fleet of a scenario that is already written."""

    def __init__(self, home: Path, scenario: Path, snaplen: int = 8) -> None:
        (home / "logs").mkdir(parents=True)
        self.home, self.clock, self.scenario, self.snaplen = home, "virtual", scenario, snaplen
        self.procs, self.paused, self.channel, self.blocks = {}, set(), None, []
        table = rows(scenario)
        self.rovers = [int(it[0]) for it in table if it[3] == "rover"]
        self.relays = [int(it[0]) for it in table if it[3] == "relay"]
        self.places = {int(it[0]): (float(it[1]), float(it[2])) for it in table}
        self.stations, self.roster = self.rovers + self.relays, home / "fleet"
        tool("provision", scenario, "--out", self.roster)
        self.folders = {id: self.roster / f"station-{id}" for id in self.stations}
        STARTED.append(self)

    def start_channel(self) -> None:
        self.channel = self.spawn(
            "channel",
            [
                "channel",
                self.scenario,
                "--dir",
                self.home / "air",
                "--clock",
                self.clock,
                "--hold",
                "--patience",
                10,
                "--listen",
                f"127.0.0.1:{free_port()}",
                "--tap",
                "csv",
                "--snaplen",
                self.snaplen,
            ],
        )
        self.until(lambda: self.air(), "the channel did not start")

    def play(self, run: int, slot: int = END) -> None:
        if slot == END:  # An epoch may change the length of a run.
            tool("steer", self.home / "air", "hold", run, "--wait")
        else:
            self.slots = self.air()["timing"]["slots_per_run"]
            super().play(run, slot)

    def phases(self) -> list[str]:
        """Each slot's phase, in the timing that the channel plays now."""
        phases = self.air()["timing"]["timetable"]["phases"]
        return [it["kind"] for it in phases for _ in range(it["blocks"] * it["block_slots"])]

    def tap(self, run: int) -> set[tuple[int, int, int]]:
        return heard(self.home / "air" / "tap" / f"run-{run}.csv")

    def change(self, command: str, *args: object, via: int = 0) -> Json:
        """Runs `quiet-mesh fleet COMMAND`, and notes the folders that it makes for new hardware."""
        made = json.loads(
            tool("fleet", command, self.roster, *args, "--via", self.folders[via], "--json")
        )
        made["new"] = {int(it.rsplit("-", 1)[1]): Path(it) for it in made["folders"]}
        return made


def judged(play: Callable[[Path], tuple[bool, str]]) -> None:
    """Plays a case in a folder of its own. Exits 0 if it says right, 1 if wrong, and 2 if it could not be set up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            is_right, seen = play(Path(home))
            code, line = (0, f"OK: {seen}") if is_right else (1, f"BUG: {seen}")
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, line = 2, f"could not set the case up: {error!r}"
        finally:
            for fleet in STARTED:
                fleet.down()
    print(line)
    sys.exit(code)
