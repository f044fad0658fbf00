"""A file manager leaves `.DS_Store` in the kept scenario of 0.12.0, an hour after it was made.
CONTROL=1 leaves that file out."""

import os

from depot import release, upgrade
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    for file in f.roster.rglob("*"):
        os.utime(file, ns=(0, file.stat().st_mtime_ns - 3600 * 10**9))
    if not control:
        (f.roster / "scenario" / ".DS_Store").touch()
    ids = upgrade(f)
    f.start_channel()
    f.start(*ids)
    f.step(1)
    code, _ = f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])
    return code == 0, f"the theft says {f.said!r}"


with release("0.12.0"):
    case(play)
