"""Plays one fleet of a pair, and keeps what its posts heard, one small file a run.

Usage: record.py CASE SIDE RUNS SEED OUT, where SIDE is `spread` or `camps`.
"""

import csv
import math
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Places = NDArray[np.float64]
# Each case's rovers, and the share of a rover's range at which its posts hear.
CASES = {
    "default": (800, 1.0),
    "fifth": (800, 0.8),
    "third": (800, 2 / 3),
    "unfenced": (100, 1.0),
    "busy": (100, 1.0),
}


def tool(*args: object) -> None:
    subprocess.run(["quiet-mesh", *map(str, args)], check=True, stdout=subprocess.DEVNULL)


def read(path: Path) -> list[list[str]]:
    return list(csv.reader(path.read_text().splitlines()))


def write(path: Path, rows: list[list[str]]) -> None:
    path.write_text("".join(",".join(row) + "\n" for row in rows))


def places(rows: list[list[str]]) -> Places:
    return np.array([row[1:3] for row in rows], dtype=float)


def spread_out(ground: Places, count: int) -> Places:
    along = np.concatenate([[0], np.hypot(*np.diff(ground, axis=0).T).cumsum()])
    steps = np.linspace(40, along[-1] - 40, count)
    line = np.column_stack([np.interp(steps, along, ground[:, axis]) for axis in (0, 1)])
    rng = np.random.default_rng(0)
    return rng.permutation(line + rng.uniform(-30, 30, line.shape))


def telling_posts(spread: Places, camps: Places) -> Places:
    """Ten groups of five, up to 60 m and 240 m from where the crowds differ most, each way in turn."""
    spots = np.concatenate([spread, camps])
    near = [(np.linalg.norm(spots[:, None] - it, axis=2) < 250).sum(1) for it in (spread, camps)]
    excess, rng, posts = (near[1] - near[0]).astype(float), np.random.default_rng(1), []
    for group in range(10):
        spot = spots[np.nanargmin(excess) if group % 3 == 2 else np.nanargmax(excess)]
        excess[np.linalg.norm(spots - spot, axis=1) < 150] = np.nan
        for radius in (60, 60, 60, 240, 240):
            posts.append(
                spot
                + rng.uniform(0.3, 1)
                * radius
                * np.sin(rng.uniform(0, math.tau) + np.array([0, math.pi / 2]))
            )
    return np.array(posts)


def write_scenario(case: str, side: str, runs: int, seed: int, home: Path) -> Path:
    """The ground, fence and posts are the pair's. Faults and inputs follow from `seed`."""
    rovers, reach = CASES[case]
    shape = ["generate", "canyon", "--winding", "--pass", "--ground-seed", 7, "--stations", rovers]
    shape += ["--fence", "none"] if case == "unfenced" else []
    folder, script = home / "scenario", home / "script"
    tool(*shape, "--seed", 12, "--out", folder)
    tool(*shape, "--seed", seed, "--runs", runs, "--out", script)
    stations = read(folder / "stations.csv")
    camps = places(stations[1 : rovers + 1])
    spread = spread_out(places(read(folder / "ground.csv")[1:]), rovers)
    inputs = read(script / "inputs.csv")
    if side == "spread":
        for row, (x, y) in zip(stations[1:], spread, strict=False):
            row[1:3] = f"{x:.1f}", f"{y:.1f}"
        inputs = inputs[::20]
    else:
        inputs[1:] = [
            [run, rover, str(int(add) * (100_000 if rover == "5" else 100))]
            for run, rover, add in inputs[1:]
        ]
    write(folder / "stations.csv", stations)
    write(folder / "inputs.csv", inputs)
    write(folder / "faults.csv", read(script / "faults.csv"))
    posts = [
        [str(id), f"{x:.1f}", f"{y:.1f}"] for id, (x, y) in enumerate(telling_posts(spread, camps))
    ]
    write(folder / "posts.csv", [["id", "x_m", "y_m"], *posts])
    if reach < 1:
        with (folder / "scenario.toml").open("a") as file:
            file.write(f"\n[impairments]\ndeaf_db = {-33 * math.log10(reach):.3f}\n")
    if case == "busy":
        tool(
            "plan",
            folder,
            "--algorithms",
            "census,orders",
            "--reports",
            128,
            "--runs",
            0,
            "--out",
            home / "planned",
        )
        return home / "planned"
    return folder


def digest(tap: Path, out: Path) -> None:
    """Keeps each row's slot, post, length and which frame it was, and the counts of the frames' bytes."""
    rows = [line.split(b",") for line in tap.read_bytes().splitlines()[1:]]
    frames: dict[bytes, int] = {}
    heard = [
        (int(slot), int(post), int(size), frames.setdefault(frame, len(frames)))
        for slot, post, size, frame in rows
    ]
    body, heads, tails = (
        np.frombuffer(bytes.fromhex(b"".join(it[part] for it in frames).decode()), np.uint8)
        for part in (slice(None), slice(16), slice(-16, None))
    )
    bits = [np.unpackbits(it).reshape(-1, 64).sum(0) / max(1, len(frames)) for it in (heads, tails)]
    content = np.concatenate([np.bincount(body, minlength=256) / max(1, len(body)), *bits])
    np.savez_compressed(
        out, heard=np.array(heard, np.int32).reshape(-1, 4).T.copy(), content=content
    )
    tap.unlink()


def chatter(played: Path, run: int, home: Path) -> None:
    """Has two rovers send an order, of which one is urgent, and a record. One that is down sends none."""
    for rover, options in (run % 100, ["--urgent"]), (5, []):
        folder, key = played / f"fleet/station-{rover}", f"{run} {len(options)}"
        (home / "record").write_text("sample " * (run % 100 + 1))
        for line in (
            ["order", folder, "go " * (run % 60 + 1), *options],
            ["submit", folder, "--record", home / "record"],
        ):
            done = subprocess.run(
                list(map(str, ["timeout", 1, "quiet-mesh", *line, "--key", key])),
                capture_output=True,
                check=False,
            )
            print(run, line[0], done.returncode, flush=True)


def record(case: str, side: str, runs: int, seed: int, out: Path) -> None:
    """Run 0 has no faults, so it is played and left out."""
    out.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as home:
        scenario, played = (
            write_scenario(case, side, runs + 1, seed, Path(home)),
            Path(home) / "played",
        )
        player = "cluster" if case == "busy" else "simulate"
        line = [
            "quiet-mesh",
            player,
            scenario,
            "--runs",
            runs + 1,
            "--seed",
            seed,
            "--tap",
            "csv",
            "--out",
            played,
        ]
        with (
            (out / "log").open("w") as log,
            subprocess.Popen(list(map(str, line)), stdout=log, stderr=log) as play,
        ):
            for run in range(1, runs + 1):
                while play.poll() is None and not (played / f"tap/run-{run + 1}.csv").exists():
                    play.send_signal(signal.SIGCONT)
                    time.sleep(0.1)
                if case == "busy" and side == "camps":
                    chatter(played, run, Path(home))
                if player == "simulate" and (played / f"tap/run-{run + 4}.csv").exists():
                    play.send_signal(
                        signal.SIGSTOP
                    )  # A tap of 800 rovers has 24 MB, so none may pile up.
                digest(played / f"tap/run-{run}.csv", out / f"{run:04}.npz")
            play.send_signal(signal.SIGCONT)


if __name__ == "__main__":
    record(sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), Path(sys.argv[5]))
