"""Has earlier releases provision fleets of random kinds, and starts a rover and a relay of each with
`quiet-mesh`. No run is played. Usage: upgrades.py SEED FLEETS"""

import random
import subprocess
import sys
import tempfile
from pathlib import Path


def run(*words: object, limit: float = 15) -> str | None:
    """Its error, an empty text if it succeeded, or None if it still ran at the limit."""
    try:
        done = subprocess.run(
            list(map(str, words)), capture_output=True, text=True, timeout=limit, check=False
        )
    except subprocess.TimeoutExpired:
        return None
    return done.stderr.strip()[-200:] if done.returncode else ""


def play(home: Path, old: str, options: list[str]) -> str:
    (home / "ground.csv").write_text("x_m,y_m\n0,0\n1000,0\n")
    rovers = "".join(f"{it},{100 * it},20\n" for it in range(10))
    (home / "rovers.csv").write_text("id,x_m,y_m\n" + rovers)
    files: list[object] = [
        home / "rovers.csv",
        "--ground",
        home / "ground.csv",
        "--out",
        home / "mesh",
    ]
    files += ["--range", 250, "--floor-width", 100, "--runs", 0]
    out = ["--out", str(home / "f")] + ["--unfenced"] * ("sinr" in options)
    for words in (["plan", *files, *options], ["provision", home / "mesh", *out]):
        if (error := run(old, *words)) != "":
            return f"not made: {error}"
    for id in (0, 10):
        words = ["station", home / "f" / f"station-{id}", "--channel", home / "air"]
        if (error := run("quiet-mesh", *words, limit=0.6)) is not None:
            return f"REFUSED: {error}; the old release says {run(old, *words, limit=0.6)}"
    return "starts"


draw = random.Random(sys.argv[1])
for _ in range(int(sys.argv[2])):
    release = "quiet-mesh-" + draw.choice(["0.11.0", "0.11.0", "0.10.0"])
    kind = ["--radio", draw.choice(["sx1262-sf5", "sx1262-fsk", "lr2021"])]
    kind += ["--channel", draw.choice(["sinr", "collisions"]), "--algorithms"]
    kind += [draw.choice(["census", "census,orders", "census,orders:1024", "census,mean,orders"])]
    with tempfile.TemporaryDirectory(prefix="qm-") as folder:
        print(release, *kind, play(Path(folder), release, kind), flush=True)
