"""A fleet with k = 2 makes an epoch from a new fence that is laid with `--bears 0.05`."""

import os
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged
from upgraded import NEW, plan, said

RELEASE = os.environ.get("RELEASE", NEW)
SPARSE = "laid to bear few relays down"


def play(home: Path) -> tuple[bool, str]:
    rovers, k = [(50 + 100 * it, 20) for it in range(7)], 3 if CONTROL else 2
    mesh = plan(RELEASE, home, [(0, 0), (1500, 0)], rovers, "--k", k)
    said(RELEASE, "provision", mesh, "--out", home / "fleet", "--unfenced")
    sparse = ["--fence", "new", "--bears", 0.05, "--k", k]
    said(RELEASE, "plan", mesh, *sparse, "--runs", 0, "--out", home / "sparse")
    after = ["--after", home / "fleet", "--first-run", 20, "--out", home / "next"]
    try:
        words = said(RELEASE, "provision", home / "sparse", *after)
    except SetupError as refusal:
        if SPARSE not in str(refusal):
            raise
        return True, "provision asks for --unfenced"
    return False, f"provision takes the sparse fence with no --unfenced; warned: {SPARSE in words}"


judged(play)
