"""The operator's commands, for the cases that seasons have found."""

import json
import os
import shutil
import subprocess
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleet import Fleet, tool

SMALL = {"rovers": 9, "generate": ["--length", "200"], "algorithms": ["census", "orders", "max"]}


def change(f: Fleet, via: int, kind: str, *words: object) -> subprocess.CompletedProcess[str]:
    line = ["quiet-mesh", "fleet", kind, f.roster, *words, "--via", f.folders[via], "--json"]
    return subprocess.run(list(map(str, line)), capture_output=True, text=True, check=False)


def plan(f: Fleet, first_run: int, *words: object) -> None:
    """Announces the fleet's first change, for a run of the operator's choice."""
    where = ["--after", f.roster, "--out", f.home / "planned", "--via", f.folders[0]]
    tool("provision", f.scenario, *where, "--first-run", first_run, "--over-the-air", *words)
    tool("rekey", f.folders[0], "--from", f.home / "planned")


def move(f: Fleet, end_m: int) -> None:
    """Makes the floor that long, puts the new relays up, and plays until that is in force."""
    ground = f.home / f"ground-{end_m}.csv"
    ground.write_text(f"line,x_m,y_m,width_m\n0,0,0,100\n0,{end_m},0,100\n")
    told = json.loads(change(f, 0, "move", "--ground", ground).stdout)
    for folder in map(Path, told["folders"]):
        f.folders[id := int(folder.name.removeprefix("station-"))] = folder
        f.start(id, wait=False)
        f.until(lambda: f.get(id, "/v1/status")["radio"] != "down", "a new relay did not start")
    f.slots = 2**64 - 1
    f.play(told["first_run"] + 2)


def submit(f: Fleet, id: int, key: str, add: int, *words: str) -> subprocess.Popen[str]:
    line = ["quiet-mesh", "submit", f.folders[id], f"--key={key}", f"--add={add}", "--json", *words]
    return subprocess.Popen(
        list(map(str, line)),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | {"XDG_STATE_HOME": str(f.home)},
    )


def last_word(f: Fleet, client: subprocess.Popen[str]) -> str:
    """Plays runs until the client has ended."""
    for _ in range(10):
        with suppress(subprocess.TimeoutExpired):
            client.wait(1)
            break
        f.play(f.now()[0] + 1)
    client.kill()
    return client.communicate()[0].splitlines()[-1]


def image(f: Fleet, id: int) -> Callable[[], None]:
    """Copies a station's whole folder, and gives what puts that back."""

    def put_back() -> None:
        f.kill(id)
        shutil.rmtree(f.folders[id])
        shutil.copytree(copy, f.folders[id])
        f.start(id)

    f.kill(id)
    copy = f.home / f"image-{f.now()[0]}"
    shutil.copytree(f.folders[id], copy, ignore=shutil.ignore_patterns("*.sock"))
    f.start(id)
    return put_back
