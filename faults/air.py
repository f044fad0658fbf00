"""The channel's machine: runs the channel, logs its clock, cuts the mesh and kills the channel."""

import json
import random
import socket
import subprocess
import time
from argparse import Namespace
from typing import Any

from .log import Line, Log

SAMPLE_S = 0.02
SETTLING_RUNS = 3


class Channel:
    def __init__(self, args: Namespace, log: Log) -> None:
        self.folder = args.dir
        self.log = log
        self.command = [args.program, "channel", args.scenario, "--dir", args.dir, "--hold"]
        self.command += ["--listen", args.listen, "--clock", args.clock]
        self.stderr = (args.record / "air.log").open("ab")
        self.last_sample: Line = {}
        self.start()

    def start(self) -> None:
        self.log.add("start")
        self.process = subprocess.Popen(self.command, stderr=self.stderr)
        while True:
            if self.process.poll() is not None:
                raise SystemExit(f"the channel ended: see {self.stderr.name}")
            with socket.socket(socket.AF_UNIX) as control:
                if control.connect_ex(str(self.folder / "control.sock")) == 0:
                    self.control = control.makefile("rw")
                    return
            time.sleep(SAMPLE_S)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def ask(self, request: object) -> Any:
        print(json.dumps(request), file=self.control, flush=True)
        return json.loads(self.control.readline())

    def sample(self) -> Line:
        """The channel's status, logged if the time or who is on the air has changed."""
        time.sleep(SAMPLE_S)
        status: Line = self.ask("status")["status"]
        now = {"run": -1, "slot": 0} if status["time"] == "BeforeFirstRun" else status["time"]["At"]
        sample = now | {"away": status["absent"] + status["unresponsive"], "held": status["held"]}
        if sample != self.last_sample:
            self.last_sample = sample
            counts = {key: status["counts"][key] for key in ("planned_slots", "missed_plans")}
            slots = status["timing"] and status["timing"]["slots_per_run"]
            announced = status["time_unix_us"] / 1e6
            self.log.add("clock", announced=announced, slots=slots, **sample, **counts)
        return status | sample


def play(args: Namespace) -> None:
    log = Log(args.record / "air.jsonl")
    draw = random.Random(f"{args.seed} {len(log.earlier)}")
    channel = Channel(args, log)
    try:
        while (status := channel.sample())["away"] and not log.earlier or not status["timing"]:
            pass
        roster = status["attached"] + len(status["absent"])
        settled = 0
        while settled < SETTLING_RUNS:
            settled += log.age() > args.seconds
            is_stormy = args.calm < log.age() < args.seconds
            kinds = ("cut", "kill", *["none"] * 10) if is_stormy else ("none",)
            play_run(channel, draw.choice(kinds), roster, args.pace, draw)
        time.sleep(2)
        log.add("end")
    finally:
        channel.kill()


def play_run(channel: Channel, fault: str, roster: int, pace: float, draw: random.Random) -> None:
    began = time.time()
    status = channel.sample()
    slots = status["timing"]["slots_per_run"]
    run = status["run"] + (status["run"] < 0 or status["slot"] >= slots)
    deadline = {"At": {"run": run, "slot": slots}}
    strike_at = (run, draw.randrange(slots))
    channel.ask({"hold-at": deadline})
    while not (status := channel.sample())["held"]:
        if fault == "none" or (status["run"], status["slot"]) < strike_at:
            continue
        if fault == "cut":
            side = list(range(draw.choice((roster // 2, draw.randrange(1, roster)))))
            channel.log.add("cut", run=run, stations=side)
            channel.ask({"set-cuts": [side]})
        else:
            channel.kill()
            channel.start()
            channel.ask({"hold-at": deadline})
        fault = "none"
    channel.ask({"set-cuts": []})
    while time.time() < began + pace:
        channel.sample()
