"""When each key was first sent from this machine, which a rover forgets with its log.

`quiet-mesh submit` and the Rust client share these files. crates/client/src/notes.rs has their form.
"""

import fcntl
import json
import os
import re
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TextIO

from .old_notes import read_database

# What a sending knew, or None once the station has refused every earlier one.
Line = dict[str, Any] | None
_DAY_S = 86_400
# The part of a date by which a clock that is not proven says that it is later.
_LEAP = re.compile(r"\.4[5-9]\d{8}y")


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

    def read(self) -> list[Any]:
        self._convert_database()
        return self._lines()

    def append(self, line: Line | int, only_after: int | None = None) -> list[Any]:
        """Appends `line`, perhaps `only_after` so many others. Returns the earlier ones."""
        self._convert_database()
        with self._locked() as file:
            earlier = self._lines()
            if only_after in (None, len(earlier)):
                _write(file, self._text(line))
        return earlier

    def check_writable(self) -> None:
        self.append(None, only_after=-1)

    def _lines(self) -> list[Any]:
        """A torn line is left out. It was never synced, so no sending followed it."""
        lines = []
        with suppress(OSError):
            for line in self._path.read_text(errors="replace").splitlines():
                if line.startswith(self._name):
                    with suppress(ValueError):
                        lines.append(json.loads(line.removeprefix(self._name)))
        return lines

    def _text(self, line: Line | int) -> str:
        return f"\n{self._name}{json.dumps(line)}"

    @contextmanager
    def _locked(self) -> Iterator[TextIO]:
        folders = [self._folder, self._path.parent]
        for folder in folders:
            folder.mkdir(0o700, parents=True, exist_ok=True)
        with open(self._path, "a", opener=partial(os.open, mode=0o600)) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            is_new = self._path.stat().st_size == 0
            yield file
            if is_new:
                for folder in folders:
                    _sync(folder)

    def _convert_database(self) -> None:
        """Gives each key of an earlier release a line. If that is cut short, some only get two."""
        if not (database := self._folder / "keys.sqlite").exists():
            return
        files: dict[Path, tuple[Note, list[str]]] = {}
        with suppress(OSError):
            for fleet, station, key, run in read_database(database):
                note = Note(self._folder, fleet, station, key)
                line = note._text({"unanswered": run, "epoch": 0, "date": str(run)})
                files.setdefault(note._path, (note, []))[1].append(line)
            for note, lines in files.values():
                with note._locked() as file:
                    _write(file, "".join(lines))
            database.rename(self._folder / "keys.sqlite.converted")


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


class Knowledge(Enum):
    """What the notes know of a key's earlier sendings."""

    # They have each that the station may have lost.
    WHOLE = auto()
    # The station may have lost one that they lack.
    PARTIAL = auto()
    # They lack one that the station had. It came from another client, or before they were lost or put back.
    SENT_BY_ANOTHER = auto()


def note_sending(
    note: Callable[..., Note], status: dict[str, Any], key: str, call: Callable[[str], Any]
) -> Knowledge:
    """Notes that `key` is sent now, and once in a run, which keys the station has had from anyone."""
    run, lapse = status["next_run"]["run"], status.get("lapse")
    visits = (sent := note("", "sent/")).read()
    date = {"epoch": status["epoch"], "run": run}
    listings = [it for it in visits if it["run"] <= run and "keys" in it]
    last = listings[-1] if listings else {}
    is_whole = not lapse or any(_is_within(it, lapse) for it in visits)
    # Notes that lack lost keys must not seem to have them all after a second loss.
    if not date.items() <= last.items() and (is_whole or not status.get("forgot_keys")):
        visits.append(date | {"keys": _checksums_since(last.get("run", 0), call)})
        sent.append(visits[-1])
    checksum = f"{zlib.crc32(key.encode(errors='replace')):08x}"
    if any(checksum in it.get("keys", "") for it in visits) and not note(key).read():
        return Knowledge.SENT_BY_ANOTHER
    return Knowledge.WHOLE if is_whole else Knowledge.PARTIAL


def note_mqtt_sending(
    sent: Note, date: dict[str, int], lapse: dict[str, Any] | None, taken: int
) -> bool:
    """Notes that a key is sent on this `date`, to a gateway that has `taken` so many requests.

    Returns whether the notes have every key of theirs that the station has lost. A gateway lists no keys, so
    notes that began after its first may have been begun again. They vouch for none until those are a day old.
    """
    visits = sent.read()
    is_whole = not lapse or any(_is_within(it, lapse) for it in visits)
    # Notes that lack lost keys must not seem to have them all after a second loss.
    if not is_whole:
        sent.check_writable()
    elif not date.items() <= (visits or [{}])[-1].items():
        sent.append(date | ({"unsure_until": time.time() + _DAY_S} if taken and not visits else {}))
    if not lapse or not is_whole:
        return is_whole
    is_log_as_old = lapse["after"] is not None and lapse["after"] >= visits[0]["run"]
    return bool(is_log_as_old or time.time() > visits[0].get("unsure_until", 0))


def was_first(unsure: dict[str, Any], lapse: dict[str, Any] | None) -> bool:
    """Whether an `unsure` sending was the first, for notes that are whole.

    It was in doubt only because the station had yet to recover, if that has lost no key since.
    """
    date = {"epoch": unsure["epoch"], "run": unsure["unanswered"]}
    return lapse is not None and not _is_within(date, lapse | {"after": None})


def from_before_the_lapse(resend: dict[str, Any], lapse: dict[str, Any] | None) -> dict[str, Any]:
    """The `resend` of now, for a key that may have been sent within the station's lapse."""
    if not lapse:
        return resend
    date = {"date": _LEAP.sub("", resend["date"])} if "date" in resend else {}
    return date | {"unanswered": min(resend["unanswered"], lapse["after"] or 0), "epoch": 0}


def _is_within(date: dict[str, int], lapse: dict[str, Any]) -> bool:
    after, until = -1 if lapse["after"] is None else lapse["after"], lapse["until"]
    return bool(after < date["run"] <= until["run"] and date["epoch"] <= until["epoch"])


def _checksums_since(run: int, call: Callable[[str], Any]) -> str:
    pages = [call(f"/v1/keys?run={run}")]
    while (before := pages[-1].get("before")) is not None:
        pages.append(call(f"/v1/keys?run={run}&before={before}"))
    return "".join(f" {it}" for page in pages for it in page.get("checksums", []))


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


def _write(file: TextIO, text: str) -> None:
    file.write(text)
    file.flush()
    os.fdatasync(file)


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
