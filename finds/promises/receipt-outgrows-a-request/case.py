"""Rover 1 sleeps between runs, and is out of reach for 300 of them. Three clients wait on one input
each, whose keys are long. In the control it stays awake.

The gateway finds it awake in each run only with AWAKE_S=1.3, which takes seven minutes."""

import os
import subprocess
import time
from concurrent.futures import Future
from threading import Thread

import quiet_mesh
from camp import Camp
from upkeep import Crew, case

KEY = "проба-" * 23
AWAKE_S = float(os.environ.get("AWAKE_S", "0.22"))


def play(f: Crew, control: bool) -> tuple[bool, str]:
    os.environ["XDG_STATE_HOME"] = str(f.home / "notes")
    python: Future[str] = Future()

    def add() -> None:
        try:
            python.set_result(quiet_mesh.Station(f.folders[1]).add(10, key=KEY + "p")["fate"])
        except (quiet_mesh.Refused, quiet_mesh.Unconfirmed, ValueError) as error:
            python.set_result(repr(error))

    f.step(1)
    f.cut([1])
    with Camp(f) as camp:
        camp.start_gateway(1)
        camp.send(1, "input", add=100, key=KEY + "g")
        Thread(target=add, daemon=True).start()
        args = ["submit", f.folders[1], "--add", 1, "--key", KEY + "s", "--wait"]
        submit = f.spawn("submit", args)
        try:
            f.until(lambda: f.get(1, "/v1/status")["input"][0]["value"] == 111, "not taken")
            for run in range(2, 302):
                if not control:
                    f.stop(1)
                    f.start(1)
                began = time.monotonic()
                f.play(run)
                # Clients try again every 0.1 or 0.2 s, and must find it awake.
                time.sleep(max(0, began + AWAKE_S * (not control) - time.monotonic()))
            f.cut()
            camp.send(1, "input", add=1000, key="later")
            time.sleep(2)
            camp.play(302, 305)
            camp.await_fate(KEY + "g", "counted", patience=5, must=False)
            code = submit.wait(3)
        except subprocess.TimeoutExpired:
            code = -1
        finally:
            submit.kill()
        print("the gateway's alarms:", camp.alarms(1))
        said = (f.home / "logs" / "submit.log").read_text().splitlines()[-1][-90:]
        words = [python.result() if python.done() else "no answer", camp.fate(KEY + "g")]
    tally = f.report(1, 305)["counted"]["tally"]
    seen = f"submit exits {code} with {said!r}, Python has {words[0]}, the gateway {words[1]}"
    return (tally, code, words) == (1111, 0, ["counted"] * 2), f"{tally} of 1111 counts; {seen}"


case(play, rovers=4)
