"""Adds to a station's tally, waits until a run has counted it, and prints that run's result.

Usage: python3 census.py STATION_FOLDER AMOUNT

It needs only the standard library. If it is cut short, the last command that it printed goes on.
"""

import http.client
import json
import os
import shlex
import socket
import sys
import time
import uuid
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any
from urllib.parse import urlencode


class StationConnection(http.client.HTTPConnection):
    """HTTP on the Unix socket in a station's folder."""

    def __init__(self, folder: str) -> None:
        super().__init__("station")
        self.folder = folder

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(90)
        # A socket's path holds 107 bytes, and this one is short however deep the folder is.
        folder = os.open(self.folder, os.O_PATH)
        try:
            self.sock.connect(f"/proc/self/fd/{folder}/api.sock")
        finally:
            os.close(folder)


class Refused(Exception):
    """The station said no."""

    def __init__(self, problem: dict[str, Any]) -> None:
        super().__init__(problem["message"])
        self.error: str = problem["error"]
        self.retry: bool = problem["retry"]


def say(text: str) -> None:
    """Prints a line. An output that fails must not pass for an input that has."""
    with suppress(OSError):
        os.write(sys.stdout.fileno(), f"{text}\n".encode())


def advise(folder: str, body: dict[str, Any], *options: str) -> None:
    """Prints the command that goes on with an input."""
    command = ["quiet-mesh", "submit", folder, "--add", str(body["add"]), "--wait"]
    say(f"if this is cut short: {shlex.join([*command, '--key', body['key'], *options])}")


def call(folder: str, method: str, target: str, body: object = None) -> Any:
    """One request."""
    with closing(StationConnection(folder)) as connection:
        connection.request(method, target, None if body is None else json.dumps(body))
        response = connection.getresponse()
        answer = json.load(response)
    if response.status != 200:
        raise Refused(answer)
    return answer


def persist(attempt: Callable[[], Any]) -> Any:
    """Tries until there is an answer, through restarts of the station."""
    while True:
        try:
            if (answer := attempt()) is not None:
                return answer
        except Refused as refusal:
            if not refusal.retry:
                raise
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)


def offer(folder: str, body: dict[str, Any]) -> str | None:
    """Sends the input once, if the station has a clock. Returns the receipt to follow."""
    status = call(folder, "GET", "/v1/status")
    if (clock := status["clock"]) is None:
        return None
    sent = dict(body)
    # Unless this attempt gets an answer, the station may have taken it.
    body.setdefault("unanswered", 0 if clock["run"] is None else clock["run"] + 1)
    body.setdefault("epoch", status["epoch"])
    try:
        ack = call(folder, "POST", "/v1/inputs", sent)
    except Refused as refusal:
        if refusal.error == "unsettled":
            # With no earlier attempt, the station has dropped an input with this key.
            return str(sent.get("unanswered", 0))
        if refusal.error != "not-saved" and "unanswered" not in sent:
            del body["unanswered"], body["epoch"]
        raise
    advise(folder, body, "--receipt", ack["receipt"])
    say(f"saved; run {ack['first_run']} is the first that can count it")
    return str(ack["receipt"])


def follow(folder: str, key: str, receipt: str) -> Any:
    """Waits for the last word on an input. Each answer has the receipt to go on with."""
    told: list[int] = []
    while True:
        query = {"receipt": receipt, "key": key, "known_exclusions": len(told), "wait": 60}
        fate = persist(partial(call, folder, "GET", f"/v1/fate?{urlencode(query)}"))
        if fate["fate"] != "waiting":
            return fate
        for run in sorted(set(fate["excluded_from"]) - set(told)):
            say(f"run {run} excluded the station")
        told, receipt = fate["excluded_from"], fate["receipt"]


def deliver(folder: str, amount: int) -> Any:
    """Has `amount` counted exactly once, and sends it again if a disk loses it."""
    body: dict[str, Any] = {"add": amount, "key": uuid.uuid4().hex}
    advise(folder, body)
    while True:
        fate = follow(folder, body["key"], persist(partial(offer, folder, body)))
        if fate["fate"] != "lost":
            return fate
        say("the station does not have the input; sending it again")
        del body["unanswered"], body["epoch"]
        first_run, has_number, _ = fate["receipt"].partition("-")
        if has_number:
            body["replaces"] = int(first_run)


def main(folder: str, amount: int) -> None:
    call(folder, "GET", "/v1/status")
    fate = deliver(folder, amount)
    if fate["fate"] != "counted":
        sys.exit("the station lost its disk, and cannot tell whether a run counted the input")
    report = persist(partial(call, folder, "GET", f"/v1/runs/{fate['run']}"))
    say(f"run {report['run']} counted it: {json.dumps(report.get('result'))}")


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isdecimal():
        sys.exit(__doc__)
    try:
        main(sys.argv[1], int(sys.argv[2]))
    except Refused as refusal:
        sys.exit(f"refused: {refusal}")
    except (OSError, http.client.HTTPException) as error:
        sys.exit(f"no answer from a station in {sys.argv[1]}: {error}")
