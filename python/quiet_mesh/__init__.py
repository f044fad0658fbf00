"""A client of the station on this machine. It needs only the standard library.

    fate = Station("fleet/station-3").total(125)

Each call goes on through restarts of the station and lost disks, until there is a last word.
"""

import base64
import http.client
import json
import math
import os
import socket
import stat
import time
import warnings
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from threading import Lock
from typing import Any
from urllib.parse import urlencode

from .notes import UNSEEN, Doubt, Line, Note, Sight, find_doubt, first_sending, last_seen, note_lack

Json = dict[str, Any]
_VERDICTS = ("superseded", "underflow", "overflow", "undated")
_NOTE_ERRORS = (OSError, RuntimeError)


class Refused(Exception):
    """The station or the gateway said no. `error` names the cause, such as `overflow`.

    `problem` is its whole answer.
    """

    def __init__(self, problem: Json) -> None:
        super().__init__(problem["message"])
        self.error: str = problem["error"]
        self.retry: bool = problem.get("retry", False)
        self.receipt: str | None = problem.get("receipt")
        self.problem = problem


class Unconfirmed(Exception):
    """The last word was neither `counted` nor `delivered`, though it may have been."""

    def __init__(self, answer: Json) -> None:
        super().__init__(f"its fate is {answer['fate']}")
        self.answer = answer


class Sender(ABC):
    """What a station and a gateway both take. A call that is repeated with its key counts once."""

    def total(
        self, total: int, *, season: int = 0, revision: int = 0, field: str = "tally"
    ) -> Json:
        """Raises a tally to all that its only writer has counted in a season. Returns once a `run` has that.

        Any process may repeat it. After an addition or a correction it is refused as `tally-changed`,
        with the `tally` to count on from and its `revision`. Keep that and `season` with the count.
        """
        body = {"field": field, "total": total, "season": season}
        return self._confirm("total", body | ({"revision": revision} if revision else {}))

    def add(self, amount: int, *, key: str, field: str = "tally", is_new: bool = False) -> Json:
        """Adds to a tally, or corrects it. Returns once a `run` has counted that.

        If the notes were lost with the rover's log, the answer has the error `undated` for a day.
        `is_new` then vouches that the key was not sent before that loss.
        """
        return self._confirm("input", {"field": field, "add": amount, "key": key}, is_new)

    def set(self, field: str, value: int | None, *, key: str) -> Json:
        """Replaces a reading, or clears it. Returns once a `run` has counted that."""
        return self._confirm("input", {"field": field, "set": value, "key": key})

    def order(
        self,
        text: str,
        *,
        key: str,
        to: int | None = None,
        last_run: int | None = None,
        urgent: bool = False,
    ) -> Json:
        """Sends an order to one rover or to all. Returns once it has arrived.

        An `urgent` one goes ahead of all others, and raises base camp's alarm.
        """
        body: Json = {"text": text, "to": to, "last_run": last_run, "key": key}
        return self._confirm("order", body | ({"urgent": True} if urgent else {}))

    def _confirm(self, kind: str, body: Json, is_new: bool = False) -> Json:
        if kind != "total" and not isinstance(body["key"], str):
            raise TypeError("without a key, which is a text, what is sent again could count twice")
        answer = self._deliver(kind, body, is_new)
        if answer["fate"] not in ("counted", "delivered"):
            raise Refused(answer) if answer["fate"] == "refused" else Unconfirmed(answer)
        return answer

    @abstractmethod
    def _deliver(self, kind: str, body: Json, is_new: bool) -> Json: ...


@dataclass
class _Call:
    """One input or order on its way."""

    body: Json
    # What to ask for an input's fate with. While it is empty, the input is to be sent.
    query: Json = field(default_factory=dict)
    # How many of its key's lines it has seen in the notes, and whether it has yet to add one.
    noted: int = 0
    must_note: bool = True
    # Whether any earlier sending of its key would be known. If not, the station decides.
    is_sure: bool = False
    # Whether its key was made for this call.
    is_new: bool = False
    # Whether it is a reading that could not be noted, and that the station has yet to take.
    is_unnoted: bool = False
    # If it began before the station could date it: no earlier run was the next then.
    waited_from: int | None = None
    # With that, whether no earlier process had waited.
    is_first_wait: bool = False
    lock: Lock = field(default_factory=Lock)


@dataclass
class Station(Sender):
    """The station in `folder`. A call that takes over `timeout` seconds raises TimeoutError.

    Call the same object again then: it knows what a rover forgets with its disk.
    `on_saved` gets each acknowledgement, whose receipt `quiet-mesh submit` can go on with.

    Each key is first noted in the folder `state`, by default ~/.local/state/quiet-mesh. A later
    process that repeats it then gets Unconfirmed if the rover has lost its log, and does not have
    it counted twice. Put that folder on the disk that your keys come from.
    """

    folder: str | os.PathLike[str]
    timeout: float = math.inf
    on_saved: Callable[[Json], object] | None = None
    state: str | os.PathLike[str] | None = None

    def result(self, run: int | str = "latest") -> Json:
        """A run's report."""
        end = time.monotonic() + self.timeout
        return _persist(partial(self.call, f"/v1/runs/{run}"), end)

    def record(self, data: bytes, *, key: str, wait: bool = True) -> Json:
        """Sends a sample record to base camp. Returns once that has saved it.

        It waits for room in a full queue, and sends the record again if the rover loses its disk.
        Without `wait` it returns once the rover has saved it. A repeat is always safe.
        """
        body = {"key": key, "data": base64.b64encode(data).decode()}

        def step() -> Json | None:
            answer = self.call("/v1/records?wait=1" if wait else "/v1/records", body)
            return answer if answer["fate"] == "delivered" or not wait else None

        return _persist(step, time.monotonic() + self.timeout)

    def record_fate(self, key: str) -> str:
        """`waiting`, `delivered`, or `unknown` if the rover does not have it: send it again then."""
        ask = partial(self.call, f"/v1/records?{urlencode({'key': key})}")
        return str(_persist(ask, time.monotonic() + self.timeout)["fate"])

    def report(self, **condition: float) -> None:
        """Gives the next reports a `lat` and `lon`, or an `x_m` and `y_m`, or a `battery` in percent."""
        if condition.get("battery") is not None:
            condition["battery"] = round(condition["battery"])
        _persist(partial(self.call, "/v1/condition", condition), time.monotonic() + self.timeout)

    def call(self, target: str, body: Json | None = None) -> Json:
        """One request of the HTTP API, sent once. With a body it is a POST."""
        return self._request("GET" if body is None else "POST", target, body)

    def _request(self, method: str, target: str, body: Json | None = None) -> Json:
        with closing(http.client.HTTPConnection("station")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(2 + min(self.timeout, 60))
            # A socket's path holds 107 bytes, and this one is short however deep the folder is.
            folder = os.open(self.folder, os.O_PATH)
            try:
                connection.sock.connect(f"/proc/self/fd/{folder}/api.sock")
            except OSError:
                if all(connection.sock.connect_ex(it) for it in _spare_sockets(os.stat(folder))):
                    raise
            finally:
                os.close(folder)
            text = None if body is None else json.dumps(body)
            # A station refuses a body that is too long before it has all of it.
            with suppress(BrokenPipeError):
                connection.request(method, target, text)
            response = connection.getresponse()
            answer: Json = json.load(response)
        if response.status != 200:
            raise Refused(answer)
        return answer

    def __post_init__(self) -> None:
        # A folder with a wrong name would be waited for for ever.
        os.listdir(self.folder)
        self._calls: dict[str, _Call] = {}

    def _deliver(self, kind: str, body: Json, is_new: bool) -> Json:
        if kind == "total":
            return _persist(partial(self._total, body), time.monotonic() + self.timeout)
        call = self._calls.setdefault(json.dumps(body), _Call(body, is_new=is_new))
        call.is_sure |= is_new or "add" not in body

        def step() -> Json | None:
            with call.lock:
                return self._order(call.body) if kind == "order" else self._input(call)

        return _persist(step, time.monotonic() + self.timeout)

    def _total(self, body: Json) -> Json | None:
        report = self.call("/v1/total?wait=1", body)
        return report if report["fate"] == "counted" else None

    def _input(self, call: _Call) -> Json | None:
        body, query = call.body, call.query
        if not query:
            if not (receipt := self._offer(call)):
                return None
            query.update(key=body["key"], receipt=receipt)
        try:
            fate = self.call(f"/v1/fate?wait=1&{urlencode(query)}")
        except Refused as refusal:
            if refusal.error != "shut-out":
                raise
            # It may have been counted, and this station will never hear.
            return {"fate": "waiting", "receipt": query["receipt"], "message": str(refusal)}
        query.update(receipt=fate["receipt"], known_exclusions=len(fate.get("excluded_from", [])))
        if fate["fate"] == "lost":
            query.clear()
            call.must_note = True
            body.update(fate.get("resend") or {"unanswered": None, "epoch": None})
            first_run, was_acknowledged, _ = fate["receipt"].partition("-")
            body["replaces"] = int(first_run.partition(".")[0])
            # The first loss keeps a reading in its place, and a correction in its season.
            if body.get("add", -1) < 0:
                body.setdefault("receipt" if was_acknowledged else "date", fate["receipt"])
        return None if fate["fate"] in ("waiting", "lost") else fate

    def _offer(self, call: _Call) -> str | None:
        """Sends the input once, if the station has a clock. Returns the receipt to ask with.

        Every sending after the first carries what the first one knew.
        """
        body, status = call.body, self._status(call)
        if status["clock"] is None:
            return None
        resend = status.get("resend") or {"unanswered": 0, "epoch": status["epoch"]}
        note = partial(Note, self.state, status["fleet"], status["station"])
        doubt = self._doubt(call, status, note)
        call.is_sure = not doubt
        if _needs_date(body) and (wait := self._date_of_wait(call, note)) is not None:
            resend["date"] = body["date"] = str(wait)
        body.update(_of_a_station(self._note(status, resend, doubt, call)))
        if call.is_unnoted:
            # Only its next commit shows whether the station has lost the key.
            if status["recovering"]:
                return None
            doubt = Doubt.LASTING
        if "date" in body:
            body.setdefault("first_date", True)
        sent = {name: it for name, it in body.items() if it is not None or name == "set"}
        if doubt and sent.keys() & {"date", "unanswered", "replaces"}:
            sent["unsure"] = True
        elif not doubt and status.get("lapse") and body.get("add", 0) > 0:
            sent.setdefault("date", resend["date"])
        elif not doubt and body.get("add", 0) < 0 and _overflows_after_a_loss(status):
            # The recovery would drop an undated correction as a possible repeat, and so overflow for good.
            sent = resend | sent
        # Unless this attempt gets an answer, the station may have taken it.
        body.update(resend | {name: it for name, it in sent.items() if name != "unsure"})
        try:
            ack = self.call("/v1/inputs", sent)
        except Refused as refusal:
            if refusal.error == "unsettled":
                return refusal.receipt or str(sent.get("unanswered", 0))
            if refusal.error == "undated" and not doubt:
                return None
            is_lacking = refusal.error == "undated" and doubt == Doubt.LAPSE
            # It has recovered since that status, and only the next has its true lapse.
            if is_lacking and status["recovering"]:
                return None
            if is_lacking:
                with suppress(*_NOTE_ERRORS):
                    note_lack(note)
            if refusal.error != "not-saved" and "unanswered" not in sent:
                del body["unanswered"], body["epoch"]
                # The log may be lost with its verdict, so a repeat of such an input must keep its date.
                if not refusal.retry and refusal.error not in _VERDICTS:
                    call.must_note = True
                    with suppress(*_NOTE_ERRORS):
                        self._note_of(status, call).append(None, only_after=call.noted)
            raise
        # The station has decided.
        call.is_sure, call.is_unnoted = True, False
        if self.on_saved:
            self.on_saved(ack)
        return str(ack["receipt"])

    def _doubt(self, call: _Call, status: Json, note: Callable[..., Note]) -> Doubt | None:
        """Why its key may have a sending that neither the call nor the notes know of."""
        doubt: Doubt | None = Doubt.LASTING
        # The visit counts even if the key is not in doubt.
        if call.must_note or not call.is_sure:
            date = {"epoch": status["epoch"], "run": status["next_run"]["run"]}
            sight = Sight(date, status.get("lapse"), status.get("forgot_keys", False), self._keys)
            with suppress(*_NOTE_ERRORS):
                doubt = find_doubt(note, call.body["key"], sight)
        return None if call.is_sure else doubt

    def _date_of_wait(self, call: _Call, note: Callable[..., Note]) -> int | None:
        """The date of a correction that has waited for its station, in this process or an earlier one."""
        key, noted = call.body["key"], list[int]()
        with suppress(*_NOTE_ERRORS):
            noted = note(key, "wait/").read()
            # The station may have made its file again since an earlier process found none.
            if not call.is_first_wait:
                noted += Note(self.state, UNSEEN.fleet, UNSEEN.station, key, "wait/").read()
        if call.waited_from == 0 and (first := last_seen(self.folder, line=1)):
            call.waited_from = first.next_run
        return next(iter(noted), call.waited_from)

    def _keys(self, target: str) -> Json:
        """A page of the station's keys. A failure must not pass for one of the notes."""
        try:
            return self.call(target)
        except OSError as error:
            raise http.client.HTTPException(error) from error
        except Refused as refusal:
            if refusal.error != "not-found":
                raise
            return {}

    def _status(self, call: _Call) -> Json:
        """A correction that this cannot date at once is of the season that was last seen."""
        if not _needs_date(call.body) or call.waited_from is not None:
            return self.call("/v1/status")
        asked, seen, is_dated = time.monotonic(), last_seen(self.folder), False
        try:
            status = self.call("/v1/status")
            is_dated = status["clock"] is not None and time.monotonic() <= asked + 2
            return status
        finally:
            if not is_dated:
                fleet, station, call.waited_from = seen or UNSEEN
                with suppress(*_NOTE_ERRORS):
                    wait = Note(self.state, fleet, station, call.body["key"], "wait/")
                    call.is_first_wait = not wait.append(call.waited_from, only_after=0)

    def _note(self, status: Json, resend: Json, doubt: Doubt | None, call: _Call) -> Json:
        """Notes a key. Returns what its first sending knew, if another call has sent it since."""
        lines: list[Line] = []
        unknown: Json = {}
        added = 0
        try:
            lines = (note := self._note_of(status, call)).read()
            if call.must_note:
                # An old disk would date this sending before the first, which only a wrong clock can
                # have put too late.
                first = first_sending(lines)
                is_past = first and first["unanswered"] <= status["next_run"]["run"]
                line = (first if is_past else resend) | ({"doubt": doubt} if doubt else {})
                lines, added = note.append(line), 1
        except _NOTE_ERRORS as error:
            with suppress(*_NOTE_ERRORS):
                self._note_of(status, call).note_miss()
            warnings.warn(f"cannot note keys, so any may be a repeat: give a `state` ({error})")
            is_first = call.must_note and "replaces" not in call.body
            # The station knows a repeat of an addition, or refuses it. Any other may be of an earlier time.
            if is_first and "set" in call.body:
                call.is_unnoted = not call.is_new
            elif is_first and doubt and call.body["add"] < 0 and status["season"] > 0:
                unknown = {"date": "0", "first_date": None}
        first = first_sending(lines) if len(lines) > call.noted else {}
        call.noted, call.must_note = len(lines) + added, False
        return first or unknown

    def _note_of(self, status: Json, call: _Call) -> Note:
        return Note(self.state, status["fleet"], status["station"], call.body["key"])

    def _order(self, body: Json) -> Json | None:
        """By its notes an order keeps its age, or stays withdrawn, though the log is lost."""
        status, text = self.call("/v1/status"), zlib.crc32(body["text"].encode(errors="replace"))
        note = partial(Note, self.state, status["fleet"], status["station"])
        noted: Json = {}
        is_withdrawn = False
        with suppress(*_NOTE_ERRORS):
            lines = note(body["key"], "order/").read()
            noted = next((it for it in lines if it["text"] == text), {})
            if line := noted or next((it for it in lines if it["text"] is None), {}):
                withdrawals = note(line["id"], "withdrawn/").read()
                is_withdrawn = any(it is True or it == text for it in withdrawals)
        # New hardware, or software that has started afresh, may give a new call for help an old key.
        if noted and (is_withdrawn or not body.get("urgent")):
            body.setdefault("given", noted["given"])
            body.setdefault("place", noted.get("place"))
        held = self.call(f"/v1/orders/{line['id']}") if is_withdrawn else {}
        # An image of the disk may have the order, and not its withdrawal.
        if held.get("status") in ("waiting", "carried") and held.get("given") == body.get("given"):
            self._request("DELETE", f"/v1/orders/{line['id']}")
        if held.get("status") == "no-record":
            if not noted:
                message = "an order with this key was withdrawn, and its text is not known"
                raise Refused(
                    {"error": "key-reused", "message": f"{message}: give a new order a new key"}
                )
            body["withdrawn"] = True
        report = self.call("/v1/orders", body | {"first": body.get("given") is None})
        if "given" in report:
            body.setdefault("given", report["given"])
            body.setdefault("place", report.get("place"))
            if not noted:
                with suppress(*_NOTE_ERRORS):
                    line = {it: report.get(it) for it in ("id", "given", "place")}
                    note(body["key"], "order/").append(line | {"text": text})
        try:
            report = self.call(f"/v1/orders/{report['id']}?wait=1")
        except Refused as refusal:
            if refusal.error != "shut-out":
                raise
            # It may have arrived, and this station will never hear.
            return {"fate": report.pop("status"), **report}
        report["fate"] = report.pop("status")
        if report["fate"] in ("withdrawing", "withdrawn") and not is_withdrawn:
            body["withdrawn"] = True
            with suppress(*_NOTE_ERRORS):
                note(report["id"], "withdrawn/").append(text)
        is_open = report["fate"] in ("waiting", "carried", "withdrawing", "no-record")
        return None if is_open else report


def _of_a_station(line: Json) -> Json:
    """A line of the notes, without what a sending by MQTT has for its gateway."""
    return {it: line[it] for it in ("unanswered", "epoch", "date", "first_date") if it in line}


def _overflows_after_a_loss(status: Json) -> bool:
    alarms = status["alarms"] if status.get("forgot_keys") else []
    return any(it.endswith("overflow together") for it in alarms)


def _needs_date(body: Json) -> bool:
    """Whether it is a correction that nothing has tied to a season yet."""
    return bool(body.get("add", 0) < 0) and "date" not in body


def _persist(attempt: Callable[[], Json | None], end: float) -> Json:
    """Tries until there is an answer, or the clock is past `end`."""
    while True:
        cause = None
        try:
            if (answer := attempt()) is not None:
                return answer
        except (Refused, OSError, http.client.HTTPException) as error:
            if isinstance(error, PermissionError) or not getattr(error, "retry", True):
                raise
            cause = error
        if time.monotonic() > end:
            raise TimeoutError("there is no last word yet: call again as before") from cause
        time.sleep(0.1)


def _spare_sockets(folder: os.stat_result) -> Iterator[str]:
    """Where a station listens if its folder can hold no socket. Anyone can make a name there."""
    for user in (folder.st_uid, 0):
        with suppress(OSError):
            found = os.lstat(memory := f"/dev/shm/quiet-mesh-{user}")
            if (found.st_uid, found.st_mode) == (user, stat.S_IFDIR | 0o700):
                yield f"{memory}/api-{folder.st_dev}-{folder.st_ino}.sock"
