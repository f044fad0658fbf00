"""What `quiet_mesh.mqtt` notes, for when the rover, its gateway and the broker have all forgotten."""

import json
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
from conftest import DATE, FATE, HOST, OWN, PORT, Camp, Subscriber, until
from quiet_mesh import Json, Refused, Station, Unconfirmed
from quiet_mesh.mqtt import DATE_SECONDS, RESEND_SECONDS, Gateway, _Call

Call = Callable[[Gateway], Json]


def connect(camp: Camp) -> Subscriber:
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    return camp.subscribe()


def attempt(line: Subscriber, call: Call) -> str | None:
    """Makes the call as a new process would, and gives its last word, if it has one yet."""
    try:
        return str(call(Gateway(line.client, station=0, timeout=0.3))["fate"])
    except TimeoutError:
        return None
    except Refused as it:
        return it.error
    except Unconfirmed as it:
        return str(it.answer["fate"])


def last_word(camp: Camp, call: Call) -> str:
    line = camp.subscribe()
    return until(lambda: camp.play() and attempt(line, call))


def send_once(camp: Camp, line: Subscriber, call: Call) -> None:
    """Makes the call until the gateway has answered, and plays no run."""
    witness = camp.subscribe()
    until(lambda: attempt(line, call) or any('"final":false' in it for it in witness.texts(FATE)))


def lose_everything(camp: Camp) -> Subscriber:
    camp.kill("gateway", "broker")
    camp.wipe_rover_0()
    shutil.rmtree("fleet/station-0/gateway")
    camp.stations(0)
    camp.play(3)
    camp.broker()
    return connect(camp)


def stop_gateway(camp: Camp, crew: Subscriber) -> None:
    camp.kill("gateway")
    until(lambda: "false" in crew.texts(f"{OWN}/online"))


@pytest.fixture
def crew(camp: Camp) -> Subscriber:
    camp.broker()
    camp.play()
    return connect(camp)


def test_a_call_reads_its_notes_for_no_date_that_it_has_seen(
    camp: Camp, crew: Subscriber, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every call hears the answers to every other's question."""
    date = json.loads(until(lambda: crew.texts(DATE))[-1])
    call = _Call(Gateway(crew.client, station=0), "input", {"add": 1, "key": "k"}, False)
    reads = Mock(return_value=[])
    monkeypatch.setattr(call, "_read", reads)
    monkeypatch.setattr(crew.client, "is_connected", lambda: False)
    for _ in range(100):
        call.hear("keys/date", date, True)
    while not call._news.empty():
        call.attempt(time.monotonic() + 1)
    assert reads.call_count == 1


def test_notes_that_were_begun_again_vouch_for_no_earlier_key(camp: Camp, crew: Subscriber) -> None:
    assert last_word(camp, lambda it: it.add(5, key="old")) == "counted"
    shutil.rmtree("quiet-mesh")
    assert last_word(camp, lambda it: it.add(1, key="new")) == "counted"
    lose_everything(camp)
    assert last_word(camp, lambda it: it.add(5, key="old")) != "counted"
    assert camp.play(2)["sum"] == 6


@pytest.mark.parametrize("first", ["mqtt", "submit"])
def test_a_key_counts_once_though_only_its_sender_knows_it(
    camp: Camp, crew: Subscriber, first: str
) -> None:
    if first == "submit":
        camp.run("submit fleet/station-0 --add 5 --key old")
        camp.play()
    else:
        assert last_word(camp, lambda it: it.add(5, key="old")) == "counted"
    lose_everything(camp)
    assert last_word(camp, lambda it: it.add(5, key="old")) == "unknown"
    assert last_word(camp, lambda it: it.add(10, key="new")) == "counted"
    assert camp.play()["sum"] == 15


def test_a_key_that_went_by_mqtt_can_be_repeated_at_the_station(
    camp: Camp, crew: Subscriber
) -> None:
    assert last_word(camp, lambda it: it.add(5, key="k")) == "counted"
    assert Station("fleet/station-0", 150).add(5, key="k")["fate"] == "counted"
    assert camp.play()["sum"] == 5


def restart_both(camp: Camp, crew: Subscriber) -> Subscriber:
    """Until the next commit, nothing shows that the rover is no image, and the notes are none either."""
    stop_gateway(camp, crew)
    camp.kill("0")
    camp.stations(0)
    return connect(camp)


def test_a_key_that_first_came_in_a_recovery_counts_once(camp: Camp, crew: Subscriber) -> None:
    assert last_word(camp, lambda it: it.add(1, key="first")) == "counted"
    camp.catch_up(2)
    line = restart_both(camp, crew)
    send_once(camp, line, lambda it: it.add(5, key="k"))
    until(lambda: camp.play()["sum"] == 6)
    lose_everything(camp)
    assert last_word(camp, lambda it: it.add(5, key="k")) != "counted"
    assert camp.play(2)["sum"] == 6


def test_notes_vouch_for_a_key_that_first_comes_after_a_loss_and_a_restart(
    camp: Camp, crew: Subscriber
) -> None:
    assert last_word(camp, lambda it: it.add(100, key="old")) == "counted"
    line = restart_both(camp, lose_everything(camp))
    send_once(camp, line, lambda it: it.add(5, key="new"))
    assert last_word(camp, lambda it: it.add(5, key="new")) == "counted"
    assert camp.play()["sum"] == 105


def test_a_spare_that_waits_for_its_epoch_gives_no_date(camp: Camp, crew: Subscriber) -> None:
    assert last_word(camp, lambda it: it.add(100, key="old")) == "counted"
    stop_gateway(camp, crew)
    camp.kill("0")
    change = json.loads(camp.run("fleet replace fleet id:0 --via fleet/station-1 --json"))
    spare = change["folders"][0]
    camp.start("0", f"station {spare} --channel air")
    until(lambda: '"silent":true' in camp.run(f"status {spare} --json", code=None))
    camp.start("gateway", f"gateway {spare} --listen {HOST}:0 --mqtt {HOST}:{PORT}")
    camp.logged("gateway", "drops no topic")
    with pytest.raises(TimeoutError):
        Gateway(camp.subscribe().client, station=0, timeout=3).add(7, key="new")
    assert last_word(camp, lambda it: it.add(7, key="new")) == "counted"
    assert camp.play()["sum"] == 107


def send_to_an_image(camp: Camp, crew: Subscriber, call: Call) -> str:
    """Makes the `call` before the first commit of a rover and a gateway that are put back."""
    assert last_word(camp, lambda it: it.add(100, key="first")) == "counted"
    stop_gateway(camp, crew)
    camp.kill("0")
    camp.run("-a fleet/station-0 image", "cp")
    camp.stations(0)
    connect(camp)
    camp.catch_up(2)
    assert last_word(camp, lambda it: it.add(100, key="second")) == "counted"
    camp.kill("gateway", "0")
    shutil.rmtree("fleet/station-0")
    Path("image").rename("fleet/station-0")
    camp.stations(0)
    line = connect(camp)
    send_once(camp, line, call)
    return last_word(camp, call)


def test_a_new_correction_counts_at_an_image(camp: Camp, crew: Subscriber) -> None:
    assert send_to_an_image(camp, crew, lambda it: it.add(-3, key="new")) == "counted"
    assert camp.play()["sum"] == 197


def test_a_new_reading_counts_at_an_image(camp: Camp, crew: Subscriber) -> None:
    assert send_to_an_image(camp, crew, lambda it: it.set("priority", 3, key="new")) == "counted"


def test_a_repeated_reading_goes_over_no_later_one(camp: Camp, crew: Subscriber) -> None:
    line = camp.subscribe()
    until(lambda: attempt(line, lambda it: it.set("priority", 1, key="old")) or crew.texts(FATE))
    lose_everything(camp)
    assert last_word(camp, lambda it: it.set("priority", 2, key="new")) == "counted"
    assert last_word(camp, lambda it: it.set("priority", 1, key="old")) == "superseded"


def test_a_repeated_order_keeps_its_age(camp: Camp, crew: Subscriber) -> None:
    def order(gateway: Gateway) -> Json:
        answers.append(gateway.order("North", to=2, key="north"))
        return answers[-1]

    answers = list[Json]()
    assert last_word(camp, order) == "delivered"
    lose_everything(camp)
    assert last_word(camp, order) == "delivered" and answers[0]["given"] == answers[1]["given"]


def test_an_order_that_was_told_withdrawn_is_not_sent_again(camp: Camp, crew: Subscriber) -> None:
    def order(gateway: Gateway) -> Json:
        gateway.state = "base-camp"
        return gateway.order("North", to=2, key="north")

    line = camp.subscribe()
    until(lambda: attempt(line, order) or "waiting" in str(crew.texts(FATE)))
    camp.run("order fleet/station-0 --withdraw --key north")
    assert last_word(camp, order) == "withdrawn"
    shutil.rmtree("quiet-mesh")
    lose_everything(camp)
    assert last_word(camp, order) == "withdrawn"


@pytest.mark.parametrize("away", ["gateway", "broker"])
def test_a_correction_that_waited_stays_in_its_season(
    camp: Camp, crew: Subscriber, away: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # So it does however short the wait is.
    monkeypatch.setattr("quiet_mesh.mqtt.RESEND_SECONDS", 1000)
    assert last_word(camp, lambda it: it.add(40, key="typo")) == "counted"
    camp.new_season(camp.last_run + 3)
    line = camp.subscribe()
    stop_gateway(camp, crew)
    if away == "broker":
        camp.kill("broker")
    assert attempt(line, lambda it: it.add(-36, key="fix")) is None
    camp.play(5)
    camp.run("submit fleet/station-0 --add 100")
    if away == "broker":
        camp.broker()
    connect(camp).wait(f"{OWN}/runs/{camp.last_run}")
    assert last_word(camp, lambda it: it.add(1, key="sample")) == "counted"
    assert last_word(camp, lambda it: it.add(-1, key="new")) == "counted"
    assert last_word(camp, lambda it: it.add(-36, key="fix")) == "superseded"


def begin_season(camp: Camp) -> None:
    camp.new_season(camp.last_run + 3)
    camp.play(5)
    camp.run("submit fleet/station-0 --add 100")
    camp.play(2)


@pytest.mark.parametrize("is_of_this_season", [True, False])
def test_a_new_sender_s_wait_for_the_broker_is_dated(
    camp: Camp, crew: Subscriber, is_of_this_season: bool
) -> None:
    if is_of_this_season:
        begin_season(camp)
    crew.wait(f"{OWN}/runs/{camp.last_run}")
    crew.send("input", '{"add": 1, "key": "sample"}')
    crew.wait(FATE, fate="waiting")
    camp.play()
    line = camp.subscribe().client
    line.disconnect()
    line.loop_stop()
    camp.kill("broker")
    # Ages are rounded down.
    time.sleep(2)
    with ThreadPoolExecutor() as pool:
        call = pool.submit(Gateway(line, station=0, timeout=150).add, -30, key="fix")
        time.sleep(RESEND_SECONDS + 1)
        if not is_of_this_season:
            begin_season(camp)
        # More runs than the gateway keeps the dates of.
        for _ in range(12):
            camp.play()
        # The sender is back before the gateway.
        camp.processes["gateway"].send_signal(signal.SIGSTOP)
        crew = camp.broker().subscribe()
        line.reconnect()
        line.loop_start()
        time.sleep(2 * DATE_SECONDS)
        camp.processes["gateway"].send_signal(signal.SIGCONT)
        crew.wait(FATE, key="fix")
        until(lambda: camp.play() and call.done())
    assert all("date" in it for it in crew.texts(f"{OWN}/input"))
    if is_of_this_season:
        assert call.result()["fate"] == "counted"
    else:
        assert isinstance(error := call.exception(), Refused) and error.error == "superseded"


def test_a_call_while_the_gateway_is_off_is_no_sending(camp: Camp, crew: Subscriber) -> None:
    assert last_word(camp, lambda it: it.add(1, key="first")) == "counted"
    stop_gateway(camp, crew)
    assert attempt(camp.subscribe(), lambda it: it.add(5, key="a")) is None
    camp.play(2)
    camp.wipe_rover_0()
    camp.stations(0)
    connect(camp)
    assert last_word(camp, lambda it: it.add(5, key="a")) == "counted"


def test_a_sender_that_may_read_only_fates_is_served(camp: Camp) -> None:
    own = f"quiet-mesh/{OWN}"
    rights = "".join(f"topic {own}/{it}\n" for it in ("hello", "input", "fate"))
    Path("acl").write_text(f"topic #\nuser crew\n{rights}")
    camp.broker("allow_anonymous true\nacl_file acl")
    connect(camp)
    with pytest.warns(match="keys/date"):
        assert last_word(camp, lambda it: it.add(5, key="a")) == "counted"


def test_a_date_that_is_ahead_holds_nothing_up(camp: Camp, crew: Subscriber) -> None:
    camp.play()
    crew.wait(f"{OWN}/runs/1")
    late = {"unanswered": 0, "epoch": 9, "date": "0.10000000090y", "first_date": True}
    for key, name in enumerate(late):
        body = {"field": "priority", "set": 1, "key": str(key)}
        crew.send("input", json.dumps(body | {name: late[name]}))
        crew.send("input", json.dumps(body | late))
    crew.send("input", '{"add": 5, "key": "a", "unanswered": 99}')
    crew.send("order", '{"text": "North", "to": 2, "key": "b", "given": 99}')
    assert last_word(camp, lambda it: it.add(5, key="a")) == "counted"
    assert last_word(camp, lambda it: it.order("North", to=2, key="b")) == "delivered"
    assert "key-reused" not in str(crew.texts(FATE))


@pytest.mark.parametrize("state", ["mesh/stations.csv", "~nobody-has-this-home"])
def test_with_no_notes_every_key_is_a_repeat(camp: Camp, crew: Subscriber, state: str) -> None:
    def add(gateway: Gateway) -> Json:
        gateway.state = state
        return gateway.add(5, key="a")

    with pytest.warns(match="cannot note"):
        assert last_word(camp, add) == "counted"
    lose_everything(camp)
    with pytest.warns(match="cannot note"):
        assert last_word(camp, add) == "unknown"


def test_a_repeat_hears_that_it_is_malformed(camp: Camp, crew: Subscriber) -> None:
    for _ in range(2):
        assert last_word(camp, lambda it: it.add(2**40, key="a")) == "bad-request"


def test_a_reading_s_date_puts_it_after_one_of_the_same_run(camp: Camp, crew: Subscriber) -> None:
    crew.send("input", '{"field": "priority", "set": 1, "key": "older"}')
    crew.wait(FATE, fate="waiting")
    resend = json.loads(crew.texts(f"{OWN}/keys/date")[-1])["resend"]
    crew.send("input", json.dumps({"field": "priority", "set": 2, "key": "newer"} | resend))
    assert last_word(camp, lambda it: it.set("priority", 2, key="newer")) == "counted"


def test_any_sender_can_date_its_repeat(camp: Camp, crew: Subscriber) -> None:
    body, resend = {"add": 5, "key": "a"}, crew.wait(f"{OWN}/keys/date")["resend"]
    crew.send("input", json.dumps(body))
    crew.wait(FATE, fate="waiting")
    camp.play()
    (crew := lose_everything(camp)).send("input", json.dumps(body | resend))
    assert crew.wait(FATE, request=body | {"field": "tally"}, final=True)["fate"] == "unknown"


@pytest.mark.parametrize("is_of_this_season", [True, False])
def test_a_new_sender_s_correction_that_timed_out_keeps_its_season(
    camp: Camp, crew: Subscriber, is_of_this_season: bool
) -> None:
    """It has never heard a date, as the broker hangs. The gateway then restarts."""

    if is_of_this_season:
        begin_season(camp)
    crew.wait(f"{OWN}/runs/{camp.last_run}")
    # Ages are saved with each run, and the time of the restart is not counted.
    time.sleep(5 * RESEND_SECONDS * is_of_this_season)
    camp.play()
    crew.wait(f"{OWN}/runs/{camp.last_run}")
    line = camp.subscribe()
    camp.processes["broker"].send_signal(signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        Gateway(line.client, station=0, timeout=RESEND_SECONDS + 1).add(-30, key="fix")
    if not is_of_this_season:
        begin_season(camp)
    camp.kill("gateway")
    camp.processes["broker"].send_signal(signal.SIGCONT)
    connect(camp)
    word = last_word(camp, lambda it: it.add(-30, key="fix"))
    assert (word, camp.play()["sum"]) == [("superseded", 100), ("counted", 70)][is_of_this_season]


def test_a_correction_that_stalled_on_the_line_keeps_its_season(
    camp: Camp, crew: Subscriber
) -> None:
    assert last_word(camp, lambda it: it.add(40, key="typo")) == "counted"
    line, stalled = camp.subscribe(), list[bytes]()
    publish = line.client.publish

    def stall(topic: str, payload: bytes) -> None:
        stalled.append(payload) if b"fix" in payload else publish(topic, payload)

    line.client.publish = stall  # type: ignore[method-assign, assignment]
    until(lambda: attempt(line, lambda it: it.add(-30, key="fix")) or stalled)
    camp.new_season(camp.last_run + 3)
    camp.play(5)
    camp.run("submit fleet/station-0 --add 100")
    camp.play(2)
    crew.wait(f"{OWN}/runs/{camp.last_run}")
    crew.send("input", stalled[0].decode())
    assert crew.wait(FATE, key="fix", final=True).get("error") == "superseded"


def test_a_repeated_reading_follows_one_that_was_queued_before_it(
    camp: Camp, crew: Subscriber
) -> None:
    def send(key: str, value: int, resend: Json) -> None:
        crew.send("input", json.dumps({"field": "priority", "set": value, "key": key} | resend))
        crew.wait(FATE, key=key, fate="queued")

    crew.wait(f"{OWN}/runs/0")
    camp.kill("0")
    before = crew.wait(DATE, taken=0, tenure=0)["resend"]
    send("older", 1, {})
    # The first sendings of these two were lost.
    send("newer", 2, crew.wait(DATE, taken=1)["resend"])
    send("oldest", 3, before)
    camp.stations(0)
    assert last_word(camp, lambda it: it.set("priority", 2, key="newer")) == "counted"
    assert last_word(camp, lambda it: it.set("priority", 3, key="oldest")) == "superseded"
    assert json.loads(camp.report(camp.last_run))["counted"]["priority"] == 2


def test_a_sender_with_no_notes_sets_two_readings_before_a_run(
    camp: Camp, crew: Subscriber
) -> None:
    def set_newer(gateway: Gateway) -> Json:
        gateway.state = "mesh/stations.csv"
        return gateway.set("priority", 2, key="newer")

    crew.send("input", '{"field": "priority", "set": 1, "key": "older"}')
    crew.wait(FATE, fate="waiting")
    line = camp.subscribe()
    with pytest.warns(match="cannot note"):
        until(lambda: attempt(line, set_newer) or '"newer"' in str(crew.texts(FATE)))
    with pytest.warns(match="cannot note"):
        assert last_word(camp, set_newer) == "counted"


def replace_rover_0(camp: Camp) -> Json:
    change: Json = json.loads(camp.run("fleet replace fleet id:0 --via fleet/station-1 --json"))
    return change


def start_the_spare(camp: Camp, change: Json) -> None:
    camp.kill("gateway", "0")
    camp.play(max(0, change["first_run"] - 1 - camp.last_run))
    Path("fleet/station-0").rename("replaced")
    Path("fleet/station-0").symlink_to(Path(change["folders"][0]).resolve())
    camp.stations(0)
    connect(camp)


def test_a_total_can_be_corrected_before_a_run_has_counted_it(camp: Camp, crew: Subscriber) -> None:
    # The run's first date is then older than the call.
    def has_aged() -> bool:
        crew.send("input", '{"ask": "date"}')
        return any(json.loads(it)["dates"][-1][1] > 0 for it in crew.texts(DATE)[-1:])

    until(has_aged)
    crew.send("input", '{"total": 1000}')
    crew.wait(FATE, kind="total", fate="waiting")
    line = camp.subscribe()
    until(
        lambda: (
            attempt(line, lambda it: it.add(-900, key="fix")) or '"fix"' in str(crew.texts(FATE))
        )
    )
    assert last_word(camp, lambda it: it.add(-900, key="fix")) == "counted"
    assert camp.play()["sum"] == 100


def test_an_input_that_was_told_shut_out_counts_at_the_spare(camp: Camp, crew: Subscriber) -> None:
    assert last_word(camp, lambda it: it.add(100, key="earlier")) == "counted"
    change, line = replace_rover_0(camp), camp.subscribe()
    camp.play(change["first_run"] - 1 - camp.last_run)
    assert until(lambda: attempt(line, lambda it: it.add(5, key="k"))) == "shut-out"
    start_the_spare(camp, change)
    assert last_word(camp, lambda it: it.add(5, key="k")) == "counted"
    assert camp.play()["sum"] == 105


def test_a_stray_s_correction_takes_nothing_from_the_spare_s_season(
    camp: Camp, crew: Subscriber
) -> None:
    assert last_word(camp, lambda it: it.add(100, key="typo")) == "counted"
    camp.run("steer air cut 0")
    camp.run("fleet season fleet --via fleet/station-1")
    camp.play(8)
    crew.wait(f"{OWN}/runs/{camp.last_run}")
    line = camp.subscribe()
    until(
        lambda: attempt(line, lambda it: it.add(-30, key="fix")) or '"fix"' in str(crew.texts(FATE))
    )
    start_the_spare(camp, replace_rover_0(camp))
    camp.run("steer air heal")
    assert last_word(camp, lambda it: it.add(40, key="new")) == "counted"
    assert last_word(camp, lambda it: it.add(-30, key="fix")) == "superseded"


def test_an_order_that_was_withdrawn_too_late_is_delivered(camp: Camp, crew: Subscriber) -> None:
    def order(gateway: Gateway) -> Json:
        return gateway.order("North", to=2, key="north")

    line = camp.subscribe()
    until(lambda: attempt(line, order) or "waiting" in str(crew.texts(FATE)))
    stop_gateway(camp, crew)
    camp.play()
    camp.run("order fleet/station-0 --withdraw --key north")
    connect(camp)
    assert last_word(camp, order) == "delivered"
