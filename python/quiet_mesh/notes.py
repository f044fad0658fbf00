"""When each key was first sent from this machine, which a rover forgets with its log.

`quiet-mesh submit` and the Rust client share these files. crates/client/src/notes.rs has their form.
"""

import fcntl
import json
import os
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from enum import Enum
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple, TextIO

from .old_notes import read_database

# What a sending knew, or None once the station has refused every earlier one.
Line = dict[str, Any] | None
_DAY_S = 86_400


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

    def note_miss(self) -> None:
        """Its key could not be noted. An empty file says so, for which a full disk mostly has room."""
        with suppress(OSError):
            (self._folder / "unnoted").touch(0o600)
            _sync(self._folder)

    def has_missed_a_key(self) -> bool:
        """Whether such a key can still come again."""
        with suppress(OSError):
            return (self._folder / "unnoted").stat().st_mtime + _DAY_S > time.time()
        return False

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
    sendings = _open(lines)
    first: dict[str, Any] = min(sendings, key=lambda it: it["unanswered"], default={})
    # An old disk can date a later sending earlier.
    dated_later = {"first_date": None} if sendings and first is not sendings[0] else {}
    return {name: it for name, it in first.items() if name != "doubt"} | dated_later


def _open(lines: list[Line]) -> list[dict[str, Any]]:
    """The sendings that the station may have taken."""
    return [it for it in takewhile(bool, reversed(lines)) if it][::-1]


class Doubt(str, Enum):
    """Why a key may have a sending that the notes lack."""

    # They have no visit from the station's lapse. That of a restart ends with the next commit.
    LAPSE = "lapse"
    # The station had the key from another client, or from before the notes were lost or put back.
    LASTING = "lasting"


class Sight(NamedTuple):
    """What a station's status, or a gateway's date, shows before a sending."""

    # The station's `epoch`, and its next `run`.
    date: dict[str, int]
    lapse: dict[str, Any] | None
    forgot_keys: bool
    # Asks for a page of the station's keys. A gateway only tells how many requests it has `taken`.
    get_keys: Callable[[str], Any] | None = None
    taken: int = 0


def find_doubt(note: Callable[..., Note], key: str, sight: Sight) -> Doubt | None:
    """Why `key`, which is about to be sent, may have a sending that the notes lack.

    Every client goes by this alone. crates/client/src/notes.rs states the rule.
    """
    visits, is_whole = _visit(note("", "sent/"), sight)
    # Release 0.16.0 kept the line of a key in doubt apart.
    for line in note(key, "unsure/").read():
        note(key).append(line | {"doubt": Doubt.LASTING}, only_after=0)
    lines = _open(note(key).read())
    noted = {it.get("doubt") for it in lines}
    if None in noted:
        return None
    if Doubt.LAPSE in noted:
        # A lapse that has the key's own line is a later one than that which put it in doubt.
        first = min(it["unanswered"] for it in lines)
        is_earlier = sight.lapse and first > sight.lapse["until"]["run"]
        return None if is_whole and is_earlier else Doubt.LAPSE
    checksum = f"{zlib.crc32(key.encode(errors='replace')):08x}"
    if noted or any(checksum in it.get("keys", "") for it in visits):
        return Doubt.LASTING
    return None if is_whole else Doubt.LAPSE


def note_lack(note: Callable[..., Note]) -> None:
    """A key of `Doubt.LAPSE` was `undated`, so no earlier visit may vouch after a second loss."""
    for last in (sent := note("", "sent/")).read()[-1:]:
        if not last.get("lacks"):
            sent.append({"epoch": last["epoch"], "run": last["run"], "lacks": True})


def _visit(sent: Note, sight: Sight) -> tuple[list[Any], bool]:
    """Notes this run's visit. Returns them all, and whether the notes have each key that may be lost."""
    visits = sent.read()
    is_whole = (
        not sight.lapse or _have_outlived(visits, sight.lapse) and not sent.has_missed_a_key()
    )
    earlier = (it for it in reversed(visits) if it["run"] <= sight.date["run"])
    last: dict[str, Any] = next((it for it in earlier if "keys" in it or not sight.get_keys), {})
    # Notes that lack lost keys must not seem to have them all after a second loss.
    if not sight.date.items() <= last.items() and (is_whole or not sight.forgot_keys):
        visit: dict[str, Any] = dict(sight.date)
        if sight.get_keys:
            visit["keys"] = _checksums_since(last.get("run", 0), sight.get_keys)
        elif sight.taken and not visits:
            # These notes may have been begun again, and a key can come again for a day.
            visit["unsure_until"] = time.time() + _DAY_S
        sent.append(visit)
        visits.append(visit)
    return visits, is_whole


def _have_outlived(visits: list[Any], lapse: dict[str, Any]) -> bool:
    """Whether the notes were kept through a lapse. Those that went with the log have no visit from it."""
    if not visits or visits[-1].get("lacks"):
        return False
    is_log_as_old = lapse["after"] is not None and lapse["after"] >= visits[0]["run"]
    began_in_time = is_log_as_old or visits[0].get("unsure_until", 0) < time.time()
    return any(_is_within(it, lapse) and (began_in_time or "keys" in it) for it in visits)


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


# Stands in the notes for a station of which nothing was seen, not even its fleet.
UNSEEN = LastSeen("", 0, 0)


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
