"""What a crew does with its hands: it edits tables, and carries relays about."""

from __future__ import annotations

import csv
import json
from pathlib import Path

from fleet import tool
from upkeep import Crew


def rows_of(table: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(table.read_text().splitlines()))


def shift_east(table: Path, metres: float) -> None:
    rows = rows_of(table)
    with table.open("w") as file:
        out = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        out.writeheader()
        out.writerows({**it, "x_m": float(it["x_m"]) + metres} for it in rows)


def listeners(f: Crew) -> list[int]:
    return [
        int(it["id"]) for it in rows_of(f.scenario / "stations.csv") if it["fence"] == "listener"
    ]


def put(f: Crew, id: int, metres: float) -> None:
    """Puts a station so far east of where it first stood."""
    x, y = f.places[id]
    tool("steer", f.home / "air", "move", id, "--", x + metres, y)


def survey(f: Crew, ids: list[int], metres: float) -> Path:
    """A survey that finds these relays so far east of where they first stood."""
    path = f.home / "survey.csv"
    rows = [f"{id},{f.places[id][0] + metres:.1f},{f.places[id][1]}\n" for id in ids]
    path.write_text("".join(["id,x_m,y_m\n", *rows]))
    return path


def places_in(epoch: Path) -> dict[int, list[int]]:
    """Where an epoch believes each relay to be."""
    fence = json.loads((epoch / "fence.json").read_text())
    return {it["id"]: it["decimetres"] for it in fence["stations"]}
