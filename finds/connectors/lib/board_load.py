"""Usage: board_load.py SEED RUNS, with the PYTHONPATH of a case's `cmd`.

Gives the firmware inputs and repeats them, while its power fails in mid-write and between runs, it
is cut off, and the fleet changes epoch. Checks each sum, each result, and that it is counted again.
"""

import json
import random
import re
import shutil
import sys

from board import Crashed, Rig, case
from fleet import Json, SetupError, tool

SEED, RUNS = int(sys.argv[1]), int(sys.argv[2])
CALM_RUNS = 25


def change(rig: Rig, dice: random.Random, run: int) -> str:
    """Announces an epoch. Returns what it changes. The bench cannot follow another timing."""
    what = dice.choice(["keys", "season", "algorithm", "retire", "take-back"])
    after, more = rig.roster, []
    if what == "take-back" and (after / "parent").exists():
        parent = (after / "parent").resolve()
        shutil.rmtree(after)
        after = rig.roster = parent
    scenario, out = rig.home / f"scenario-{run}", rig.home / f"epoch-{run}"
    shutil.copytree(after / "scenario", scenario)
    if what == "algorithm":
        toml, name = scenario / "scenario.toml", json.dumps(f"quantiles:{run + 1}:tally")
        toml.write_text(re.sub(r"(?m)^(algorithms = \[)", rf"\1{name}, ", toml.read_text()))
    elif what == "season":
        more = ["--new-season"]
    elif what == "retire":
        more = ["--retire", str(rig.rovers[-1])]
    first = run + dice.choice([3, 4, 6])
    try:
        args = ["--after", after, "--out", out, "--first-run", first, "--over-the-air", *more]
        tool("provision", scenario, *args, "--via", rig.folders[rig.peer])
        tool("rekey", rig.folders[rig.peer], "--from", out)
    except SetupError as error:
        shutil.rmtree(out, ignore_errors=True)
        return f"{what} refused: {str(error)[-60:]}"
    (out / "parent").symlink_to(after)
    rig.roster = out
    return f"{what} from {first}"


def play(rig: Rig, _: bool) -> tuple[bool, str]:
    dice, story, is_cut = random.Random(SEED), [], False
    acks: list[tuple[str, int, int]] = []
    counted = closed = 0
    told: dict[int, Json] = {}
    try:
        for run in range(RUNS + CALM_RUNS):
            is_calm = run >= RUNS
            for _ in range(0 if is_calm else dice.randrange(4)):
                if dice.random() < 0.3:
                    rig.tell(dice.choice([f"tear {dice.randrange(1, 200)}", "tear-erasure 1"]))
                amount = dice.randrange(1, 10**6)
                ack = rig.ask(line := f"add {amount} sample-{len(acks)}")
                if "error" in ack:
                    return False, f"before run {run}, {line} got {ack}: {story}"
                acks.append((line, amount, ack["first_run"]))
                line, _, first = dice.choice(acks)
                if not (ack := rig.ask(line)).get("repeat") or ack["first_run"] != first:
                    return False, f"before run {run}, the repeated {line} got {ack}: {story}"
            fault = dice.choice(["tear", "tear", "erasure", "restart", "cut", "epoch", "epoch", ""])
            if is_cut and (is_calm or dice.random() < 0.3):
                rig.cut()
                is_cut = False
                story.append(f"{run}:heal")
            if is_calm:
                fault = ""
                rig.tell("tear -1")
                rig.tell("tear-erasure -1")
            elif fault == "tear":
                rig.tell(f"tear {dice.randrange(1, 2000)}")
            elif fault == "erasure":
                rig.tell(f"tear-erasure {dice.randrange(1, 8)}")
            elif fault == "restart":
                rig.power_cycle()
            elif fault == "cut":
                rig.cut([rig.own])
                is_cut = True
            elif fault == "epoch":
                fault = change(rig, dice, run)
            story += [f"{run}:{fault}"] * bool(fault)
            report = rig.run(run)
            rig.wait(2)
            own = rig.ask(f"result {run}")["committed"]
            if report["status"] == "committed":
                fleets = {key: report[key] for key in ("excluded", "result")}
                if is_member := rig.own not in report["excluded"]:
                    counted = sum(amount for _, amount, first in acks if first <= run)
                elif report["result"]["count"] == 0:
                    closed = counted
                due = counted - closed
                if own not in (None, fleets) or is_member and report["result"]["sum"] != due:
                    return False, f"run {run}: {due} is due; {own} and {fleets}: {story}"
                if own and is_member and run >= RUNS + 7:
                    return True, f"{run + 1} runs, {len(acks)} inputs, {rig.cuts} tears: {story}"
            told[run] = own
            old = dice.randint(max(0, run - 30), run)
            if (now := rig.ask(f"result {old}")["committed"]) != told[old]:
                return False, f"run {old} was {told[old]}, and is {now} after {run}: {story}"
    except (Crashed, SetupError) as error:
        return False, f"run {run}: {str(error)[-300:]!r}: {story}"
    return False, f"it is not counted again: {rig.ask('status')}, {report}: {story}"


case(play, seconds=560, rovers=7)
