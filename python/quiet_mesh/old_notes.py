"""The notes that the client kept in SQLite up to 0.10.0. They have only a run for each key."""

import json
import re
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

# A fleet, a station and a key, as JSON in ASCII.
_NAME = re.compile(rb'\["\w*", \d+, "(?:[^"\\]|\\.)*"\]')


def read_database(path: Path) -> Iterator[tuple[str, int, str, int]]:
    """Each fleet, station and key, and the run of its first sending."""
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", 60, uri=True)) as keys:
            rows = keys.execute("SELECT key, run FROM sent").fetchall()
    except sqlite3.Error:
        # A key that a damaged file still shows may have been sent at any time.
        rows = [(name, 0) for name in _NAME.findall(path.read_bytes())]
    for name, run in rows:
        with suppress(ValueError):
            fleet, station, key = json.loads(name)
            yield fleet, station, key, run
