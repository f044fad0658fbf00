"""Plays the firmware as one rover of a fleet of processes, cuts its power, and checks the sums."""

import argparse
import csv
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
QUIET_MESH, BENCH = os.environ["QUIET_MESH"], os.environ["FIRMWARE_BENCH"]
PERIOD_S = 120
CLASS = {
    "radio": "{ bits_per_s = 1000000, overhead_us = 170,"
    " turnaround_slots = 12, max_frame_len = 255 }",
    "save_ms": "4000",
    "period_s": str(PERIOD_S),
}

# A rover is left out of about one run in a hundred, and takes about ten to learn a missed epoch.
MOST_RUNS = 30

# After a start the board needs two pulses and a line, and it may miss the first pulse.
START_US = 4_000_000
KEPT_RESULTS = 33

# The results that it keeps fit in this, with a little for the rest of each record.
RESULTS_BYTES = 24 << 10
RECORD_BYTES = 200

# So many short ones fill a run.
ORDERS_A_RUN = 28


class Breach(Exception):
    """The firmware has done wrong."""


class WrongSum(Breach):
    """A run has not counted each acknowledged input once."""


def require(condition: object, fault: str) -> None:
    if not condition:
        raise Breach(fault)


def command(*words: object, check: bool = True) -> str:
    done = subprocess.run(
        [QUIET_MESH, *map(str, words)], capture_output=True, text=True, check=False
    )
    if check and done.returncode:
        sys.exit(f"quiet-mesh {words[0]} failed: {done.stderr}")
    return done.stdout


class Board:
    """The emulated board. `Board.cs` lists its commands."""

    def __init__(self, bench: "subprocess.Popen[str]") -> None:
        self.bench = bench
        self.cuts = 0
        self.answers: list[Any] = []

    def tell(self, line: str) -> Any:
        """Returns any JSON that came in answer."""
        assert self.bench.stdin and self.bench.stdout
        with suppress(BrokenPipeError):
            os.write(self.bench.stdin.fileno(), f"{line}\n".encode())
        answer = None
        while (said := self.bench.stdout.readline()) != "done\n":
            if not said:
                raise Breach(Path("bench.log").read_text()[-500:])
            if said == "torn\n":
                self.cuts += 1
            else:
                answer = json.loads(said)
                self.answers.append(answer)
        return answer

    def ask(self, line: str, is_refused: bool = False) -> Any:
        """Asks again after each loss of power, as a client would."""
        asked_at = None
        for _ in range(100):
            if asked_at != self.cuts:
                if asked_at is not None:
                    self.tell(f"wait {START_US}")
                asked_at = self.cuts
                self.tell(f"type {line}")
            if answer := self.tell("wait 200000"):
                require(("error" in answer) == is_refused, f"`{line}` got {answer}")
                return answer
        raise Breach(f"`{line}` got no answer")

    def restart(self, image: str) -> None:
        self.tell(f"load {Path(image).resolve()}")
        self.tell(f"wait {START_US}")

    def dump(self, image: str) -> str:
        self.tell(f"dump {Path(image).resolve()}")
        return image


class Survey:
    """What clients were told, held against every run."""

    def __init__(self, board: Board, own: int, peer: int, farthest: int) -> None:
        self.board, self.own, self.peer, self.farthest = board, own, peer, farthest
        self.acks: list[tuple[int, int, int]] = []
        self.committed: dict[int, Any] = {}
        self.runs = 0

    def add(self) -> str:
        amount = 1000 + 37 * len(self.acks)
        line = f"add {amount} sample-{amount}"
        self.acks.append((self.own, amount, self.board.ask(line)["first_run"]))
        return line

    def play(self) -> bool:
        """Plays a run. Returns whether the firmware committed it as a member."""
        run, folder = self.runs, f"fleet/station-{self.peer}"
        self.runs += 1
        ack = json.loads(command("submit", folder, "--add", 7, "--json", "--timeout", 600))
        self.acks.append((self.peer, 7, ack["first_run"]))
        command("steer", "air", "hold", run, "--wait")
        told = json.loads(
            command(
                "result", folder, "--run", run, "--wait", "--json", "--timeout", 600, check=False
            )
        )
        # The power may fail as the outcome is saved.
        self.board.tell(f"wait {2_000_000 + START_US}")
        own = self.board.ask(f"result {run}")["committed"]
        if told["status"] == "committed":
            fleets = {key: told[key] for key in ("excluded", "result")}
            require(
                own in (None, fleets), f"run {run} gave the firmware {own}, and others {fleets}"
            )
        elif not (fleets := own):
            print(f"run {run}: aborted")
            return False
        excluded, total = fleets["excluded"], fleets["result"]["sum"]
        due = sum(it for at, it, first in self.acks if first <= run and at not in excluded)
        if total != due:
            raise WrongSum(f"run {run} has a sum of {total}, where {due} was acknowledged")
        print(
            f"run {run}: {fleets['result']['count']} rovers, sum {total}; the firmware",
            "was left out," if self.own in excluded else "was counted,",
            "and committed" if own else "and aborted",
        )
        if own:
            self.committed[run] = own
        return bool(own) and self.own not in excluded

    def play_until_counted(self, also: Callable[[], bool] = lambda: True) -> None:
        is_counted = any(also() & self.play() for _ in range(MOST_RUNS))
        require(is_counted, f"the firmware was not counted in {MOST_RUNS} runs")

    def recall(self) -> None:
        room = RESULTS_BYTES
        for run, result in reversed(self.committed.items()):
            room -= RECORD_BYTES + len(json.dumps(result["result"], separators=(",", ":")))
            if run >= self.runs - KEPT_RESULTS and room >= 0:
                told = self.board.ask(f"result {run}")["committed"]
                require(told == result, f"run {run} was forgotten")


def story(survey: Survey, is_away: bool) -> None:
    board, stolen = survey.board, survey.farthest
    survey.add()
    survey.play_until_counted()
    require(survey.runs <= 5, "the firmware was deaf in the runs whose sync words are checked")

    print("Cutting the power while inputs are saved")
    for cut in ["tear-erasure 1", "tear 2", "tear 30", "tear 70", "tear 100"]:
        board.tell(cut)
        survey.add()
    line = survey.add()
    board.restart(board.dump("now"))
    require(board.ask(line)["repeat"], "a key was forgotten")
    survey.play_until_counted()

    print("Cutting it while a run is saved")
    for cut in ["tear 40", "tear 1000"]:
        survey.add()
        board.tell(cut)
        survey.play()
    survey.play_until_counted()
    require(board.cuts >= 6, "the power did not fail")

    print(f"Shutting rover {stolen} out, over the air")
    command(
        "fleet", "stolen", "fleet", stolen, "--no-wait", "--via", f"fleet/station-{survey.peer}"
    )
    survey.add()
    if is_away:
        command("steer", "air", "cut", survey.own)
        for _ in range(4):
            survey.play()
        command("steer", "air", "heal")
    survey.play_until_counted(lambda: bool(board.ask("status")["node"]["epoch"] == 1))
    report(board.ask("usage"), board.tell("wear"), survey.runs)

    board.restart(board.dump("now"))
    survey.recall()
    survey.play_until_counted()

    print("The control: a flash that loses an acknowledged input")
    image = board.dump("before")
    survey.add()
    board.restart(image)
    try:
        survey.play_until_counted()
    except WrongSum as breach:
        print(f"Noticed: {breach}")
    else:
        raise Breach("the control went unnoticed")
    print(f"PASS: every sum was right, through {board.cuts} losses of power in mid-write")


def backlog(survey: Survey) -> None:
    """A client writes more lines than can wait."""
    board, keys = survey.board, [f"backlog-{nth}" for nth in range(60)]
    board.answers.clear()
    for nth, key in enumerate(keys):
        board.tell(f"type add 3 {key}")
        board.tell(f"wait {50_000 if nth > 50 else 0}")
    board.tell("wait 20000000")
    require(len(board.answers) == len(keys), f"only {len(board.answers)} lines got an answer")
    taken = [(key, it) for key, it in zip(keys, board.answers, strict=True) if "error" not in it]
    require(0 < len(taken) < len(keys), f"{len(taken)} lines were obeyed")
    require(all(it["key"] == key for key, it in taken), "an answer is for another line")
    survey.acks += [(survey.own, 3, it["first_run"]) for _, it in taken]


def long_line(survey: Survey) -> None:
    """A line is as long as one with a UUID for its key, and a date."""
    told = survey.board.ask(f"add 4 {'k' * 110}")
    survey.acks.append((survey.own, 4, told["first_run"]))


def no_time(survey: Survey) -> None:
    """It is asked for its latest commit after a restart, before the receiver has a fix."""
    board, run = survey.board, max(survey.committed)
    board.tell("fix lost")
    board.restart(board.dump("now"))
    board.tell(f"type result {run}")
    told = board.tell("wait 2000000")
    require("error" in told, f"with no time, run {run} is told as {told}")
    board.tell("fix found")
    board.tell("wait 2000000")


def wrong_time(survey: Survey) -> None:
    """One line from the receiver is a year ahead."""
    survey.board.tell(f"type time {365 * 86_400}")
    survey.board.tell("wait 4000000")


def wrong_first_time(survey: Survey) -> None:
    """After a restart the receiver's lines are far ahead, and the rover takes an input before they are right."""
    board = survey.board
    board.tell(f"lead {50_000 * PERIOD_S}")
    board.restart(board.dump("now"))
    board.tell("wait 3000000")
    told = board.ask("add 9 early")
    require(told["first_run"] > 50_000, f"the wrong time was not believed: {told}")
    board.tell("lead 0")
    board.tell("wait 5000000")
    survey.acks.append((survey.own, 9, survey.runs))
    require(survey.play() or survey.play(), "the wrong time kept the firmware out")


def hum(survey: Survey) -> None:
    """The pulse's wire picks up hum: during a run, and then while the receiver is off."""
    board = survey.board
    board.tell("hum 20000")
    require(survey.play() or survey.play(), "the hum kept the firmware out")
    board.tell("fix lost")
    board.tell("wait 20000000")
    board.tell("hum 0")
    board.tell("fix found")
    require(survey.play() or survey.play(), "the hum has changed the firmware's time")


def no_reader(survey: Survey) -> None:
    """A client writes a line, and stops reading."""
    board, first = survey.board, survey.runs
    board.tell("reader gone")
    board.tell("type status")
    survey.runs += 2
    command("steer", "air", "hold", first + 1, "--wait")
    board.tell("reader back")
    told = board.tell("wait 3000000")
    require(told and "node" in told, f"the waiting answer came as {told}")
    results = [board.ask(f"result {run}")["committed"] for run in (first, first + 1)]
    require(any(results), "the firmware waited for its client")


def stuck(survey: Survey) -> None:
    """The processor is stuck, until the watchdog restarts it."""
    survey.board.tell("halt")
    survey.board.tell("wait 65000000")


def sleep(survey: Survey) -> None:
    """Its client has no more to say, and then writes a line that must wait until the board wakes."""
    board = survey.board
    before = board.tell("wear")["off"]
    board.tell("type sleep")
    board.tell("wait 2000000")
    board.tell("type add 5 asleep")
    require(board.tell("wait 2000000") is None, "the line is still on")
    survey.acks.append((survey.own, 5, survey.runs))
    survey.play()
    for name, was, off in zip(["crystal", "line"], before, board.tell("wear")["off"], strict=True):
        require(2 * (off - was) > PERIOD_S * 1e6, f"the {name} was off for {off - was} µs")


def total(survey: Survey) -> None:
    """A running total is sent twice, and then a late repeat of a lower one."""
    tally = sum(it for at, it, _ in survey.acks if at == survey.own)
    # It has had additions, so a total needs their revision.
    refusal = survey.board.ask(f"total {tally + 40} 0", is_refused=True)
    require(refusal["tally"] == tally, "the refusal has the wrong tally")
    for sent in tally + 40, tally + 40, tally + 10:
        answer = survey.board.ask(f"total {sent} 0 {refusal['revision']}")
        require(answer["tally"] == tally + 40, "the tally is wrong")
    survey.acks.append((survey.own, 40, survey.runs))


def long_results(survey: Survey) -> None:
    """Every result that it keeps is full of orders. An epoch begins, and then the power fails."""
    peer = f"fleet/station-{survey.peer}"
    for left in reversed(range(KEPT_RESULTS + 4)):
        for _ in range(ORDERS_A_RUN):
            command("order", peer, "go", "--timeout", 600)
        if left == 4:
            command("fleet", "stolen", "fleet", survey.farthest, "--no-wait", "--via", peer)
        survey.play()
    survey.board.restart(survey.board.dump("now"))
    survey.board.tell("wait 10000000")


MISHAPS = {
    it.__name__: it
    for it in (
        backlog,
        long_line,
        no_time,
        wrong_time,
        wrong_first_time,
        hum,
        no_reader,
        stuck,
        sleep,
        total,
        long_results,
    )
}


def suffer(survey: Survey, mishaps: list[str]) -> None:
    survey.play_until_counted()
    for name in mishaps:
        print(MISHAPS[name].__doc__)
        MISHAPS[name](survey)
        survey.recall()
        survey.play_until_counted()
    usage = survey.board.ask("usage")
    report(usage, survey.board.tell("wear"), survey.runs)
    used, size = usage["memory"]["heap"]
    require(2 * used < size, "too little of the heap is left for a large fleet")
    print("PASS: it kept its results and was counted after each")


def report(usage: Any, wear: Any, runs: int) -> None:
    erasures = wear["erasures"]
    require(wear["port"] == 0, "the debug port is open")
    for name, (used, size) in usage["memory"].items():
        print(f"{name}: {used / 1024:.0f} of {size / 1024:.0f} KiB")
        spare = size // 5 if name == "heap" else 0
        require(used + spare < size, f"the {name} is too small")
    print(f"erasures: {sum(erasures) / runs:.1f} pages a run, of {len(erasures)}")
    print(f"listening: {wear['listened'] / runs / 1e6:.2f} s a run")
    print("late since the last start: {} plans and {} frames".format(*usage["time"]["late"]))
    print(f"{'call':6}{'phase':18}{'count':>6}{'mean µs':>10}{'worst µs':>10}")
    for (name, phase), (count, total, worst) in usage["time"]["calls"]:
        print(f"{name:6}{phase or 'deadline':18}{count:6}{total // count:10}{worst:10}")


def lay_out(rovers: int, algorithms: list[str]) -> list[int]:
    """Provisions a fleet. Returns its rovers, from the nearest to a listener."""
    command("generate", "canyon", "--stations", rovers, "--faults", 0, "--out", "canyon")
    settings = Path("canyon/scenario.toml")
    for key, value in {**CLASS, "algorithms": json.dumps(algorithms)}.items():
        settings.write_text(re.sub(f"(?m)^{key} = .*", f"{key} = {value}", settings.read_text()))
    command("provision", "canyon", "--out", "fleet")
    places: dict[str, dict[int, tuple[float, float]]] = {"rover": {}, "relay": {}}
    for row in csv.DictReader(Path("canyon/stations.csv").read_text().splitlines()):
        places[row["role"]][int(row["id"])] = float(row["x_m"]), float(row["y_m"])
    at, relays = places["rover"], places["relay"].values()
    return sorted(at, key=lambda it: min(math.dist(at[it], relay) for relay in relays))


def main(stack: ExitStack) -> None:
    parser = argparse.ArgumentParser("firmware/run", description=__doc__)
    parser.add_argument("elf", help=argparse.SUPPRESS)
    parser.add_argument("--rovers", type=int, default=800, help="with the firmware (800)")
    parser.add_argument("--mips", type=int, default=64, help="its instructions a µs (64)")
    parser.add_argument("--away", action="store_true", help="have it miss the announcement")
    parser.add_argument(
        "--mishaps", nargs="*", choices=MISHAPS, help="play these instead, with orders (all)"
    )
    options = parser.parse_args()
    if options.rovers < 3 or options.mips < 1:
        parser.error("--rovers must be at least 3, and --mips at least 1")
    os.chdir(stack.enter_context(tempfile.TemporaryDirectory(prefix="firmware-")))
    os.environ.update(QUIET_MESH_SCRATCH=".", RUST_BACKTRACE="0")

    def start(*words: str, **pipes: Any) -> "subprocess.Popen[str]":
        child = stack.enter_context(
            subprocess.Popen(words, text=True, start_new_session=True, **pipes)
        )
        stack.callback(os.killpg, child.pid, signal.SIGKILL)
        return child

    algorithms = ["census"] if options.mishaps is None else ["census", "orders"]
    own, peer, *_, farthest = lay_out(options.rovers, algorithms)
    subprocess.run([BENCH, "image", f"fleet/station-{own}", "flash"], check=True)
    others = [it for it in Path("fleet").glob("station-*") if it.name != f"station-{own}"]
    print(f"Rover {own} is the firmware, among {len(others)} processes")
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    channel = "channel canyon --dir air --clock virtual --hold --patience 600"
    start(QUIET_MESH, *channel.split(), **quiet)
    for folder in others:
        start(QUIET_MESH, "station", str(folder), "--channel", "air", **quiet)
    script = [
        "logLevel 2",
        f'include "{HERE}/Board.cs"',
        "mach create",
        f'machine LoadPlatformDescription "{HERE}/board.repl"',
        f'sysbus LoadELF "{options.elf}"',
        f"sysbus.cpu PerformanceInMips {options.mips}",
        'emulation SetGlobalQuantum "1"',
        "emulation SetGlobalAdvanceImmediately true",
        "sysbus.board Serve",
    ]
    # Renode opens a port unless it has a console, which would then read the board's commands.
    line = 'exec renode --config "$PWD/renode.ini" --disable-gui --console --plain'
    os.mkfifo("idle")
    renode = ["sh", "-c", f'{line} -e "$0" 3<&0 <>idle', ";".join(script)]
    with Path("bench.log").open("w") as log:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
        board = Board(start(BENCH, "air", "air", f"fleet/station-{own}", *renode, **pipes))
    board.restart("flash")
    while (
        json.loads(command("steer", "air", "status", "--json", check=False) or "{}").get("absent")
        != []
    ):
        time.sleep(0.2)
    survey = Survey(board, own, peer, farthest)
    if options.mishaps is None:
        story(survey, options.away)
    else:
        suffer(survey, options.mishaps or list(MISHAPS))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    signal.signal(signal.SIGALRM, lambda *_: sys.exit("FAIL: the play hangs"))
    signal.alarm(3600)
    try:
        with ExitStack() as everything:
            main(everything)
    except Breach as error:
        sys.exit(f"FAIL: {error}")
