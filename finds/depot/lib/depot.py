"""The operator's chores on a `Crew`: backups, rounds by hand, killed commands and upgrades."""

from __future__ import annotations

import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fleet import SetupError
from upkeep import Crew

PATH = os.environ["PATH"]


@contextmanager
def release(version: str) -> Iterator[None]:
    """Makes `quiet-mesh` that release until `upgrade`."""
    program = shutil.which(f"quiet-mesh-{version}")
    if not program:
        print(f"could not set the case up: quiet-mesh-{version} is not on PATH")
        raise SystemExit(2)
    with tempfile.TemporaryDirectory() as old:
        # 0.1.3 needs no `--unfenced`, and refuses it.
        words = "${@/--unfenced}" if version == "0.1.3" else '"$@"'
        (Path(old) / "quiet-mesh").write_text(f'#!/bin/bash\nexec "{program}" {words}\n')
        (Path(old) / "quiet-mesh").chmod(0o700)
        os.environ["PATH"] = f"{old}:{PATH}"
        yield


def upgrade(f: Crew) -> list[int]:
    """Stops the fleet, and goes on with the build under test. Returns who was up."""
    ids = list(f.procs)
    f.stop(*ids)
    if f.channel:
        f.channel.terminate()
        f.channel.wait()
    os.environ["PATH"] = PATH
    return ids


def back_up(f: Crew) -> None:
    shutil.copytree(f.roster, f.home / "safe" / "fleet")


def put_back(f: Crew) -> None:
    shutil.rmtree(f.roster)
    shutil.copytree(f.home / "safe" / "fleet", f.roster)


def go_round(f: Crew, epoch: Path, ids: list[int]) -> dict[int, str]:
    """Gives these stations an epoch by hand. Returns the refusals."""
    was_shown, f.is_shown = f.is_shown, False
    done = {id: f.attempt("rekey", f.folders[id], "--from", epoch) for id in ids}
    f.is_shown = was_shown
    return {id: text.strip() for id, (code, text) in done.items() if code}


def tick(f: Crew, runs: int = 1) -> int:
    """Plays so many runs, and returns the number of the last."""
    for _ in range(runs):
        f.step(f.now()[0] + 1)
    return f.now()[0]


def kill_when(path: Path, *args: object) -> None:
    """Runs a command, and kills it as soon as it has made `path`."""
    words, limit = ["quiet-mesh", *map(str, args)], time.monotonic() + 60
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        while not path.exists() and command.poll() is None and time.monotonic() < limit:
            pass
        command.kill()
    if not path.exists():
        raise SetupError(f"{args[0]} did not make {path.name}")


def strike(call: str, fault: str, *args: object) -> int:
    """Has strace put a fault into a command's system call. Returns the exit code."""
    trace = ["strace", "-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:{fault}"]
    words = [*trace, "quiet-mesh", *map(str, args)]
    return subprocess.run(words, capture_output=True, timeout=100, check=False).returncode
