"""Small fenced meshes, and a rival that tells their taps apart."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from pathlib import Path

from fleet import tool
from tapped import Tapped, rows

Place = tuple[float, float]
Tap = set[tuple[int, int, int]]


def write_places(path: Path, places: Iterable[Place]) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("x_m,y_m\n" + "".join(f"{x},{y}\n" for x, y in places))
    return path


def planned(home: Path, line: Iterable[Place], rovers: Iterable[Place], *options: object) -> Path:
    """The scenario of the default fence on a surveyed floor that is 100 m wide."""
    ground = ["--ground", write_places(home / "line.csv", line), "--floor-width", 100]
    rest = ["--range", 250, "--runs", 0, "--out", home / "mesh", *options]
    tool("plan", write_places(home / "rovers.csv", rovers), *ground, *rest)
    return home / "mesh"


def fence_of(scenario: Path) -> set[tuple[str, ...]]:
    """Each fixed station's place, duty and colour."""
    return {(it[1], it[2], it[4], it[-1]) for it in rows(scenario) if it[4]}


def recorded(home: Path, scenario: Path, runs: int) -> list[Tap]:
    """Plays real processes with keys of their own, and no fault."""
    fleet = Tapped(home, scenario)
    fleet.up().play(runs - 1)
    fleet.down()
    return [fleet.tap(run) for run in range(runs)]


def accuracy(a: Sequence[Tap], b: Sequence[Tap]) -> float:
    """Trains the nearest mean on the first half of each mesh's runs, and scores it on the rest."""
    half = len(a) // 2
    means: dict[tuple[int, int, int], list[float]] = {}
    for side, taps in enumerate((a, b)):
        for row in (row for tap in taps[:half] for row in tap):
            means.setdefault(row, [0, 0])[side] += 1 / half
    clues = {row: it for row, it in means.items() if it[0] != it[1]}

    def lean(tap: Tap) -> float:
        return sum((p - q) * ((row in tap) - (p + q) / 2) for row, (p, q) in clues.items())

    leans = [lean(it) for it in a[half:]] + [-lean(it) for it in b[half:]]
    return sum((it > 0) + (it == 0) / 2 for it in leans) / len(leans)
