"""When each key was first sent from this machine, which a rover forgets with its log.

`quiet-mesh submit` and the Rust client share these files. crates/client/src/notes.rs has their form.
"""

import fcntl
import json
import os
import sqlite3
import zlib
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

# What a sending knew, or None once the station has refused every earlier one.
Line = dict[str, Any] | None


class Note:
    """The lines of one key at one station. An input's key has no `kind`."""

    def __init__(
        self,
        state: str | os.PathLike[str] | None,
        fleet: str,
        station: int,
        key: str,
        kind: str = "",
    ) -> None:
        home = os.environ.get("XDG_STATE_HOME") or "~/.local/state"
        self._folder = Path(state or f"{home}/quiet-mesh").expanduser()
        text = key.encode(errors="replace")
        self._path = self._folder / "keys" / f"{zlib.crc32(text) & 255:02x}"
        self._name = f"{fleet}/{station}/{kind}{text.hex()} "
        self._row = None if kind else json.dumps([fleet, station, key])

    def read(self) -> list[Any]:
        """A torn line is left out. It was never synced, so no sending followed it."""
        lines = self._read_database()
        with suppress(OSError):
            for line in self._path.read_text(errors="replace").splitlines():
                if line.startswith(self._name):
                    with suppress(ValueError):
                        lines.append(json.loads(line.removeprefix(self._name)))
        return lines

    def append(self, line: Line | int, only_after: int | None = None) -> list[Any]:
        """Appends `line`, perhaps `only_after` so many others. Returns the earlier ones."""
        folders = [self._folder, self._path.parent]
        for folder in folders:
            folder.mkdir(0o700, parents=True, exist_ok=True)
        with open(self._path, "a", opener=partial(os.open, mode=0o600)) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            earlier, is_new = self.read(), self._path.stat().st_size == 0
            if only_after in (None, len(earlier)):
                file.write(f"\n{self._name}{json.dumps(line)}")
                file.flush()
                os.fdatasync(file)
            if is_new:
                for folder in folders:
                    _sync(folder)
        return earlier

    def _read_database(self) -> list[Line]:
        """The note of a client up to 0.10.0, which has only a run."""
        path = self._folder / "keys.sqlite"
        if not self._row or not path.exists():
            return []
        try:
            with closing(sqlite3.connect(path, timeout=60)) as keys:
                rows = keys.execute("SELECT run FROM sent WHERE key = ?", (self._row,)).fetchall()
        except sqlite3.Error:
            # A key that a damaged file still shows may have been sent at any time.
            rows = [(0,)] if self._row.encode() in path.read_bytes() else []
        return [{"unanswered": run, "epoch": 0, "date": str(run)} for (run,) in rows]


def first_sending(lines: list[Line]) -> dict[str, Any]:
    """The earliest sending that the station may have taken. It is empty if there is none."""
    first: dict[str, Any] = {}
    for line in lines:
        if not line or not first:
            first = line or {}
        elif line["unanswered"] < first["unanswered"]:
            # An old disk has dated a later sending earlier.
            first = line | {"first_date": None}
    return first


def note_sending(sent: Note, now: dict[str, int], lapse: dict[str, Any] | None) -> bool:
    """Notes that a key is sent `now`. Returns whether the notes have outlived the station's `lapse`.

    Only then do they have every key of theirs that the station has lost.
    """
    if (dates := sent.read())[-1:] != [now]:
        sent.append(now)
    if not lapse:
        return True
    after, until = -1 if lapse["after"] is None else lapse["after"], lapse["until"]
    return any(after < it["run"] <= until["run"] and it["epoch"] <= until["epoch"] for it in dates)


class LastSeen(NamedTuple):
    """What a station leaves beside its socket. crates/client/src/last_seen.rs has its form."""

    fleet: str
    station: int
    next_run: int


def last_seen(folder: str | os.PathLike[str], line: int = 0) -> LastSeen | None:
    with suppress(OSError, ValueError):
        fleet, station, run, checksum, *_ = Path(folder, "api.date").read_text().split()[4 * line :]
        if zlib.crc32(f"{fleet} {station} {run}".encode()) == int(checksum, 16):
            return LastSeen(fleet, int(station), int(run))
    return None


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
