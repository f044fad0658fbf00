"""A client of a gateway, through its broker. It needs paho-mqtt.

broker = paho.mqtt.client.Client(CallbackAPIVersion.VERSION2)
broker.connect_async("localhost")
broker.loop_start()
fate = Gateway(broker, station=3).add(5, key="sample-17")
"""

import json
import math
import os
import time
import warnings
import zlib
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, ClassVar
from weakref import WeakKeyDictionary

from paho.mqtt.client import Client, MQTTMessage

from . import _NOTE_ERRORS, Json, Refused, Sender
from .notes import Note, first_sending

MAX_MESSAGE_BYTES = 8192
RESEND_SECONDS = 5.0
# How long it waits for a date where it has never heard one. A gateway before 0.13.0 gives none.
DATE_SECONDS = 1.0
# A correction that has waited for the broker gives the gateway so many attempts to come back too.
GRACE_ATTEMPTS = 2
_RESEND = ("unanswered", "epoch", "date")


class Gateway(Sender):
    """The gateway beside `station`. Threads may share it.

    It notes each key in the folder `state`, as `Station` does. It takes the station's `fate`,
    `online` and `keys/date`, which then reach the broker's other callbacks but not `on_message`.
    """

    # A broker client keeps one callback for each topic, so that one answers for every instance.
    _calls: ClassVar[set["_Call"]] = set()
    # By topic, the last date that each broker client has heard, also between calls.
    _dates: ClassVar[WeakKeyDictionary[Client, dict[str, Json]]] = WeakKeyDictionary()

    def __init__(
        self,
        broker: Client,
        station: int,
        prefix: str = "quiet-mesh",
        timeout: float = math.inf,
        state: str | os.PathLike[str] | None = None,
    ) -> None:
        self.timeout, self.station, self.state = timeout, station, state
        self.broker, self.topic = broker, f"{prefix}/station/{station}"
        for name in ("fate", "online", "keys/date"):
            # With the wildcard, it replaces no callback of the program's own.
            broker.message_callback_add(f"{prefix}/+/{station}/{name}", self._hear)

    def _hear(self, _client: Client, _data: object, message: MQTTMessage) -> None:
        # Anyone may publish here, and an exception would end paho's thread.
        with suppress(ValueError, LookupError, TypeError):
            news = json.loads(message.payload)
            if message.topic.endswith("/keys/date"):
                seen = {"fleet": news["fleet"], "run": news["resend"]["unanswered"]}
                self._dates.setdefault(self.broker, {})[message.topic] = seen
            for call in list(self._calls):
                if call.to.broker is self.broker:
                    call.hear(message.topic.removeprefix(f"{call.to.topic}/"), news)

    def _deliver(self, kind: str, body: Json) -> Json:
        # The gateway could not read such a message's key, so no answer would name it.
        if any(isinstance(it, (int, float)) and not abs(it) < 2**64 for it in body.values()):
            raise Refused({"error": "bad-request", "message": "a number is out of range"})
        if len(_encode(body)) > MAX_MESSAGE_BYTES:
            raise Refused({"error": "too-large", "message": f"over {MAX_MESSAGE_BYTES} bytes"})
        call, end = _Call(self, kind, body), time.monotonic() + self.timeout
        self._calls.add(call)
        try:
            while time.monotonic() < end:
                if answer := call.attempt(min(end, time.monotonic() + RESEND_SECONDS)):
                    return answer
        finally:
            self._calls.remove(call)
            call.wait_from_last_seen()
        why = "there is no last word yet" if call.is_sent else "no gateway is online with a date"
        raise TimeoutError(f"{why}: call again with the same key")


class _Call:
    """One input or order on its way. Every sending after the first carries what that one knew."""

    def __init__(self, to: Gateway, kind: str, body: Json) -> None:
        self.to, self.kind, self.body = to, kind, body
        self.is_sent, self.is_online = False, True
        self._news: SimpleQueue[tuple[str, Any]] = SimpleQueue()
        # By fleet, what a repeat carries.
        self._first: dict[str, Json] = {}
        self._fleet = ""
        # How many lines its key had with its own, if no earlier one stood.
        self._lines: int | None = None
        self._began = time.monotonic(), time.time()
        self._last_seen = to._dates.get(to.broker, {}).get(f"{to.topic}/keys/date")
        # If it is a correction that could not be sent at once: no earlier run was the next then.
        self._waited_from: int | None = None
        # The attempts in which such a correction has found the broker, and no date.
        self._blind_attempts = 0

    def hear(self, name: str, news: Any) -> None:
        """Runs on paho's thread."""
        if name == "online":
            self._news.put((name, news is not False))
        elif name == "keys/date":
            resend = {it: news["resend"][it] for it in _RESEND}
            ages = {int(run): float(age) for run, age in news.get("ages", [])}
            self._news.put((name, (str(news["fleet"]), resend, ages)))
        elif name == "fate":
            # The answer to another request with this key says nothing of this one.
            # One that was too long for the broker has only the key.
            quoted = news["request"] or self.body | {"key": news["key"]}
            quoted = {name: quoted[name] for name in quoted if name not in (*_RESEND, "given")}
            if (self.kind, self.body) == (news["kind"], dict.fromkeys(self.body) | quoted):
                self._news.put((name, news))

    def attempt(self, end: float) -> Json | None:
        """Sends it once at most, and listens until `end` for its last word."""
        broker, began = self.to.broker, time.monotonic()
        # A broker that restarts can forget the subscription, the message or its answer.
        if is_due := broker.is_connected():
            for name, qos in ("fate", 1), ("online", 0), ("keys/date", 0):
                broker.subscribe(f"{self.to.topic}/{name}", qos)
        else:
            end = min(end, began + 0.1)
        undated_at = began + min(DATE_SECONDS, (end - began) / 2)
        while (left := end - time.monotonic()) > 0:
            try:
                name, news = self._news.get(timeout=min(left, 0.1))
            except Empty:
                if is_due and not self._fleet and time.monotonic() > undated_at:
                    undated_at = math.inf
                    if not self._read("", "seen/"):
                        self._publish_with_no_date()
                continue
            if name == "online":
                is_due |= news and not self.is_online
                self.is_online = news
            elif name == "keys/date" and is_due:
                self._see(*news)
                if self.kind == "order" and (withdrawal := self._withdrawal()):
                    return withdrawal
                if self.is_online:
                    self._publish(self._carried(news[1]))
                    is_due = False
            elif name == "fate":
                if self.kind == "order":
                    self._note_order(news)
                elif self._lines and (news.get("fate"), news.get("error")) == (
                    "refused",
                    "shut-out",
                ):
                    with suppress(*_NOTE_ERRORS):
                        self._note(self._fleet).append(None, only_after=self._lines)
                if news.get("final"):
                    if not self._fleet:
                        warnings.warn(
                            f"cannot note keys until it can read {self.to.topic}/keys/date"
                        )
                    return dict(news)
        return None

    def _publish(self, first: Json) -> None:
        self.to.broker.publish(f"{self.to.topic}/{self.kind}", _encode(self.body | first))
        self.is_sent = True

    def _publish_with_no_date(self) -> None:
        if self.body.get("add", 0) < 0 and not self.is_sent and self._waited() > RESEND_SECONDS:
            self._blind_attempts += 1
        if not self._blind_attempts:
            self._publish({})
        elif self._blind_attempts > GRACE_ATTEMPTS:
            # Any number of seasons may have begun while it waited.
            self._publish({"date": "0"})

    def _waited(self) -> float:
        # The first clock stands still while the machine sleeps, and the second can be set back.
        return max(time.monotonic() - self._began[0], time.time() - self._began[1])

    def _see(self, fleet: str, resend: Json, ages: dict[int, float]) -> None:
        if (waited := self._waited()) > RESEND_SECONDS:
            runs = [run for run, age in ages.items() if age >= waited]
            self.wait_from_last_seen({"fleet": fleet, "run": max(runs)} if runs else None)
        self._fleet, seen = fleet, {"fleet": fleet, "run": resend["unanswered"]}
        with suppress(*_NOTE_ERRORS):
            if self._read("", "seen/")[-1:] != [seen]:
                self._note("", "seen/").append(seen)
        if not self.is_online:
            self._wait_from(**seen)

    def wait_from_last_seen(self, proven: Json | None = None) -> None:
        """The gateway may have `proven` that a later date had come before this call began."""
        if not self._fleet:
            noted = [{"fleet": "", "run": 0}, *self._read("", "seen/")][-1]
            seen = self._last_seen or noted
            if proven and (proven["fleet"] != seen["fleet"] or proven["run"] > seen["run"]):
                seen = proven
            self._wait_from(**seen)

    def _wait_from(self, fleet: str, run: int) -> None:
        """A correction that has to wait is of the season that was last seen."""
        if self.body.get("add", 0) < 0 and self._waited_from is None and not self._first:
            self._waited_from = run
            with suppress(*_NOTE_ERRORS):
                self._note(fleet, "wait/").append(run, only_after=0)

    def _note(self, fleet: str, kind: str = "", name: str = "") -> Note:
        """The lines of its key or a `name`, or the dates that were `seen/` at its gateway."""
        to = self.to
        if kind == "seen/":
            name = f"{to.broker.host}:{to.broker.port}/{to.topic}"
        return Note(to.state, fleet, to.station, name or self.body["key"], kind)

    def _read(self, fleet: str, kind: str = "") -> list[Any]:
        with suppress(*_NOTE_ERRORS):
            return self._note(fleet, kind).read()
        return []

    def _carried(self, resend: Json) -> Json:
        """What this sending must say of the first. If it is the first, it is noted with `resend`."""
        fleet = self._fleet
        if fleet in self._first:
            return self._first[fleet]
        if self.kind == "order":
            if line := self._order_line():
                self._first[fleet] = {"given": line["given"]}
            return self._first.get(fleet, {})
        if self.body.get("add", 0) < 0:
            waits = self._read(fleet, "wait/") + self._read("", "wait/")
            self._waited_from = next(iter(waits), self._waited_from)
        if self._waited_from is not None:
            resend = resend | {"date": str(self._waited_from)}
        try:
            first = first_sending(earlier := self._note(fleet).append(resend))
            self._lines = None if first else len(earlier) + 1
        except _NOTE_ERRORS as error:
            warnings.warn(f"cannot note keys, so any may be a repeat: give a `state` ({error})")
            first = first_sending(self._read(fleet)) or {"unanswered": 0, "epoch": 0}
        self._first[fleet] = {it: first[it] for it in resend if it in first} or resend
        return self._first[fleet] if first or self._waited_from is not None else {}

    def _note_order(self, answer: Json) -> None:
        """By its note an order keeps its age, though the log and the gateway are lost."""
        if self._fleet and self._fleet not in self._first and answer.get("given") is not None:
            self._first[self._fleet] = {"given": answer["given"]}
            line = {"id": answer.get("id"), "given": answer["given"], "text": self._text()}
            with suppress(*_NOTE_ERRORS):
                self._note(self._fleet, "order/").append(line)
        if self._fleet and answer.get("fate") == "withdrawn":
            with suppress(*_NOTE_ERRORS):
                self._note(self._fleet, "withdrawn/", str(answer.get("id"))).append(self._text())
                self._note(self._fleet, "ended/").append(self._text())

    def _order_line(self) -> Json:
        lines = self._read(self._fleet, "order/")
        return next((it for it in lines if it["text"] == self._text()), {})

    def _withdrawal(self) -> Json | None:
        """Only a gateway's last word counts, since an order can arrive after it is withdrawn."""
        if (line := self._order_line()) and line["text"] in self._read(self._fleet, "ended/"):
            return {"id": line["id"], "given": line["given"], "fate": "withdrawn"}
        return None

    def _text(self) -> int:
        return zlib.crc32(self.body["text"].encode(errors="replace"))


def _encode(message: Json) -> bytes:
    return json.dumps(message, ensure_ascii=False).encode()
