"""Adds to a station's tally, waits until a run has counted it, and prints that run's result.

Usage: python3 census.py STATION_FOLDER AMOUNT

If it is cut short, the last command that it printed goes on.
"""

import json
import os
import shlex
import sys
import uuid
from contextlib import suppress
from pathlib import Path

# In a checkout, the package need not be installed.
sys.path.append(str(Path(__file__).resolve().parents[1] / "python"))
from quiet_mesh import Json, Refused, Station, Unconfirmed


def say(text: str) -> None:
    """Prints a line. An output that fails must not pass for an input that has."""
    with suppress(OSError):
        os.write(sys.stdout.fileno(), f"{text}\n".encode())


def main(folder: str, amount: int) -> None:
    key = uuid.uuid4().hex
    command = ["quiet-mesh", "submit", folder, "--add", str(amount), "--wait", "--key", key]

    def on_saved(ack: Json) -> None:
        say(f"if this is cut short: {shlex.join([*command, '--receipt', ack['receipt']])}")
        say(f"saved; run {ack['first_run']} is the first that can count it")

    station = Station(folder, on_saved=on_saved)
    station.call("/v1/status")
    say(f"if this is cut short: {shlex.join(command)}")
    report = station.result(station.add(amount, key=key)["run"])
    say(f"run {report['run']} counted it: {json.dumps(report.get('result'))}")


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isdecimal():
        sys.exit(__doc__)
    try:
        main(sys.argv[1], int(sys.argv[2]))
    except Refused as refusal:
        sys.exit(f"refused: {refusal}")
    except Unconfirmed:
        sys.exit("the station lost its disk, and cannot tell whether a run counted the input")
    except OSError as error:
        sys.exit(f"no answer from a station in {sys.argv[1]}: {error}")
