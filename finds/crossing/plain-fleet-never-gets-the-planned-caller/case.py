"""A plain fleet of 0.12.0 is planned again after the upgrade, and makes an epoch from that."""

import json
from pathlib import Path

from tapped import CONTROL, judged, rows
from upgraded import NEW, plan, said

OLD = NEW if CONTROL else "quiet-mesh-0.12.0"


def play(home: Path) -> tuple[bool, str]:
    rovers = [(50 + 100 * it, 20) for it in range(7)]
    mesh = plan(OLD, home, [(0, 0), (1500, 0)], rovers, "--rule", "plain")
    said(OLD, "provision", mesh, "--out", home / "fleet", "--unfenced")
    words = said(NEW, "plan", mesh, "--runs", 0, "--out", home / "again", "--json")
    planned = json.loads(words[words.index("{\n") :])
    after = ["--after", home / "fleet", "--first-run", 20, "--out", home / "next"]
    words = said(NEW, "provision", home / "again", *after)
    made = json.loads((home / "next" / "roster.json").read_text())
    a, b = (it["class"]["fence"]["shape"]["callers"] - 1 for it in (planned, made))
    added = len(rows(home / "again")) - len(rows(mesh))
    seen = f"plan adds {added} relays and reports on {a} callers; the epoch has {b}"
    return a == b or "caller" in words, seen


judged(play)
