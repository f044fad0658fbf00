"""A client of a gateway, through its broker. It needs paho-mqtt.

broker = paho.mqtt.client.Client(CallbackAPIVersion.VERSION2)
broker.connect_async("localhost")
broker.loop_start()
fate = Gateway(broker, station=3).total(125)
"""

import json
import math
import os
import time
import warnings
import zlib
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, ClassVar, NamedTuple
from weakref import WeakKeyDictionary

from paho.mqtt.client import Client, MQTTMessage

from . import _NOTE_ERRORS, Json, Refused, Sender
from .notes import Doubt, Note, Sight, find_doubt, first_sending, note_lack

MAX_MESSAGE_BYTES = 8192
RESEND_SECONDS = 5.0
# How long it waits for a date where it has never heard one, as under a strict access list.
DATE_SECONDS = 1.0
# What a sending that follows one with no date must say.
_AT_ANY_TIME: Json = {"unanswered": 0, "epoch": 0, "gateway": None}
_RESEND = ("unanswered", "epoch", "date", "after", "gateway")
_CARRIED = (*_RESEND, "fleet", "given", "place", "withdrawn")


class Gateway(Sender):
    """The gateway beside `station`. Threads may share it.

    It notes each key in the folder `state`, as `Station` does. It takes the station's `fate`
    and `keys/date`, which then reach the broker's other callbacks but not `on_message`.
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
        for name in ("fate", "keys/date"):
            # With the wildcard, it replaces no callback of the program's own.
            broker.message_callback_add(f"{prefix}/+/{station}/{name}", self._hear)

    def _hear(self, _client: Client, _data: object, message: MQTTMessage) -> None:
        # Anyone may publish here, and an exception would end paho's thread.
        with suppress(ValueError, LookupError, TypeError):
            news = json.loads(message.payload)
            if message.topic.endswith("/keys/date"):
                self._dates.setdefault(self.broker, {})[message.topic] = _seen(news)
            for call in list(self._calls):
                if call.to.broker is self.broker:
                    call.hear(message.topic.removeprefix(f"{call.to.topic}/"), news, message.retain)

    def _deliver(self, kind: str, body: Json, is_new: bool) -> Json:
        # The gateway could not read such a message's key, so no answer would name it.
        if any(isinstance(it, (int, float)) and not abs(it) < 2**64 for it in body.values()):
            raise Refused({"error": "bad-request", "message": "a number is out of range"})
        if len(_encode(body)) > MAX_MESSAGE_BYTES:
            raise Refused({"error": "too-large", "message": f"over {MAX_MESSAGE_BYTES} bytes"})
        call, end = _Call(self, kind, body, is_new), time.monotonic() + self.timeout
        self._calls.add(call)
        try:
            while time.monotonic() < end:
                if answer := call.attempt(min(end, time.monotonic() + RESEND_SECONDS)):
                    return answer
        finally:
            self._calls.remove(call)
        why = (
            "there is no last word yet"
            if call.is_sent
            else f"no date has come at {self.topic}/keys/date"
        )
        raise TimeoutError(f"{why}: call again as before")


class _Call:
    """One input or order on its way. Every sending after the first carries what that one knew.

    It is sent only to a gateway that has just published a date, since a retained one can be old.
    """

    def __init__(self, to: Gateway, kind: str, body: Json, is_new: bool) -> None:
        self.to, self.kind, self.body, self._is_new = to, kind, body, is_new
        self.is_sent = False
        self._topic = f"{to.topic}/{'order' if kind == 'order' else 'input'}"
        self._news: SimpleQueue[tuple[str, Any]] = SimpleQueue()
        # By fleet, what a repeat carries.
        self._first: dict[str, Json] = {}
        self._fleet = ""
        # By fleet, why its key may have a sending that the notes lack.
        self._doubts: dict[str, Doubt | None] = {}
        # How many lines its key had with its own, if no earlier one stood.
        self._lines: int | None = None
        self._has_heard_a_date = bool(self._read("", "seen/"))
        self._last_seen: Json = {}
        self._wait = _Wait(self) if body.get("add", 0) < 0 else None

    def hear(self, name: str, news: Any, is_retained: bool) -> None:
        """Runs on paho's thread."""
        if name == "keys/date":
            resend = _of_a_gateway(news["resend"])
            ages = [(str(date), float(age)) for date, age in news.get("dates", [])]
            date = _Date(
                _seen(news),
                resend,
                ages,
                news.get("needs_dates") is True,
                news.get("lapse"),
                news.get("forgot_keys", True) is True,
                int(news.get("taken", 0)),
            )
            self._news.put(("old date" if is_retained or news.get("stale") else "date", date))
        elif name == "fate":
            # The answer to another request with this key says nothing of this one.
            # One that was too long for the broker has only the key.
            quoted = news["request"] or self.body | {"key": news["key"]}
            quoted = {name: quoted[name] for name in quoted if name not in _CARRIED}
            if (self.kind, self.body) == (news["kind"], dict.fromkeys(self.body) | quoted):
                self._news.put((name, news))

    def attempt(self, end: float) -> Json | None:
        """Sends it once, unless the gateway asks for more, and listens until `end` for its last word."""
        broker, began = self.to.broker, time.monotonic()
        # A broker that restarts can forget the subscription, the message or its answer.
        if is_due := broker.is_connected():
            for name, qos in ("fate", 1), ("keys/date", 0):
                broker.subscribe(f"{self.to.topic}/{name}", qos)
            broker.publish(self._topic, _encode({"ask": "date"}))
        else:
            end = min(end, began + 0.1)
        undated_at, was_asked = began + min(DATE_SECONDS, (end - began) / 2), False
        while (left := end - time.monotonic()) > 0:
            try:
                name, news = self._news.get(timeout=min(left, 0.1))
            except Empty:
                if is_due and not self._has_heard_a_date and time.monotonic() > undated_at:
                    undated_at = math.inf
                    self._publish_with_no_date()
                continue
            if name != "fate":
                self._see(news)
                if name == "date" and (is_due or self._fleet != news.seen["fleet"]):
                    self._fleet, is_due = news.seen["fleet"], False
                    self._publish(self._carried(news))
            elif news.get("error") == "other-fleet":
                pass
            elif news.get("error") == "undated" and self._fleet and not was_asked:
                was_asked = True
                self._publish(self._first.get(self._fleet, {}))
            else:
                self._note_answer(news)
                if news.get("final"):
                    return dict(news)
        return None

    def _publish(self, first: Json) -> None:
        fleet = {"fleet": self._fleet} if self._fleet else {}
        unsure = {"unsure": True} if "unanswered" in first and self._doubts.get(self._fleet) else {}
        self.to.broker.publish(self._topic, _encode(self.body | first | fleet | unsure))
        self.is_sent = True

    def _publish_with_no_date(self) -> None:
        """A correction is never sent so, since nothing would keep it in its season."""
        if self._wait:
            return
        if not self.is_sent and self.kind == "input":
            with suppress(*_NOTE_ERRORS):
                self._note("").append(_AT_ANY_TIME, only_after=0)
        self._publish({})

    def _see(self, date: "_Date") -> None:
        self._has_heard_a_date = True
        if self._wait:
            self._wait.see(date)
        # Each date goes to every call, and most answer another's question.
        if date.seen == self._last_seen:
            return
        self._last_seen = date.seen
        with suppress(*_NOTE_ERRORS):
            if self._read("", "seen/")[-1:] != [date.seen]:
                self._note("", "seen/").append(date.seen)

    def _note(self, fleet: str, kind: str = "", name: str = "") -> Note:
        """The lines of its key or a `name`, or the dates that were `seen/` at its gateway."""
        to = self.to
        if kind == "seen/":
            name = f"{to.broker.host}:{to.broker.port}/{to.topic}"
        return Note(to.state, fleet, to.station, name or self.body["key"], kind)

    def _read(self, fleet: str, kind: str = "", name: str = "") -> list[Any]:
        with suppress(*_NOTE_ERRORS):
            return self._note(fleet, kind, name).read()
        return []

    def _carried(self, date: "_Date") -> Json:
        """What this sending must say of the first. If it is the first, it is noted with `date`."""
        fleet = self._fleet
        if self.kind == "total":
            return {}
        if self.kind == "order":
            return self._first.get(fleet, {}) | self._noted_order()
        doubt = self._doubts[fleet] = self._doubt(date)
        if fleet in self._first:
            return self._first[fleet]
        dated = {"date": self._wait.date(fleet)} if self._wait else {}
        undated = _AT_ANY_TIME if self.is_sent or self._read("") else {}
        resend = date.resend | dated | undated
        try:
            earlier = self._note(fleet).append(resend | ({"doubt": doubt} if doubt else {}))
            first = first_sending(earlier)
            self._lines = None if first else len(earlier) + 1
        except _NOTE_ERRORS as error:
            with suppress(*_NOTE_ERRORS):
                self._note(fleet).note_miss()
            warnings.warn(f"cannot note keys, so any may be a repeat: give a `state` ({error})")
            # A gateway that has every key knows a repeat. Any other doubts one that is `unsure`.
            first = first_sending(self._read(fleet))
            if not first and "set" in self.body and date.is_needed:
                first = resend | _AT_ANY_TIME
        self._first[fleet] = dated | _of_a_gateway(first) if first else resend
        if first or undated or date.is_needed and "add" in self.body:
            return self._first[fleet]
        # A date would have a reading lose to one that another thread sends meanwhile.
        return {"gateway": resend["gateway"]} if date.is_needed else dated

    def _doubt(self, date: "_Date") -> Doubt | None:
        """Why its key may have a sending that neither the call nor the notes know of."""
        doubt = self._doubts.get(self._fleet, Doubt.LASTING)
        # The visit counts even if the key is not in doubt.
        if doubt:
            now = {"epoch": date.resend["epoch"], "run": date.resend["unanswered"]}
            sight = Sight(now, date.lapse, date.forgot_keys, taken=date.taken)
            with suppress(*_NOTE_ERRORS):
                doubt = find_doubt(self._notes(), self.body["key"], sight)
        return doubt if "add" in self.body and not self._is_new else None

    def _notes(self) -> "partial[Note]":
        return partial(Note, self.to.state, self._fleet, self.to.station)

    def _note_answer(self, answer: Json) -> None:
        is_undated = answer.get("error") == "undated" and answer.get("final")
        if self.kind == "order":
            self._note_order(answer)
        elif self._lines and (answer.get("fate"), answer.get("error")) == ("refused", "shut-out"):
            with suppress(*_NOTE_ERRORS):
                self._note(self._fleet).append(None, only_after=self._lines)
        elif is_undated and self._doubts.get(self._fleet) == Doubt.LAPSE:
            with suppress(*_NOTE_ERRORS):
                note_lack(self._notes())
        if answer.get("final") and not self._has_heard_a_date and self.kind != "total":
            warnings.warn(f"cannot note keys until it can read {self.to.topic}/keys/date")

    def _note_order(self, answer: Json) -> None:
        """By its notes an order keeps its age, or stays withdrawn, though the log and the gateway are lost."""
        if not self._fleet or answer.get("given") is None:
            return
        noted = self._noted_order()
        first = {it: answer.get(it) for it in ("given", "place")}
        first = self._first.setdefault(self._fleet, first)
        if answer.get("fate") in ("withdrawing", "withdrawn"):
            first["withdrawn"] = True
        with suppress(*_NOTE_ERRORS):
            if not noted:
                line = {"id": answer.get("id"), "given": first["given"], "place": first["place"]}
                self._note(self._fleet, "order/").append(line | {"text": self._text()})
            if "withdrawn" in first and "withdrawn" not in noted:
                self._note(self._fleet, "withdrawn/", str(answer.get("id"))).append(self._text())

    def _noted_order(self) -> Json:
        for line in self._read(self._fleet, "order/"):
            if line["text"] == self._text():
                withdrawals = self._read(self._fleet, "withdrawn/", str(line["id"]))
                withdrawn = {"withdrawn": True} if self._text() in withdrawals else {}
                # A new call for help may have an old key.
                if self.body.get("urgent") and not withdrawn:
                    break
                return {"given": line["given"], "place": line.get("place")} | withdrawn
        return {}

    def _text(self) -> int:
        return zlib.crc32(self.body["text"].encode(errors="replace"))


class _Date(NamedTuple):
    """What came at `keys/date`."""

    seen: Json
    resend: Json
    ages: list[tuple[str, float]]
    is_needed: bool
    lapse: Json | None
    forgot_keys: bool
    taken: int


def _of_a_gateway(line: Json) -> Json:
    return {it: line[it] for it in _RESEND if it in line}


def _seen(news: Json) -> Json:
    resend = news["resend"]
    return {"fleet": str(news["fleet"]), "run": int(resend["unanswered"]), "date": resend["date"]}


class _Wait:
    """Dates a correction to no later than its first call, so that it stays in the season of that.

    However long the broker, the gateway or the line then took, it goes by dates from before the call.
    """

    def __init__(self, call: _Call) -> None:
        to, self._call = call.to, call
        last = to._dates.get(to.broker, {}).get(f"{to.topic}/keys/date")
        began: Json = {
            "at": time.time(),
            "seen": last or next(reversed(call._read("", "seen/")), None),
        }
        noted: list[Json] = []
        with suppress(*_NOTE_ERRORS):
            noted = call._note("", "began/").append(began, only_after=0)
        began, self._is_first_call = next(iter(noted), began), not noted
        self._began_at: float = began["at"]
        self._called_at = time.monotonic(), time.time()
        self._earlier: list[Json] = [began["seen"]] if began["seen"] else []

    def see(self, date: _Date) -> None:
        # The first clock stands still while the machine sleeps, and the second can be set back.
        before_call = self._called_at[1] - self._began_at
        waited = max(time.monotonic() - self._called_at[0], time.time() - self._called_at[1])
        waited += before_call if before_call >= 0 else math.inf
        for text, age in date.ages:
            if age >= waited:
                run = int(text.partition(".")[0])
                self._earlier.append({"fleet": date.seen["fleet"], "run": run, "date": text})
        # Of one run's dates, only the last has seen every total before the call.
        # An earlier call got no answer, so nothing says that this date's run had come by then.
        runs = {(it["fleet"], it["run"]) for it in self._earlier}
        has_come = self._is_first_call or (date.seen["fleet"], date.seen["run"]) in runs
        if has_come and waited <= RESEND_SECONDS:
            self._earlier.append(date.seen)

    def date(self, fleet: str) -> str:
        """The latest that is known to have come before the call."""
        # A client at the station notes a wait by its run alone, as this one did up to 0.14.0.
        for run in self._call._read(fleet, "wait/") + self._call._read("", "wait/"):
            return str(run)
        known = [it for it in reversed(self._earlier) if it["fleet"] == fleet]
        latest = max(known, key=lambda it: it["run"], default={"run": 0})
        return str(latest.get("date", latest["run"]))


def _encode(message: Json) -> bytes:
    return json.dumps(message, ensure_ascii=False).encode()
