"""Adds to a station's tally, waits until a run has counted it, and prints that run's result.

Usage: python3 census.py STATION_FOLDER AMOUNT

It needs only the standard library.
"""

import http.client
import json
import os
import socket
import sys
import time
import uuid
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


def call(folder: str, method: str, target: str, body: object = None) -> Any:
    """One request, sent again for half a minute while the station says that it may succeed."""
    for _ in range(30):
        connection = StationConnection(folder)
        connection.request(method, target, None if body is None else json.dumps(body))
        response = connection.getresponse()
        answer = json.load(response)
        if response.status == 200:
            return answer
        if not answer["retry"]:
            break
        time.sleep(1)
    sys.exit(f"refused: {answer['message']}")


def main(folder: str, amount: int) -> None:
    # With a key, sending the input twice counts it once.
    key = str(uuid.uuid4())
    ack = call(folder, "POST", "/v1/inputs", {"add": amount, "key": key})
    print(f"saved; run {ack['first_run']} is the first that can count it")

    query = {"first_run": ack["first_run"], "key": key, "known_exclusions": 0, "wait": 60}
    told: list[int] = []
    while (fate := call(folder, "GET", f"/v1/fate?{urlencode(query)}"))["fate"] == "waiting":
        for run in sorted(set(fate["excluded_from"]) - set(told)):
            print(f"run {run} excluded the station")
        told = fate["excluded_from"]
        query["known_exclusions"] = len(told)
    if fate["fate"] != "counted":
        sys.exit(f"the station lost its disk, and the input's fate is: {fate['fate']}")

    report = call(folder, "GET", f"/v1/runs/{fate['run']}")
    print(f"run {report['run']} counted it: {json.dumps(report['result'])}")


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isdecimal():
        sys.exit(__doc__)
    try:
        main(sys.argv[1], int(sys.argv[2]))
    except (OSError, http.client.HTTPException) as error:
        sys.exit(f"no answer from a station in {sys.argv[1]}: {error}")
