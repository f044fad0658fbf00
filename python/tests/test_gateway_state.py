"""A gateway whose state, or whose rover's log, is old, damaged or gone."""

import json
import shutil
import signal
import time
from pathlib import Path

import pytest
from conftest import DATE, FATE, HOST, OWN, PORT, Camp, Subscriber, known_issue, until
from quiet_mesh import Unconfirmed
from quiet_mesh.mqtt import Gateway

ROVER = Path("fleet/station-0")


@pytest.fixture
def crew(camp: Camp) -> Subscriber:
    """Hears a gateway that is connected, after two runs."""
    crew = camp.broker().subscribe()
    camp.gateway()
    camp.play(2)
    crew.wait("rows", run=1)
    return crew


def send(crew: Subscriber, key: str, fate: str, kind: str = "input", **body: object) -> None:
    crew.send(kind, json.dumps(body | {"key": key}))
    crew.wait(FATE, key=key, fate=fate)


def last_date(crew: Subscriber) -> str:
    return str(json.loads(until(lambda: crew.texts(DATE))[-1])["resend"]["date"])


def last_word(camp: Camp, crew: Subscriber, key: str) -> str:
    """Plays until there is one."""

    def find() -> str | None:
        camp.play()
        finals = (it for it in map(json.loads, crew.texts(FATE)) if it["final"])
        return next((it.get("error", it["fate"]) for it in finals if it["key"] == key), None)

    return until(find)


def back_up(camp: Camp) -> None:
    camp.run(f"-a {ROVER} backup", "cp")


def put_back() -> None:
    shutil.rmtree(ROVER)
    Path("backup").rename(ROVER)


def test_a_backup_repeats_no_input_and_retains_no_old_run(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    send(crew, "a", "queued", add=5)
    camp.kill("gateway")
    back_up(camp)
    camp.stations(0)
    camp.gateway()
    send(crew, "later", "waiting", add=10)
    assert last_word(camp, crew, "later") == "counted"
    camp.play(2)
    newest = crew.wait("rows", run=camp.last_run)["run"]
    crew.wait("result", run=newest)
    camp.kill("gateway", "0")
    put_back()
    camp.stations(0)
    crew, url = camp.subscribe(), camp.gateway()
    camp.logged("gateway", "drops no topic")
    late = camp.subscribe()
    assert [late.wait(topic)["run"] for topic in ["result", "rows"]] == [newest] * 2
    assert last_word(camp, crew, "a") == "unknown" and camp.play(2)["sum"] == 15
    camp.await_page(url, "state was lost or put back")


def queue_and_lose_log(
    camp: Camp, crew: Subscriber, sender: str | None, kept: tuple[str, ...] = ()
) -> tuple[object, int]:
    """The last word of a stopped gateway's input, which another `sender` may send, and the sum."""
    camp.kill("0")
    send(crew, "a", "queued", add=5)
    camp.kill("gateway")
    camp.stations(0)
    if sender == "a copy":
        camp.run(f"-a {ROVER}/gateway copy", "cp")
        camp.gateway(f"--state copy --mqtt {HOST}:{PORT}")
        assert last_word(camp, crew, "a") == "counted"
        camp.kill("gateway")
    elif sender == "submit":
        camp.run(f"submit {ROVER} --add 5 --key a")
    camp.play(3)
    camp.wipe_rover_0(kept)
    camp.stations(0)
    crew = camp.subscribe()
    camp.gateway()
    return last_word(camp, crew, "a"), camp.play()["sum"]


@pytest.mark.parametrize("sender", ["a copy", "submit"])
def test_a_queued_input_that_another_has_sent_counts_once_after_a_lost_log(
    camp: Camp, crew: Subscriber, sender: str
) -> None:
    assert queue_and_lose_log(camp, crew, sender) == ("unknown", 5)


@pytest.mark.parametrize("sender", [None, "a copy", "submit"])
def test_the_list_of_keys_tells_whether_a_queue_was_sent(
    camp: Camp, crew: Subscriber, sender: str | None
) -> None:
    fate = "unknown" if sender else "counted"
    assert queue_and_lose_log(camp, crew, sender, ("key-list", "log-trace")) == (fate, 5)


def test_an_unsent_queue_counts_after_a_lost_disk_that_had_added_nothing(
    camp: Camp, crew: Subscriber
) -> None:
    assert queue_and_lose_log(camp, crew, None) == ("counted", 5)


@known_issue
def test_known_issue_an_unsent_queue_counts_after_a_lost_disk(camp: Camp, crew: Subscriber) -> None:
    camp.run(f"submit {ROVER} --add 100")
    assert queue_and_lose_log(camp, crew, None) == ("counted", 105)


@pytest.mark.parametrize("is_bare", [False, True])
def test_a_queue_that_an_old_image_took_outlasts_a_restart(
    camp: Camp, crew: Subscriber, is_bare: bool
) -> None:
    camp.kill("gateway", "0")
    back_up(camp)
    camp.stations(0)
    camp.play(4)
    camp.kill("0")
    put_back()
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    resend = until(lambda: [it for it in crew.messages if DATE in it.topic and not it.retain])[-1]
    send(crew, "r", "waiting", field="priority", set=9, **json.loads(resend.payload)["resend"])
    # A station that recovers takes no correction, which holds up the rest.
    send(crew, "fix", "queued", add=-1)
    send(crew, "a", "queued", add=5, **{} if is_bare else json.loads(resend.payload)["resend"])
    camp.kill("gateway")
    camp.gateway()
    assert last_word(camp, crew, "a") == "counted" and camp.play()["sum"] == 5
    assert last_word(camp, crew, "r") == "counted"


def refuse_after_a_backup(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    send(crew, "typo", "queued", add=-400)
    camp.kill("gateway")
    shutil.copytree(ROVER / "gateway", "backup")
    camp.stations(0)
    camp.gateway()
    assert last_word(camp, crew, "typo") == "underflow"
    send(crew, "more", "waiting", add=1000)
    camp.kill("gateway")


@pytest.mark.parametrize("has_broker", [False, True])
def test_a_backup_does_not_count_what_a_later_state_had_refused(
    camp: Camp, crew: Subscriber, has_broker: bool
) -> None:
    refuse_after_a_backup(camp, crew)
    if not has_broker:
        camp.gateway("--state backup")
        for _ in range(4):
            time.sleep(0.5)
            assert camp.play()["sum"] == 1000
        camp.kill("gateway")
    crew = camp.subscribe()
    camp.gateway(f"--state backup --mqtt {HOST}:{PORT}")
    assert last_word(camp, crew, "typo") == "underflow" and camp.play()["sum"] == 1000


@pytest.mark.parametrize("state", ["backup", "empty"])
def test_a_refusal_outlasts_the_state(camp: Camp, crew: Subscriber, state: str) -> None:
    refuse_after_a_backup(camp, crew)
    crew = camp.subscribe()
    camp.gateway(f"--state {state} --mqtt {HOST}:{PORT}")
    crew.send("input", '{"add": -400, "key": "typo"}')
    assert last_word(camp, crew, "typo") == "underflow" and camp.play()["sum"] == 1000


def test_a_correction_that_a_local_input_overtook_counts(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    send(crew, "fix", "queued", add=-400)
    camp.kill("gateway")
    camp.stations(0)
    camp.run(f"submit {ROVER} --add 1000 --key local")
    camp.play(2)
    camp.gateway()
    crew.wait(FATE, key="fix", fate="waiting")
    assert camp.play()["sum"] == 600


@pytest.mark.parametrize("state", ["backup", "empty"])
@pytest.mark.parametrize("log_goes", ["with the state", "later"])
def test_a_bare_key_counts_once_whenever_the_state_and_the_log_go(
    camp: Camp, crew: Subscriber, state: str, log_goes: str
) -> None:
    camp.kill("gateway")
    shutil.copytree(ROVER / "gateway", "backup")
    camp.gateway()
    send(crew, "a", "waiting", add=5)
    assert last_word(camp, crew, "a") == "counted"
    camp.kill("gateway")
    options = f"--state {state} --mqtt {HOST}:{PORT}"
    if log_goes == "later":
        camp.gateway(options)
        send(crew, "tick", "waiting", add=0)
        assert last_word(camp, crew, "tick") == "counted"
    camp.wipe_rover_0()
    camp.stations(0)
    camp.play(3)
    if log_goes != "later":
        camp.gateway(options)
    crew = camp.subscribe()
    send(crew, "a", "unknown", add=5)
    # A state that has been compared with the log can still vouch for a new key.
    send(crew, "b", "waiting" if log_goes == "later" else "unknown", add=10)
    assert camp.play(2)["sum"] == (15 if log_goes == "later" else 5)


def test_a_bare_key_counts_again_in_the_next_season(camp: Camp, crew: Subscriber) -> None:
    send(crew, "a", "waiting", add=5)
    assert last_word(camp, crew, "a") == "counted"
    camp.kill("gateway")
    shutil.rmtree(ROVER / "gateway")
    camp.recover_from_a_lost_log()
    camp.gateway()
    send(crew, "b", "queued", add=3)
    assert last_word(camp, crew, "b") == "undated"
    camp.new_season(camp.last_run + 3)
    camp.catch_up(4)
    send(crew, "c", "waiting", add=7)
    assert camp.play()["sum"] == 7


def test_a_silent_station_gives_no_date(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    crew.wait(f"{OWN}/runs/1")
    until(lambda: "false" in crew.texts(f"{OWN}/online")[-1:])
    client = Gateway(camp.subscribe().client, station=0, timeout=2)
    send(crew, "other", "queued", add=1)
    crew.wait(DATE, taken=1, stale=True)
    with pytest.raises(TimeoutError, match="no date has come"):
        client.add(5, key="k")


def test_a_repeat_with_this_gateway_s_date_mends_a_bare_input_at_an_old_image(
    camp: Camp, crew: Subscriber
) -> None:
    camp.kill("gateway", "0")
    back_up(camp)
    camp.stations(0)
    camp.run(f"submit {ROVER} --add 100")
    camp.catch_up(4)
    camp.kill("0")
    put_back()
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    date = until(lambda: [it for it in crew.messages if DATE in it.topic and not it.retain])[-1]
    send(crew, "a", "queued", add=5)
    crew.send("input", json.dumps({"add": 5, "key": "a"} | json.loads(date.payload)["resend"]))
    crew.wait(DATE, taken=2)
    assert last_word(camp, crew, "a") == "counted" and camp.play()["sum"] == 105


def test_a_paused_gateway_s_date_loses_no_reading(camp: Camp, crew: Subscriber) -> None:
    until(lambda: last_date(crew).startswith("2"))
    resend = json.loads(crew.texts(DATE)[-1])["resend"]
    camp.processes["gateway"].send_signal(signal.SIGSTOP)
    camp.run(f"submit {ROVER} --field priority --set 10")
    camp.play(2)
    crew.send("input", json.dumps({"field": "priority", "set": 80, "key": "r"} | resend))
    camp.processes["gateway"].send_signal(signal.SIGCONT)
    assert last_word(camp, crew, "r") == "counted"


def test_a_key_of_submit_counts_once_if_it_comes_bare_after_a_lost_log(
    camp: Camp, crew: Subscriber
) -> None:
    camp.run(f"submit {ROVER} --add 5 --key a")
    for key in ["tick", "tock"]:
        send(crew, key, "waiting", add=0)
        assert last_word(camp, crew, key) == "counted"
    camp.wipe_rover_0()
    camp.stations(0)
    camp.play(3)
    send(crew, "a", "unknown", add=5)


@pytest.mark.parametrize("body", [{"add": 5}, {"field": "priority", "set": 5}])
@pytest.mark.parametrize("is_bare", [False, True])
def test_a_lost_state_costs_no_input_that_came_after_the_log_s_gap(
    camp: Camp, crew: Subscriber, body: dict[str, object], is_bare: bool
) -> None:
    camp.wipe_rover_0()
    camp.stations(0)
    camp.play(3)
    crew.wait("rows", run=4)
    camp.kill("0")
    resend = {} if is_bare else json.loads(crew.texts(DATE)[-1])["resend"]
    send(crew, "a", "queued", "input", **body)
    camp.kill("gateway")
    shutil.rmtree(ROVER / "gateway")
    camp.stations(0)
    camp.gateway()
    crew.send("input", json.dumps(body | {"key": "a"} | resend))
    # The row shows that the lost log had added nothing, but not that it had no such reading.
    assert last_word(camp, crew, "a") == ("undated" if is_bare and "set" in body else "counted")


def test_a_gateway_that_was_paused_doubts_what_another_may_have_taken(
    camp: Camp, crew: Subscriber
) -> None:
    send(crew, "tick", "waiting", add=0)
    camp.processes["gateway"].send_signal(signal.SIGSTOP)
    camp.run(f"submit {ROVER} --add 5 --key a")
    camp.play(2)
    camp.wipe_rover_0()
    camp.stations(0)
    camp.play(3)
    time.sleep(3)
    camp.processes["gateway"].send_signal(signal.SIGCONT)
    crew.send("input", '{"add": 5, "key": "a"}')
    assert last_word(camp, crew, "a") == "undated" and camp.play()["sum"] == 5


@pytest.mark.parametrize("total_is", ["waiting", "in a backup", "lost with the log"])
def test_a_total_undoes_no_correction_that_followed_it(
    camp: Camp, crew: Subscriber, total_is: str
) -> None:
    crew.send("input", '{"total": 1000}')
    crew.wait(FATE, kind="total", fate="waiting")
    if total_is == "in a backup":
        camp.kill("gateway")
        shutil.copytree(ROVER / "gateway", "backup")
        camp.gateway()
        until(lambda: camp.play() and '"counted":1000' in str(crew.texts(FATE)))
    elif total_is == "lost with the log":
        camp.wipe_rover_0()
        camp.stations(0)
        until(lambda: camp.play() and '"counted":1000' in str(crew.texts(FATE)))
    send(crew, "fix", "waiting", add=-900)
    assert last_word(camp, crew, "fix") == "counted"
    if total_is == "in a backup":
        camp.kill("gateway")
        camp.gateway(f"--state backup --mqtt {HOST}:{PORT}")
    if total_is != "lost with the log":
        crew.wait(FATE, kind="total", fate="counted", tally=100)
    assert camp.play(2)["sum"] == 100


def test_only_the_latest_totals_wait(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    for total in [*range(1, 200), 1000]:
        crew.send("input", json.dumps({"total": total}))
    send(crew, "fix", "queued", add=-900)
    for total in range(101, 151):
        crew.send("input", json.dumps({"total": total}))
    crew.wait(FATE, request={"total": 150, "season": 0, "field": "tally"})
    url = camp.logged("gateway", r"http://\S+/")
    assert "_open_requests 5\n" in camp.get(f"{url}metrics")
    camp.stations(0)
    until(lambda: camp.play() and "tally-changed" in str(crew.texts(FATE)))
    revision = crew.wait(FATE, error="tally-changed", tally=100)["revision"]
    crew.send("input", json.dumps({"total": 150, "revision": revision}))
    until(lambda: camp.play() and '"counted":150' in str(crew.texts(FATE)))
    assert camp.play(2)["sum"] == 150


def test_a_retained_correction_is_no_repeat_of_one_that_was_refused(
    camp: Camp, crew: Subscriber
) -> None:
    resend = json.loads(crew.texts(DATE)[-1])["resend"]
    crew.send("input", json.dumps({"add": -3, "key": "typo"} | resend), retain=True)
    crew.wait(FATE, error="underflow")
    send(crew, "more", "waiting", add=10)
    camp.kill("gateway")
    camp.gateway(f"--state empty --mqtt {HOST}:{PORT}")
    crew.wait(FATE, key="typo", error="retained")
    assert camp.play()["sum"] == 10


def test_a_gateway_whose_file_is_replaced_takes_no_input(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    until(lambda: "out of reach" in str(crew.texts(f"{OWN}/alarms")))
    back_up(camp)
    put_back()
    crew.send("input", '{"add": 5, "key": "a"}')
    camp.logged("gateway", "replaced while the gateway ran")
    camp.kill("gateway")
    camp.stations(0)
    camp.gateway()
    assert last_word(camp, crew, "a") == "counted" and camp.play()["sum"] == 5


def test_a_damaged_last_write_does_not_pass_for_none(camp: Camp, crew: Subscriber) -> None:
    camp.kill("0")
    until(lambda: "out of reach" in str(crew.texts(f"{OWN}/alarms")))
    send(crew, "a", "queued", add=1000)
    camp.kill("gateway")
    file = ROVER / "gateway/gateway.redb"
    file.write_bytes(file.read_bytes().replace(b'"add":1000', b'"add":9000'))
    assert "is damaged" in camp.run(f"gateway {ROVER} --listen {HOST}:0", code=2)


def test_readings_that_wait_through_a_restart_keep_their_order(
    camp: Camp, crew: Subscriber
) -> None:
    send(crew, "a", "waiting", field="priority", set=10)
    camp.kill("0")
    send(crew, "b", "queued", field="priority", set=20)
    send(crew, "c", "queued", field="priority", set=30)
    camp.kill("gateway")
    camp.play()
    camp.stations(0)
    camp.gateway()
    assert last_word(camp, crew, "c") == "counted"
    assert json.loads(camp.report(camp.last_run))["counted"]["priority"] == 30


def test_what_is_lost_with_the_log_is_resent_in_its_order(camp: Camp, crew: Subscriber) -> None:
    send(crew, "older", "waiting", field="priority", set=10)
    camp.kill("0")
    camp.stations(0)
    send(crew, "newer", "waiting", field="priority", set=20)
    send(crew, "sample", "waiting", add=100)
    camp.wipe_rover_0()
    send(crew, "fix", "queued", add=-36)
    camp.stations(0)
    assert [last_word(camp, crew, key) for key in ["fix", "newer"]] == ["counted"] * 2
    last_word(camp, crew, "older")
    assert json.loads(camp.report(camp.last_run))["counted"] == {"tally": 64, "priority": 20}


@pytest.mark.parametrize("is_bare", [False, pytest.param(True, marks=known_issue)])
def test_a_repeated_key_keeps_its_place_after_a_lost_disk(
    camp: Camp, crew: Subscriber, is_bare: bool
) -> None:
    resend = {} if is_bare else json.loads(crew.texts(DATE)[-1])["resend"]
    send(crew, "older", "waiting", field="priority", set=10)
    send(crew, "north", "waiting", "order", text="Go north", to=2)
    given = crew.wait(FATE, key="north", fate="waiting")["given"]
    camp.kill("gateway")
    camp.wipe_rover_0()
    shutil.rmtree(ROVER / "gateway")
    camp.stations(0)
    camp.gateway()
    camp.play(2)
    crew.wait(f"{OWN}/runs/3")
    now = {} if is_bare else json.loads(crew.texts(DATE)[-1])["resend"]
    send(crew, "newer", "waiting", field="priority", set=20, **now)
    send(crew, "return", "waiting", "order", text="Return", to=2)
    assert last_word(camp, crew, "newer") == "counted"
    crew.send("input", json.dumps({"field": "priority", "set": 10, "key": "older"} | resend))
    crew.send("order", json.dumps({"text": "Go north", "to": 2, "key": "north", "given": given}))
    assert last_word(camp, crew, "older") == "superseded"
    assert camp.subscribe().wait(f"{OWN}/runs/1")["status"] == "committed"
    assert [last_word(camp, crew, key) for key in ["north", "return"]] == ["delivered"] * 2
    camp.report(camp.last_run, station=2)
    assert json.loads(camp.run("inbox fleet/station-2 --json"))[-1]["text"] == "Return"


@pytest.mark.parametrize("away", ["0", "gateway"])
def test_a_correction_that_waited_takes_from_no_later_season(
    camp: Camp, crew: Subscriber, away: str
) -> None:
    send(crew, "typo", "waiting", add=40)
    camp.new_season(5)
    camp.play()
    crew.wait(FATE, key="typo", fate="counted")
    camp.kill(away)
    crew.send("input", json.dumps({"add": -36, "key": "fix", "date": last_date(crew)}))
    if away == "0":
        crew.wait(FATE, key="fix", fate="queued")
        camp.kill("gateway")
        camp.stations(0)
    camp.play(5)
    camp.run("submit fleet/station-0 --add 100")
    camp.gateway()
    assert last_word(camp, crew, "fix") == "superseded" and camp.play()["sum"] == 100


def test_a_correction_at_the_end_of_an_outage_is_of_the_new_season(
    camp: Camp, crew: Subscriber
) -> None:
    camp.new_season(4)
    # Only the gateway's way to the station is cut, so that the outage ends at once.
    camp.kill("gateway")
    (way := Path("way")).symlink_to(ROVER)
    camp.start(
        "gateway", f"gateway way --state {ROVER}/gateway --listen {HOST}:0 --mqtt {HOST}:{PORT}"
    )
    send(crew, "tick", "waiting", add=0)
    send(crew, "tock", "waiting", add=0)
    way.unlink()
    camp.kill("0")
    camp.stations(0)
    camp.play(30)
    send(crew, "sample", "queued", add=100)
    send(crew, "fix", "queued", add=-30, date=last_date(crew))
    way.symlink_to(ROVER)
    until(lambda: sum('"fix"' in it for it in crew.texts(FATE)) > 1)
    assert last_word(camp, crew, "fix") == "counted" and camp.play()["sum"] == 70


@pytest.mark.parametrize("amount, word, total", [(-100, "counted", 7), (-101, "superseded", 107)])
def test_a_correction_goes_with_the_additions_that_cover_it_whatever_the_clock(
    camp: Camp, crew: Subscriber, amount: int, word: str, total: int
) -> None:
    camp.new_season(4)
    camp.kill("0")
    began = time.monotonic()
    camp.play(3)
    send(crew, "sample", "queued", add=100)
    send(crew, "fix", "queued", add=amount, date=last_date(crew))
    # By the time of day, both came early in the outage.
    time.sleep(time.monotonic() - began)
    camp.kill("gateway")
    camp.stations(0)
    camp.run(f"submit {ROVER} --add 7")
    camp.gateway()
    assert last_word(camp, crew, "fix") == word
    assert last_word(camp, crew, "sample") == "counted" and camp.play()["sum"] == total


@pytest.mark.parametrize("is_seen_in_old_epoch", [False, True])
@pytest.mark.parametrize("ahead", [{"add": -30}, {"field": "priority", "set": 1}])
def test_a_correction_keeps_its_cover_behind_a_request_that_is_busy(
    camp: Camp, crew: Subscriber, ahead: dict[str, object], is_seen_in_old_epoch: bool
) -> None:
    camp.new_season(6)
    camp.play(2)
    camp.kill("0")
    camp.play(6)
    send(crew, "sample", "queued", add=50)
    send(
        crew,
        "ahead",
        "queued",
        "input",
        **ahead | ({"date": last_date(crew)} if "add" in ahead else {}),
    )
    send(crew, "fix", "queued", add=-10, date=last_date(crew))
    # The station then takes the addition before its first commit, and the corrections only after that.
    if is_seen_in_old_epoch:
        camp.start("0", f"station {ROVER} --channel nowhere")
        camp.logged("gateway", "held up: the station has no time lock")
        camp.kill("0")
    camp.stations(0)
    if is_seen_in_old_epoch:
        crew.wait(FATE, key="sample", fate="waiting")
    time.sleep(2)
    assert [last_word(camp, crew, key) for key in ["fix", "ahead"]] == ["counted"] * 2
    assert camp.play()["sum"] == (10 if "add" in ahead else 40)


@pytest.mark.parametrize("is_dated", [False, True])
def test_a_delayed_correction_takes_nothing_from_an_addition_after_its_date(
    camp: Camp, crew: Subscriber, is_dated: bool
) -> None:
    camp.run(f"submit {ROVER} --add 100")
    date = last_date(crew)
    camp.new_season(4)
    camp.catch_up(5)
    until(lambda: last_date(crew).startswith("7"))
    dated = {"date": last_date(crew)} if is_dated else {}
    send(crew, "new", "waiting", "input", add=70, **dated)
    send(crew, "fix", "refused", add=-40, date=date)
    assert camp.play()["sum"] == 70


def test_a_correction_that_waited_for_a_lost_state_is_of_its_season(
    camp: Camp, crew: Subscriber
) -> None:
    camp.new_season(4)
    camp.play(4)
    camp.run(f"submit {ROVER} --add 100")
    until(lambda: last_date(crew).startswith("6"))
    camp.kill("gateway")
    crew.send("input", json.dumps({"add": -30, "key": "fix", "date": last_date(crew)}))
    camp.gateway(f"--state empty --mqtt {HOST}:{PORT}")
    assert last_word(camp, crew, "fix") == "counted" and camp.play()["sum"] == 70


@pytest.mark.parametrize("fate", ["queued", "refused"])
@pytest.mark.parametrize("is_bare", [False, True])
def test_an_old_season_s_correction_stays_so_after_a_lost_state(
    camp: Camp, crew: Subscriber, fate: str, is_bare: bool
) -> None:
    camp.new_season(4)
    camp.kill("gateway")
    resend = {} if is_bare else json.loads(crew.texts(DATE)[-1])["resend"]
    crew.send("input", '{"add": -30, "key": "fix"}')
    camp.play(4)
    camp.run(f"submit {ROVER} --add 100")
    if fate == "queued":
        camp.kill("0")
        camp.stations(0)
    camp.gateway()
    crew.wait(FATE, key="fix", fate=fate)
    camp.kill("gateway")
    camp.gateway(f"--state empty --mqtt {HOST}:{PORT}")
    camp.play(2)
    send(crew := camp.subscribe(), "tick", "waiting", add=0)
    send(crew, "tock", "waiting", add=0)
    crew.send("input", json.dumps({"add": -30, "key": "fix"} | resend))
    assert last_word(camp, crew, "fix") == "superseded" and camp.play()["sum"] == 100


def test_an_older_result_does_not_make_a_gateway_forget_the_newest(
    camp: Camp, crew: Subscriber
) -> None:
    camp.start("ahead", f"gateway fleet/station-1 --listen {HOST}:0 --mqtt {HOST}:{PORT}")
    camp.kill("0")
    camp.play(2)
    crew.wait("result", run=3)
    camp.kill("ahead")
    crew.client.publish("quiet-mesh/result", camp.report(0, station=2), 1).wait_for_publish()
    for key in "ab":
        send(crew, key, "queued", add=1)
    until(lambda: camp.subscribe().wait("result")["run"] == 3)


def test_an_order_that_waited_for_its_station_keeps_its_age(camp: Camp, crew: Subscriber) -> None:
    began = time.monotonic()
    send(crew, "tick", "waiting", add=1)
    camp.kill("0")
    send(crew, "north", "queued", "order", text="North", to=2)
    # However slow that was, it is but the start of the outage.
    time.sleep(9 * (time.monotonic() - began))
    camp.play(2)
    camp.run("order fleet/station-1 Return --to 2")
    camp.play(2)
    camp.stations(0)
    crew.wait(FATE, key="north", fate="waiting")
    assert last_word(camp, crew, "north") == "delivered"
    inbox = json.loads(camp.run("inbox fleet/station-2 --json"))
    assert [(it["text"], it["given"]) for it in inbox] == [("North", 2), ("Return", 4)]


def test_an_order_that_was_withdrawn_unseen_stays_so_after_a_lost_log(
    camp: Camp, crew: Subscriber
) -> None:
    send(crew, "north", "waiting", "order", text="North", to=2)
    camp.kill("gateway")
    camp.run(f"order {ROVER} --withdraw --key north")
    camp.wipe_rover_0()
    camp.stations(0)
    camp.gateway()
    assert last_word(camp, crew, "north") == "withdrawn"


@pytest.mark.parametrize("state", ["backup", "empty"])
def test_a_withdrawal_outlasts_the_whole_machine(camp: Camp, crew: Subscriber, state: str) -> None:
    send(crew, "north", "waiting", "order", text="North", to=2)
    camp.kill("gateway")
    shutil.copytree(ROVER / "gateway", "backup")
    camp.run(f"order {ROVER} --withdraw --key north")
    camp.gateway()
    given = crew.wait(FATE, fate="withdrawing", final=False)["given"]
    assert last_word(camp, crew, "north") == "withdrawn"
    camp.kill("gateway")
    camp.wipe_rover_0()
    shutil.rmtree("quiet-mesh")
    camp.stations(0)
    crew = camp.subscribe()
    camp.gateway(f"--state {state} --mqtt {HOST}:{PORT}")
    crew.send("order", json.dumps({"text": "North", "to": 2, "key": "north", "given": given}))
    assert last_word(camp, crew, "north") == "withdrawn"


def test_an_order_gets_a_last_word_at_hardware_that_is_shut_out(
    camp: Camp, crew: Subscriber
) -> None:
    camp.run("steer air cut 0")
    send(crew, "north", "waiting", "order", text="North", to=2)
    send(crew, "south", "waiting", "order", text="South", to=2)
    camp.run("fleet replace fleet 0 --via fleet/station-1")
    camp.play(4)
    camp.run("steer air heal")
    camp.play(4)
    for key in ["north", "south"]:
        crew.wait(FATE, key=key, fate="unknown", error="shut-out", final=True)


def test_an_abort_on_a_wrong_clock_is_taken_back(camp: Camp, crew: Subscriber) -> None:
    at = {"run": 499, "slot": json.loads(camp.report(1))["end_slot"]}
    camp.kill("0")
    Path("wrong").mkdir()
    Path("wrong/clock.json").write_text(json.dumps({"version": 1, "resume_at": {"At": at}}))
    camp.start("wrong", "channel mesh --dir wrong --hold --clock virtual")
    camp.start("0", f"station {ROVER} --channel wrong")
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    camp.run("steer wrong hold 500 --wait")
    crew.wait(f"{OWN}/runs/500", status="aborted")
    camp.kill("0", "wrong")
    camp.stations(0)
    camp.play(2)
    crew.wait(f"{OWN}/runs/500", status="pending")


def unpack(site: Camp, archive: str, last_run: int) -> None:
    shutil.copy(Path(__file__).with_name(archive), "camp.tar.xz")
    site.run("-xf camp.tar.xz", "tar")
    site.last_run = last_run
    site.start("air", "channel mesh --dir air --hold --clock virtual")
    site.stations(*range(4))


@pytest.mark.parametrize("runs_away", [0, 3])
def test_the_state_that_0_10_0_wrote_opens_whole(site: Camp, runs_away: int) -> None:
    """Its gateway had +1 counted and +20 waiting, and had queued +300, -10 and an order."""
    unpack(site, "camp-0.10.0.tar.xz", last_run=1)
    site.play(runs_away)
    site.broker()
    crew = site.subscribe()
    site.gateway()
    assert crew.wait(f"{OWN}/runs/1")["result"]["sum"] == 1
    send(crew, "counted", "counted", add=1)
    for key in ["waiting", "queued", "fix"]:
        assert last_word(site, crew, key) == "counted"
    assert last_word(site, crew, "order") == "delivered" and site.play()["sum"] == 311
    assert crew.wait(FATE, key="order", final=True)["given"] == 2


def test_the_state_and_the_notes_that_0_14_0_wrote_open_whole(site: Camp) -> None:
    """An earlier state had +1 and the Python client's +20 counted, and -400 refused. This one had
    those from its broker. It had +300 counted and +4000 waiting, and had queued the rest."""
    unpack(site, "camp-0.14.0.tar.xz", last_run=7)
    site.broker()
    crew = site.subscribe()
    site.gateway()
    assert crew.wait(f"{OWN}/runs/7")["result"]["sum"] == 321
    assert ",321,321," in site.run(f"export {ROVER} --by season")
    send(crew, "counted", "counted", add=300)
    for key in ["waiting", "queued", "fix"]:
        assert last_word(site, crew, key) == "counted"
    assert last_word(site, crew, "order") == "delivered"
    site.wipe_rover_0()
    site.stations(0)
    site.play(3)
    send(crew, "recalled", "unknown", add=1)
    crew.send("input", '{"add": -400, "key": "typo"}')
    assert last_word(site, crew, "typo") == "underflow"
    send(crew, "new", "waiting", add=600_000)
    assert site.play()["sum"] == 654_311
    # Only the client's notes know its key now.
    site.kill("gateway")
    site.gateway(f"--state empty --mqtt {HOST}:{PORT}")
    with pytest.raises(Unconfirmed, match="unknown"):
        Gateway(site.subscribe().client, station=0, timeout=150).add(20, key="noted")
