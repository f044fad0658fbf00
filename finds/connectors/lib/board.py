"""The firmware in Renode, as one rover of a small fleet of processes.

`firmware/run` builds and installs all that this needs. FIRMWARE_ELF and FIRMWARE_BENCH name other
builds than those in the checkout's `target`.
"""

from __future__ import annotations

import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleet import Fleet, Json, SetupError, free_port, tool

REPO = Path(os.environ["REPO"])
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", REPO / "target"))
ELF = os.environ.get("FIRMWARE_ELF", TARGET / "thumbv7em-none-eabihf/firmware/examples/nrf52840")
BENCH = os.environ.get("FIRMWARE_BENCH", TARGET / "release/examples/firmware-bench")
CLASS = {
    "radio": "{ bits_per_s = 1000000, overhead_us = 170,"
    " turnaround_slots = 12, max_frame_len = 255 }",
    "save_ms": "4000",
}


class Crashed(Exception):
    """The bench has ended, as it does when the firmware panics."""


class Rig(Fleet):
    """A fleet whose rover `own` is the firmware."""

    def __init__(self, home: Path, rovers: int = 5, period_s: int = 120, **more: Any) -> None:
        super().__init__(home, rovers, period_s=period_s, **more)
        toml = self.scenario / "scenario.toml"
        for key, value in CLASS.items():
            toml.write_text(re.sub(f"(?m)^{key} = .*", f"{key} = {value}", toml.read_text()))
        shutil.rmtree(self.roster)
        tool("provision", self.scenario, "--out", self.roster)
        at = self.places
        self.own = min(self.rovers, key=lambda a: min(math.dist(at[a], at[b]) for b in self.relays))
        self.rovers.remove(self.own)
        self.stations.remove(self.own)
        self.peer = self.rovers[0]
        self.bench: subprocess.Popen[str] | None = None
        self.cuts = 0

    def start_channel(self) -> None:
        args = ["channel", self.scenario, "--dir", self.home / "air", "--clock", "virtual"]
        args += ["--hold", "--patience", 600, "--listen", f"127.0.0.1:{free_port()}"]
        self.channel = self.spawn("channel", args)
        self.until(self.air, "the channel did not start")

    def up(self) -> Rig:
        if not (Path(ELF).exists() and Path(BENCH).exists()):
            raise SetupError("the firmware is not built: run firmware/run first")
        super().up()
        env = dict(os.environ, RUST_BACKTRACE="0")
        if not shutil.which("renode"):
            install = [str(REPO / "firmware/install"), "renode-cli=1.16.1", "install Renode"]
            prefix = subprocess.check_output(install, text=True).strip()
            env.update(CONDA_PREFIX=prefix, DOTNET_ROOT=f"{prefix}/lib/dotnet")
            env["PATH"] += f":{prefix}/bin"
        subprocess.run([BENCH, "image", self.folders[self.own], self.home / "flash"], check=True)
        script = [
            "logLevel 2",
            f'include "{REPO}/firmware/bench/Board.cs"',
            "mach create",
            f'machine LoadPlatformDescription "{REPO}/firmware/bench/board.repl"',
            f'sysbus LoadELF "{ELF}"',
            "sysbus.cpu PerformanceInMips 64",
            'emulation SetGlobalQuantum "1"',
            "emulation SetGlobalAdvanceImmediately true",
            "sysbus.board Serve",
        ]
        os.mkfifo(self.home / "idle")
        line = 'exec renode --config "$PWD/renode.ini" --disable-gui --console --plain'
        renode = ["sh", "-c", f'{line} -e "$0" 3<&0 <>idle', ";".join(script)]
        with open(self.home / "logs" / "bench.log", "w") as log:
            self.bench = subprocess.Popen(
                [BENCH, "air", "air", self.folders[self.own], *renode],
                cwd=self.home,
                env=env,
                text=True,
                start_new_session=True,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.tell(f"load {self.home / 'flash'}")
        self.wait(2)
        self.attached([self.own])
        return self

    def down(self) -> None:
        if self.bench:
            with suppress(ProcessLookupError):
                os.killpg(self.bench.pid, signal.SIGKILL)
            self.bench.wait()
        super().down()

    def tell(self, line: str) -> list[Json]:
        """Gives the board a command of bench/Board.cs, and returns what the firmware has said."""
        assert self.bench and self.bench.stdin and self.bench.stdout
        with suppress(BrokenPipeError):
            os.write(self.bench.stdin.fileno(), f"{line}\n".encode())
        answers = []
        while (said := self.bench.stdout.readline()) != "done\n":
            if not said:
                raise Crashed((self.home / "logs" / "bench.log").read_text()[-600:])
            if said == "torn\n":
                self.cuts += 1
            else:
                answers.append(json.loads(said))
        return answers

    def wait(self, seconds: float) -> list[Json]:
        """Runs the board alone. It must not get as far as the next run."""
        return self.tell(f"wait {round(seconds * 1e6)}")

    def ask(self, line: str) -> Json:
        """Types a line, and again after each loss of power."""
        asked_at = None
        for _ in range(1200):
            if asked_at != self.cuts:
                if asked_at is not None:
                    self.wait(2)
                asked_at = self.cuts
                self.tell(f"type {line}")
            if answers := self.wait(0.05):
                return answers[-1]
        raise SetupError(f"`{line}` got no answer")

    def power_cycle(self, then_wait: float = 2) -> None:
        self.tell(f"dump {self.home / 'flash'}")
        self.tell(f"load {self.home / 'flash'}")
        self.wait(then_wait)

    def run(self, run: int) -> Json:
        """Plays to the deadline of `run`, and returns its report at a rover that is a process."""
        tool("steer", self.home / "air", "hold", run, "--wait")
        report = self.report(self.peer, run)
        time.sleep(0.05)
        self.wait(0.5)
        return report


def case(play: Callable[[Rig, bool], tuple[bool, str]], seconds: int = 240, **options: Any) -> None:
    """Plays one case. Exits 0 if it says right, 1 if wrong, and 2 if it could not be set up."""
    for it in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(it, lambda *_: sys.exit(2))
    signal.alarm(seconds)
    rig = None
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        try:
            rig = Rig(Path(home), **options)
            is_right, seen = play(rig.up(), os.environ.get("CONTROL") == "1")
            code, line = (0, f"OK: {seen}") if is_right else (1, f"BUG: {seen}")
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, line = 2, f"could not set the case up: {error!r}"
        finally:
            if rig:
                rig.down()
    print(line)
    sys.exit(code)
