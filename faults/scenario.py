"""A scenario's stations, moves and `faults.csv`, read without the program under test."""

import csv
import math
import random
import tomllib
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path

DISK_LOSSES = ("wipe", "rollback")
# Only every 21st station loses whole disks, which keeps within the 5% that the promises allow.
FRAGILE_EVERY = 21
# The last runs have no fault and no new input: a lost input takes four to be counted.
SETTLING_RUNS = 5

Place = tuple[float, float]


@dataclass
class Fault:
    at: float
    until: float
    kind: str
    stations: list[int]


class Scenario:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        settings = tomllib.loads((folder / "scenario.toml").read_text())
        self.runs: int = settings["runs"]
        self.range_m: float = settings["range_m"]
        relays = settings.get("relays", {})
        self.relay_range_m: float = relays.get("relay_range_m", 6 * self.range_m)
        # Apertures owe progress only over links of this share of the range.
        self.longest_link: float = settings.get("longest_link", 0.9)
        self.has_orders = "orders" in settings.get("algorithms", [])
        stations = {int(it["id"]): it for it in self.rows("stations.csv")}
        self.first_places = {key: place_of(it) for key, it in stations.items()}
        self.rovers = [key for key, it in stations.items() if it.get("role", "") in ("", "rover")]
        # The relays, and the rovers that are parked in a relay's place.
        self.fence = {
            key for key, it in stations.items() if it.get("role") == "relay" or it.get("fence")
        }
        self.listeners = {key for key, it in stations.items() if it.get("fence") == "listener"}
        self.moves = self.rows("moves.csv")
        self.faults = [
            Fault(
                float(it["at"]),
                float(it["until"] or math.inf),
                it["kind"],
                [int(station) for station in it["stations"].split()],
            )
            for it in self.rows("faults.csv")
        ]

    def rows(self, name: str) -> list[dict[str, str]]:
        path = self.folder / name
        return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []

    def places(self, run: int) -> dict[int, Place]:
        moved = {int(it["station"]): place_of(it) for it in self.moves if int(it["run"]) <= run}
        return self.first_places | moved

    def links(self, run: int, most_m: float, ids: Collection[int]) -> dict[int, set[int]]:
        """For each station, those of `ids` that are near enough."""
        at = self.places(run)
        return {a: {b for b in ids if math.dist(at[a], at[b]) <= most_m} for a in at}

    def centre(self) -> list[int]:
        """The three listeners that are nearest to the farthest relay. One of them is the root."""
        at = self.first_places

        def depth(listener: int) -> float:
            return max(math.dist(at[listener], at[it]) for it in self.fence)

        return sorted(self.listeners, key=depth)[:3]


def place_of(row: dict[str, str]) -> Place:
    return float(row["x_m"]), float(row["y_m"])


def is_fragile(station: int) -> bool:
    return station % FRAGILE_EVERY == FRAGILE_EVERY - 1


def draw_faults(scenario: Scenario, share: float, draw: random.Random) -> Iterator[Fault]:
    """Crashes and pauses of a share of the stations, lost disks, and cuts across the mesh. On a
    fence, a relay at its centre also dies in every run, and once they all lose power, and once their
    stores. The rovers are then all off for a run, and most of them for two."""
    end = scenario.runs - SETTLING_RUNS
    for station in scenario.first_places:
        loses_disks = is_fragile(station)
        kinds = ("crash", *DISK_LOSSES) if loses_disks else ("crash", "pause")
        rate = 0.4 if loses_disks else share
        until = 1.0
        while rate and (at := until + draw.expovariate(rate)) < end:
            until = min(at + draw.uniform(0.01, 3 if draw.random() < 0.1 else 1), end)
            yield Fault(at, until, draw.choice(kinds), [station])
    for run in range(3, end, 6):
        places = scenario.places(run)
        side = draw.choice((len(places) // 2, draw.randrange(1, len(places))))
        at = run + draw.random()
        stations = sorted(places, key=places.__getitem__)[:side]
        yield Fault(at, min(at + draw.random(), end), "cut", stations)
    for run, relay in zip(range(1, end), cycle(scenario.centre()), strict=False):
        yield Fault(run + draw.random(), run + 1, "crash", [relay])
    if relays := sorted(scenario.fence - set(scenario.rovers)):
        yield Fault(end // 2 + 0.9, end // 2 + 1, "crash", relays)
        yield Fault(
            end // 3 + 0.9, end // 3 + 1, "wipe", [it for it in relays if not is_fragile(it)]
        )
        for rover in sorted(set(scenario.rovers) - scenario.fence):
            yield Fault(end - 3.1, end - 1.1 - (rover % 4 == 0), "crash", [rover])
    # Only a relay that is down for a whole run must be named in its result.
    if guards := [it for it in relays if it not in scenario.listeners]:
        yield Fault(end - 0.5, end + 1.3, "crash", guards[:1])


def write_faults(scenario: Scenario, faults: Iterator[Fault]) -> None:
    with (scenario.folder / "faults.csv").open("w") as file:
        print("at,until,kind,stations", file=file)
        for it in sorted(faults, key=lambda it: it.at):
            print(f"{it.at},{it.until},{it.kind},{' '.join(map(str, it.stations))}", file=file)
