"""Rover 3 takes an order during a run, loses both copies of its log, and is up again in that run.
After the deadline it takes the countermand. The first order's client resumes last. In the control
the log is lost after the deadline."""

import json
import os

from tally import need, slot_of
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown, os.environ["XDG_STATE_HOME"] = False, str(f.home / "notes")
    f.step(1)
    f.play(2, slot_of(f, "gather"))
    first = ["Drive north", "--to", "#1", "--key", "a"]
    given = json.loads(f.do("order", f.folders[3], *first, "--json"))["given"]
    if control:
        f.play(2)
    f.kill(3)
    f.wipe(3)
    (f.folders[3] / "identity/own-entry").unlink()
    f.start(3)
    f.play(2)
    f.report(3, 2)
    second = f.do("order", f.folders[3], "Stay where you are", "--to", "#1", "--json")
    need(json.loads(second)["given"] == given, "the orders are of different periods")
    f.do("order", f.folders[3], *first, "--given", given)
    f.step(given + 4)
    texts = [it["text"] for it in json.loads(f.do("inbox", f.folders[1], "--json"))]
    need(len(texts) == 2, texts)
    return texts[-1] == "Stay where you are", f"the inbox has, from first to last, {texts}"


case(play, rovers=6, generate=["--seed", 1], algorithms=["census", "orders"])
