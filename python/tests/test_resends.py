"""Every sending after the first carries what the first one knew, whoever sends it.

Each call is a new process, or as good as one. `submit` stands for the Rust client too.
"""

import json
import signal
import sqlite3
import subprocess
from collections.abc import Callable
from contextlib import closing

import pytest
from conftest import PROGRAM, Camp, until
from quiet_mesh import Json, Refused, Sender, Station, Unconfirmed
from quiet_mesh.mqtt import Gateway

ROVER = "fleet/station-0"
Attempt = Callable[[], str | None]


class Submit(Sender):
    def _deliver(self, kind: str, body: Json, is_new: bool) -> Json:
        options = [f"--{name}={value}" for name, value in body.items()]
        command = [PROGRAM, "submit", ROVER, "--json", "--timeout=0", "--wait", *options]
        done = subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)
        if "error: refused" in done.stderr:
            return {"fate": "refused", "error": "", "message": done.stderr}
        answer: Json = json.loads(done.stdout or "{}")
        if answer.get("fate") not in ("counted", "unknown"):
            raise TimeoutError
        return answer


class Senders:
    def __init__(self, camp: Camp, new: Callable[[], Sender]) -> None:
        self.camp, self.new = camp, new

    def attempt(self, call: Callable[[Sender], Json]) -> Attempt:
        """Each use makes the call afresh, and gives its last word, if it has one yet."""

        def once() -> str | None:
            try:
                return str(call(self.new())["fate"])
            except TimeoutError:
                return None
            except Refused:
                return "refused"
            except Unconfirmed as it:
                return str(it.answer["fate"])

        return once

    def last_word(self, attempt: Attempt) -> str:
        return until(lambda: self.camp.play() and attempt())


@pytest.fixture(params=["submit", "python", "gateway"])
def senders(request: pytest.FixtureRequest, camp: Camp) -> Senders:
    camp.run(f"submit {ROVER} --add 100")
    camp.play()
    camp.report(0)
    if request.param == "gateway":
        camp.broker()
        camp.gateway()
        camp.logged("gateway", "broker is connected")
        gateway = Gateway(camp.subscribe().client, station=0, timeout=0.3)
        return Senders(camp, lambda: gateway)
    return Senders(camp, Submit if request.param == "submit" else lambda: Station(ROVER, 0.3))


def value(field: str) -> int:
    fields = Station(ROVER).call("/v1/status")["input"]
    return int(next(it["value"] for it in fields if it["field"] == field))


def restart(camp: Camp, loses_log: bool) -> None:
    if loses_log:
        camp.wipe_rover_0()
    else:
        camp.kill("0")
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))


def test_a_repeated_key_counts_once_after_a_lost_log(camp: Camp, senders: Senders) -> None:
    sample = senders.attempt(lambda it: it.add(500, key="sample"))
    assert senders.last_word(sample) == "counted"
    restart(camp, loses_log=True)
    assert senders.last_word(sample) in ("counted", "unknown")
    assert camp.play(2)["sum"] == 600


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_lost_reading_goes_over_no_later_one(
    camp: Camp, senders: Senders, is_overtaken: bool
) -> None:
    older = senders.attempt(lambda it: it.set("priority", 10, key="older"))
    until(lambda: older() or value("priority") == 10)
    restart(camp, loses_log=True)
    if is_overtaken:
        camp.run(f"submit {ROVER} --field priority --set 20")
    expected = ("refused", 20) if is_overtaken else ("counted", 10)
    assert (senders.last_word(older), value("priority")) == expected


def test_a_correction_that_got_busy_is_counted_later(camp: Camp, senders: Senders) -> None:
    restart(camp, loses_log=True)
    camp.catch_up(2)
    restart(camp, loses_log=False)
    correction = senders.attempt(lambda it: it.add(-36, key="fix"))
    assert correction() is None
    assert (senders.last_word(correction), value("tally")) == ("counted", 64)


def test_a_correction_that_got_busy_stays_in_its_season(camp: Camp, senders: Senders) -> None:
    restart(camp, loses_log=False)
    correction = senders.attempt(lambda it: it.add(-36, key="fix"))
    none_refused = 'quiet_mesh_inputs_refused_total{station="0"} 0\n'
    assert none_refused in camp.run(f"status {ROVER} --metrics")
    until(lambda: correction() or none_refused not in camp.run(f"status {ROVER} --metrics"))
    camp.kill("0")
    camp.new_season(3)
    camp.play(4)
    camp.stations(0)
    camp.run(f"submit {ROVER} --add 50")
    assert (senders.last_word(correction), camp.play(2)["sum"]) == ("refused", 50)


def test_one_submit_keeps_its_date_while_it_tries_again(camp: Camp) -> None:
    camp.run(f"submit {ROVER} --add 100")
    camp.play()
    camp.report(0)
    restart(camp, loses_log=False)
    camp.start("submit", f"submit {ROVER} --add=-36 --key fix --timeout 600")
    none_refused = 'quiet_mesh_inputs_refused_total{station="0"} 0\n'
    until(lambda: none_refused not in camp.run(f"status {ROVER} --metrics"))
    camp.processes["submit"].send_signal(signal.SIGSTOP)
    camp.kill("0")
    camp.new_season(3)
    camp.play(4)
    camp.stations(0)
    camp.run(f"submit {ROVER} --add 50")
    camp.catch_up(2)
    camp.processes["submit"].send_signal(signal.SIGCONT)
    assert camp.processes["submit"].wait(150) > 0 and camp.play()["sum"] == 50


def recover_from_a_lost_log(camp: Camp) -> None:
    camp.play()
    restart(camp, loses_log=True)
    camp.catch_up(2)


def test_the_clients_share_their_notes_of_what_was_taken_and_refused(camp: Camp) -> None:
    clients = [Senders(camp, Submit), Senders(camp, lambda: Station(ROVER, 0.3))]

    def add(client: int, amount: int, key: str, field: str = "tally") -> str:
        senders = clients[client]
        return senders.last_word(senders.attempt(lambda it: it.add(amount, key=key, field=field)))

    drawn = json.loads(camp.run(f"submit {ROVER} --add 100 --json"))["key"]
    for it in range(2):
        assert add(it, 10, f"é {it}") == "counted"
        assert add(it, 1, f"typo {it}", "taly") == "refused"
    recover_from_a_lost_log(camp)
    for it in range(2):
        assert add(1 - it, 10, f"é {it}") == "unknown"
        assert add(1 - it, 1, f"typo {it}") == "counted"
    # The notes can be read, and not added to.
    line = f'trap "" XFSZ; ulimit -f 0; "$0" submit {ROVER} --add 100 --key {drawn}'
    subprocess.run(["sh", "-c", line, PROGRAM], capture_output=True, timeout=150, check=False)
    assert camp.play()["sum"] == 122


def test_a_refused_correction_is_not_counted_after_a_lost_log(camp: Camp, senders: Senders) -> None:
    correction = senders.attempt(lambda it: it.add(-150, key="fix"))
    assert senders.last_word(correction) == "refused"
    camp.run(f"submit {ROVER} --add 100")
    camp.catch_up(2)
    recover_from_a_lost_log(camp)
    assert senders.last_word(correction) in ("refused", "unknown") and camp.play()["sum"] == 200


def test_a_note_of_0_10_0_dates_its_reading(camp: Camp) -> None:
    camp.play()
    name = json.dumps([Station(ROVER).call("/v1/status")["fleet"], 0, "older"])
    with closing(sqlite3.connect("keys.sqlite")) as keys, keys:
        keys.execute("CREATE TABLE sent (key TEXT PRIMARY KEY, run INTEGER)")
        keys.execute("INSERT INTO sent VALUES (?, 1)", (name,))
    camp.run(f"submit {ROVER} --field priority --set 20")
    senders = Senders(camp, lambda: Station(ROVER, 0.3, state="."))
    older = senders.attempt(lambda it: it.set("priority", 10, key="older"))
    assert (senders.last_word(older), value("priority")) == ("refused", 20)
