"""A day of a whole fleet as processes: two shifts, failing stations, a break and three changes."""

import json
import random
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterator
from pathlib import Path

from . import log
from .log import Line
from .scenario import Fault, Scenario, is_fragile, write_faults
from .verdict import Verdict

# The share of the rovers, and of the relays, that `cluster` kills or stops in each run.
FAILING = 0.05
# The share that also lose power or a disk, and that are on the late shift.
HARD_FAILING, LATE_SHIFT = 0.005, 0.35
# Of the rovers that are on, the faults and the break leave more than this share owed their runs.
LEAST_OWED = 0.75


class Day:
    """All are on for the first and the last eighth. The late shift comes on as the early one leaves. After
    it the fence is alone for two runs, and has one rover for a third."""

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self.scenario, self.draw = scenario, random.Random(seed)
        rovers = self.draw.sample(scenario.rovers, len(scenario.rovers))
        count = round(LATE_SHIFT * len(rovers))
        self.late, self.early = rovers[:count], rovers[count:]
        self.eighth = [scenario.runs * it // 8 for it in range(9)]
        # The run that was under way, or next, when each change had been handed over.
        self.given: list[int] = []
        self.relays = sorted(scenario.fence - set(rovers))

    def shifts(self) -> Iterator[Fault]:
        at = self.eighth
        yield Fault(at[1], at[4], "crash", self.late)
        yield Fault(at[4], at[7], "crash", self.early)
        yield Fault(at[7] - 3, at[7], "pause", self.late[1:])
        yield Fault(at[7] - 3, at[7] - 1, "pause", self.late[:1])

    def faults(self) -> Iterator[Fault]:
        draw, places = self.draw, self.scenario.first_places
        yield from self.shifts()
        side = sorted(places, key=places.__getitem__)[: len(places) // 4]
        yield Fault(self.eighth[2] + draw.random(), self.eighth[3], "cut", side)
        for run in range(1, self.scenario.runs - 3):
            for station in (it for it in places if draw.random() < HARD_FAILING):
                kind = draw.choice(("outage", "wipe", "rollback"))
                kind += "-all" * (kind != "outage" and is_fragile(station))
                yield Fault(at := run + draw.random(), at + draw.random(), kind, [station])

    def write_inputs(self) -> None:
        """A few rovers find most, and most often."""
        draw = self.draw
        luck = {it: min(draw.paretovariate(1.1), 100) for it in self.scenario.rovers}
        with (self.scenario.folder / "inputs.csv").open("w") as file:
            print("run,station,add", file=file)
            for run in range(self.scenario.runs):
                for rover in (it for it in luck if draw.random() < luck[it] / 20):
                    print(
                        run, rover, round(luck[rover] * draw.expovariate(0.1)), sep=",", file=file
                    )

    def changes(self) -> Iterator[tuple[int, list[str]]]:
        """The run after which each is made: in the break, with most rovers off, and with all on."""
        yield self.eighth[2], ["retire", f"id:{self.early[0]}"]
        yield self.eighth[4] + 1, ["stolen", f"id:{self.late[-1]}", "--no-wait"]
        yield self.eighth[7], ["season"]


def play_day(args: Namespace) -> Verdict:
    def run(*words: object) -> subprocess.CompletedProcess[str]:
        command = [args.program, *map(str, words)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)

    canyon, played, verdict = args.out / "canyon", args.out / "played", Verdict()
    shape = "--stations", args.rovers, "--runs", args.runs, "--seed", args.seed, "--faults", 0
    run("generate", "canyon", *shape, "--out", canyon).check_returncode()
    day = Day(Scenario(canyon), args.seed)
    day.write_inputs()
    write_faults(day.scenario, day.faults())
    words = ["cluster", canyon, "--out", played, "--chaos", FAILING, "--load", args.rovers // 8]
    words += ["--seed", args.seed, "--pace", 1]
    with subprocess.Popen([args.program, *map(str, words)]) as cluster:
        # The far end is on the side of the break that has a quorum.
        vias = sorted(day.relays, key=day.scenario.first_places.__getitem__)[-8:]
        for after, (verb, *named) in day.changes():
            tries = 0
            while cluster.poll() is None and len(joined_in(played)) <= after:
                time.sleep(0.2)
            while cluster.poll() is None:
                via = played / f"fleet/station-{vias[(tries := tries + 1) % len(vias)]}"
                if not run("fleet", verb, played / "fleet", *named, "--via", via).returncode:
                    day.given.append(len(joined_in(played)))
                    break
                time.sleep(0.2)
    verdict.require(cluster.returncode == 0, "stays-up", None, 0, "`cluster` failed")
    print(run("check", played).stdout, end="")
    judge_day(day, played, json.loads(run("check", played, "--json").stdout), verdict)
    return verdict


def joined_in(played: Path) -> list[Line]:
    """Who was owed each run so far. The last line may be unfinished."""
    events = played / "events.jsonl"
    lines = events.read_text().split("\n")[:-1] if events.exists() else []
    return [json.loads(it) for it in lines if '"joined"' in it]


def judge_day(day: Day, played: Path, report: Line, verdict: Verdict) -> None:
    """`check` judges the promises and the shares. This sees that no run was lost, and that the day was as planned."""
    verdict.require(report["passed"], "check", None, 0, "`check` does not pass")
    runs = json.loads((played / "summary.json").read_text())["per_run"]
    for joined in joined_in(played):
        run, owed = joined["run"], len(joined["stations"])
        verdict.require(not owed or runs[run]["committed"], "lost", None, run, "nobody committed")
        verdict.figures["runs owed"] += owed > 0
        verdict.figures["commits owed"] += owed
    off = sum((it.until - it.at) * len(it.stations) for it in day.shifts())
    on = day.scenario.runs * len(day.scenario.rovers) - off
    is_tested = verdict.figures["commits owed"] >= LEAST_OWED * on
    verdict.require(is_tested, "tested", None, 0, f"too few of {on} commits were owed")
    epochs = [it["run"] for it in log.read(played / "events.jsonl") if it["type"] == "epoch"]
    verdict.require(len(epochs) == 3, "in-force", None, 0, f"changes began in runs {epochs}")
    for (_, (verb, *_)), given, began in zip(day.changes(), day.given, epochs, strict=False):
        verdict.figures[f"runs until `{verb}` was in force"] = began - given
        verdict.require(verb != "stolen" or began <= given + 3, "in-force", None, began, "too slow")
