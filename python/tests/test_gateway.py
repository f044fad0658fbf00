"""The gateway as base camp meets it. Every stop is a SIGKILL."""

import json
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from conftest import FATE, HOST, OWN, PORT, Camp, until
from paho.mqtt.client import MQTTv5
from paho.mqtt.subscribe import simple
from quiet_mesh import Refused, Sender, Station
from quiet_mesh.mqtt import Gateway


def assert_broker_gets_every_run(camp: Camp) -> None:
    heard = camp.subscribe()
    topics = {f"{OWN}/runs/{run}": camp.report(run) for run in range(camp.last_run + 1)}
    topics["result"] = camp.report(camp.last_run)
    until(lambda: all(text in heard.texts(topic) for topic, text in topics.items()))
    retained = {it.topic: it.payload.decode() for it in camp.subscribe().messages if it.retain}
    assert {topic: retained[f"quiet-mesh/{topic}"] for topic in topics} == topics


def passes_promtool(metrics: str) -> bool:
    command = ["promtool", "check", "metrics"]
    return subprocess.run(command, input=metrics, text=True, check=False).returncode == 0


def test_no_result_is_lost_with_the_gateway_or_the_station(camp: Camp) -> None:
    heard = camp.broker().subscribe()
    camp.play(2)
    camp.gateway()
    camp.play()
    heard.wait("rows", run=2)
    heard.wait("result", run=2)
    assert heard.texts("result") == [camp.report(run) for run in range(3)]
    camp.kill("gateway")
    until(lambda: heard.texts(f"{OWN}/online") == ["true", "false"])
    camp.play(2)
    camp.report(4)
    camp.kill("0")
    camp.gateway()
    until(lambda: "station is out of reach" in str(heard.texts(f"{OWN}/alarms")))
    missed = camp.play()
    camp.stations(0)
    camp.play(3)
    assert heard.wait("result", run=5)["learned"]["result"] == missed
    reports = {camp.report(run) for run in range(9)}
    until(lambda: set(heard.texts("result")) == reports)
    assert_broker_gets_every_run(camp)
    camp.kill("gateway", "broker")
    camp.wipe_rover_0()
    heard = camp.broker().subscribe()
    assert "rovers counted <small>in run 8" in camp.get(camp.gateway())
    until(lambda: {it for run in range(9) for it in heard.texts(f"{OWN}/runs/{run}")} >= reports)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_gateway_is_online_only_while_its_rover_answers(camp: Camp, fault: int) -> None:
    def await_online(word: str) -> None:
        until(lambda: heard.texts(f"{OWN}/online")[-1:] == [word])
        assert camp.subscribe().texts(f"{OWN}/online") == [word]

    heard = camp.broker().subscribe()
    camp.gateway()
    await_online("true")
    camp.processes["0"].send_signal(fault)
    await_online("false")
    camp.kill("gateway")
    heard = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    assert "true" not in heard.texts(f"{OWN}/online")
    camp.kill("0")
    camp.stations(0)
    await_online("true")


def test_online_expires_unless_it_is_renewed(camp: Camp) -> None:
    """A broker that crashes with its gateway publishes no will, and may have saved `true`."""
    heard = camp.broker().subscribe()
    camp.gateway()
    for count in [1, 2]:
        until(partial(lambda it: heard.texts(f"{OWN}/online") == ["true"] * it, count))
        read: Any = simple
        it = read(f"quiet-mesh/{OWN}/online", hostname=HOST, port=PORT, protocol=MQTTv5)
        assert it.retain and 100 < it.properties.MessageExpiryInterval <= 150


def test_a_broker_that_comes_back_empty_or_old_gets_every_result(camp: Camp) -> None:
    persistent = "allow_anonymous true\npersistence true"
    camp.gateway()
    camp.logged("gateway", "broker is out of reach")
    camp.play(2)
    camp.broker(persistent)
    assert_broker_gets_every_run(camp)
    camp.processes["broker"].send_signal(signal.SIGUSR1)
    until(Path("mosquitto.db").exists)
    for settings in [persistent, "allow_anonymous true"]:
        camp.play(2)
        assert_broker_gets_every_run(camp)
        camp.kill("broker")
        camp.broker(settings)
        assert_broker_gets_every_run(camp)
    # What is sent to a broker that hangs and then dies was never acknowledged.
    camp.processes["broker"].send_signal(signal.SIGSTOP)
    camp.play(2)
    camp.kill("gateway", "broker")
    heard = camp.broker().subscribe()
    camp.gateway()
    heard.wait("result", run=6)
    assert_broker_gets_every_run(camp)


def test_a_message_counts_once_and_a_bad_one_is_answered(camp: Camp) -> None:
    crew = camp.broker().subscribe()
    crew.send("input", '{"add": 1, "key": "retained"}', retain=True)
    camp.gateway()
    crew.wait(FATE, key="retained", error="retained", final=False)
    crew.send("input", '{"add": 1, "key": "retained"}')
    bad = {
        "5": "bad-request",
        " " * 3_000_000: "too-large",
        '{"add": 2, "key": "retained"}': "key-reused",
        '{"field": "x", "add": 2, "key": "#/+"}': "unknown-field",
    }
    for message in [*bad, *['{"add": 10, "key": "twice"}'] * 2]:
        crew.send("input", message)
    for error in bad.values():
        crew.wait(FATE, fate="refused", error=error)
    crew.wait(FATE, key="twice", fate="waiting")
    assert camp.play()["sum"] == 11
    crew.wait(FATE, key="twice", fate="counted", run=0, final=True)

    crew.send("input", '{"add": 100, "key": "wiped"}')
    for _ in range(2):
        crew.send("order", '{"text": "<b>home", "to": 2, "key": "wiped"}')
    for kind in ["input", "order"]:
        crew.wait(FATE, kind=kind, key="wiped", fate="waiting")
    camp.kill("gateway")
    camp.wipe_rover_0()
    crew.send("input", '{"add": 1000, "key": "meanwhile"}')
    crew.send("input", '{"add": 10, "key": "twice"}')
    camp.gateway()
    crew.wait(FATE, key="meanwhile", fate="queued")
    camp.kill("gateway", "broker")
    crew = camp.broker().subscribe()
    camp.stations(0)
    camp.gateway()
    until(lambda: camp.play() and str(crew.texts(FATE)).count('"delivered"'))
    until(lambda: camp.play()["sum"] >= 1111)
    for key in ["wiped", "meanwhile"]:
        crew.wait(FATE, key=key, fate="counted")
    assert camp.play(2)["sum"] == 1111
    assert crew.wait("rows", run=camp.last_run)["rows"][0]["counted"]["tally"] == 1111
    inbox = json.loads(camp.run("inbox fleet/station-2 --json"))
    assert [it["text"] for it in inbox] == ["<b>home"]


@pytest.mark.parametrize("loses_log", [False, True])
def test_a_death_in_mid_sending_counts_no_input_twice(camp: Camp, loses_log: bool) -> None:
    camp.broker()
    crew, station = camp.subscribe(), Station("fleet/station-0")
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    camp.play(2)
    camp.kill("0")
    for key in range(300):
        crew.send("input", json.dumps({"add": 1, "key": str(key)}))
    crew.wait(FATE, key="299")
    camp.kill("gateway")
    camp.stations(0)
    camp.play(2)
    camp.gateway()
    until(lambda: any(it["value"] for it in station.call("/v1/status")["input"]))
    camp.kill("gateway")
    camp.play(3)
    if loses_log:
        camp.wipe_rover_0()
        camp.stations(0)
    camp.gateway()

    def fates() -> dict[str, str]:
        return {it["key"]: it["fate"] for it in map(json.loads, crew.texts(FATE)) if it["final"]}

    until(lambda: camp.play() and len(fates()) == 300)
    counted, total = list(fates().values()).count("counted"), camp.play()["sum"]
    # With no log, nothing tells this gateway's state from a backup whose whole queue was sent.
    assert set(fates().values()) <= {"counted", "unknown"} and counted <= total <= 300
    assert loses_log or counted == 300


def test_a_gateway_that_is_behind_leaves_the_newest_run_retained(camp: Camp) -> None:
    def retained() -> set[int]:
        late = camp.subscribe()
        return {late.wait(topic)["run"] for topic in ["result", "rows"]}

    second = f"gateway fleet/station-3 --listen {HOST}:0 --mqtt {HOST}:{PORT}"
    heard = camp.broker().subscribe()
    camp.start("second", second)
    camp.play()
    old = {topic: heard.wait(topic, run=0) for topic in ["result", "rows"]}
    camp.kill("second", "3")
    camp.gateway()
    camp.play(2)
    until(lambda: retained() == {2})
    for topic, value in old.items():
        heard.client.publish(f"quiet-mesh/{topic}", json.dumps(value), 1, True).wait_for_publish()
    until(lambda: retained() == {2})
    camp.kill("gateway")
    camp.start("second", second)
    until(lambda: "out of reach" in str(heard.texts("station/3/alarms")))
    assert retained() == {2}


def test_a_call_gets_its_own_answer_and_can_be_repeated_after_a_lost_disk(camp: Camp) -> None:
    crew = camp.broker().subscribe()
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    gateway = Gateway(client := camp.subscribe().client, station=0, timeout=150)
    station = Station("fleet/station-0", timeout=0, on_saved=(saved := list[object]()).append)
    while not saved:
        with pytest.raises(TimeoutError):
            station.add(100, key="b")
    with pytest.raises(Refused):
        gateway.add(10**400, key="c")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(gateway.add, 7, key="a")
        crew.wait(FATE, key="a", fate="waiting")
        with pytest.raises(Refused, match="another body"):
            Gateway(client, station=0, timeout=150).add(8, key="a")
        assert camp.play()["sum"] == 107 and first.result()["run"] == 0
        camp.wipe_rover_0()
        camp.stations(0)
        station.timeout = 150
        again = pool.submit(station.add, 100, key="b")
        until(lambda: camp.play() and again.done())
    assert again.result()["fate"] == "counted" and camp.play(2)["sum"] == 107


@pytest.mark.parametrize("way", ["socket", "broker"])
def test_the_python_client_needs_only_a_key(camp: Camp, way: str) -> None:
    camp.broker()
    sender: Sender = Station("fleet/station-0", timeout=150)
    if way == "broker":
        sender = Gateway(camp.subscribe().client, station=0, timeout=150)

    def work() -> None:
        assert sender.add(7, key="a")["run"] == sender.add(7, key="a")["run"]
        sender.add(-2, key="b")
        sender.set("priority", 9, key="c")
        sender.order("home", to=2, key="d")
        with pytest.raises(Refused, match="key"):
            sender.add(8, key="a")

    camp.kill("0", "broker")
    with pytest.raises(TimeoutError):
        Station("fleet/station-0", timeout=0).add(7, key="a")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(work)
        camp.broker()
        camp.gateway()
        camp.stations(0)
        until(lambda: camp.play() and job.done())
        job.result()
    assert camp.play()["sum"] == 5
    assert json.loads(camp.report(camp.last_run))["counted"] == {"tally": 5, "priority": 9}


@pytest.mark.parametrize("way", ["socket", "broker"])
def test_a_total_counts_once_whatever_is_lost_or_repeated(camp: Camp, way: str) -> None:
    def total(amount: int, season: int = 0) -> int:
        with ThreadPoolExecutor() as pool:
            call = pool.submit(sender.total, amount, season=season)
            until(lambda: camp.play() and call.done())
        assert call.result()["counted"] >= amount
        return int(camp.play()["sum"])

    crew = camp.broker().subscribe()
    camp.gateway()
    sender: Sender = Station("fleet/station-0", timeout=150)
    if way == "broker":
        sender = Gateway(camp.subscribe().client, station=0, timeout=150)
    assert [total(it) for it in [5, 5, 12, 5]] == [5, 5, 12, 12]
    camp.kill("gateway")
    camp.wipe_rover_0()
    shutil.rmtree("fleet/station-0/gateway")
    camp.stations(0)
    camp.gateway()
    assert [total(it) for it in [12, 20]] == [12, 20]
    # One of a season to come holds no other up.
    crew.send("input", '{"total": 3, "season": 1}')
    crew.send("input", '{"total": 21}')
    crew.wait(FATE, kind="total", fate="waiting", tally=21)
    camp.new_season(camp.last_run + 3)
    until(lambda: camp.play(2)["sum"] == 3)
    with pytest.raises(Refused) as refusal:
        total(25)
    assert (refusal.value.error, refusal.value.problem["season"]) == ("season-closed", 1)
    assert total(7, season=1) == 7


def test_the_page_and_the_metrics_show_the_last_census(camp: Camp) -> None:
    url = camp.gateway("")
    camp.run("submit fleet/station-1 --add 37")
    camp.play()
    camp.kill("3")
    camp.play()
    until(lambda: "\nquiet_mesh_census_run 1\n" in camp.get(f"{url}metrics"))
    metrics = camp.get(f"{url}metrics") + "\n"
    assert "_sum_samples 37\n" in metrics and "_count_rovers 3\n" in metrics
    assert passes_promtool(metrics) and not passes_promtool(metrics.replace("_samples", ""))
    assert re.search("<bdi>&lt;i&gt;Di</bdi>.*#3.* since run 1,", camp.get(url))
    assert "ask for localhost" in camp.get(f"{url} --header Host:rival.example")
    for line, words in {
        "fleet": "not a station's folder",
        "fleet/station-0": "another gateway",
        "fleet/station-1 --listen 0.0.0.0:0": "--secret-file",
        f"fleet/station-1 --mqtt {HOST}": "HOST:PORT",
        f"fleet/station-1 --mqtt crew:word@{HOST}:{PORT}": "--mqtt-password-file",
    }.items():
        assert words in camp.run(f"gateway {line}", code=2)
    camp.kill("gateway")
    moved = "gateway fleet/station-1 --state fleet/station-0/gateway"
    assert "state is of station 0" in camp.run(moved, code=2)


def test_a_new_season_shows_no_old_tally(camp: Camp) -> None:
    camp.broker()
    heard, url = camp.subscribe(), camp.gateway()
    camp.run("submit fleet/station-1 --add 37")
    camp.play()
    camp.run("provision mesh --out next --after fleet --first-run 3 --new-season --unfenced")
    for rover in range(4):
        camp.run(f"rekey fleet/station-{rover} --from next")
    assert camp.play(3)["count"] == 4
    assert [it["counted"]["tally"] for it in heard.wait("rows", run=3)["rows"]] == [0] * 4
    until(lambda: re.search(r"census_season_sum_samples\S* 0\b", camp.get(f"{url}metrics")))


def test_tls_passwords_and_the_secret(camp: Camp) -> None:
    signed = f"-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:{HOST}"
    leaf = f"{signed} -addext basicConstraints=CA:FALSE"
    for name, more in {"ca": "", "rival": "", "camp": leaf}.items():
        key = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key"
        camp.run(f"req -x509 {key} -subj /CN={name} -out {name}.pem {more}", "openssl")
    Path("secret").write_text((secret := "0123456789:abcdef") + "\n")
    camp.run(f"-c -b passwords crew {secret}", "mosquitto_passwd")
    tls = "cafile ca.pem\ncertfile camp.pem\nkeyfile camp.key\nrequire_certificate true"
    camp.broker(f"password_file passwords\nlistener {PORT + 1} {HOST}\n{tls}")
    heard = camp.subscribe(("crew", secret))
    camp.play()
    login = f"--mqtt {HOST}:{PORT + 1} --mqtt-cert camp.pem --mqtt-key camp.key --mqtt-user crew"
    for authority, words in {"rival": "UnknownIssuer", "ca": "NotAuthorized"}.items():
        camp.gateway(f"{login} --mqtt-ca {authority}.pem")
        camp.logged("gateway", words)
        camp.kill("gateway")
    assert not heard.texts("result")
    https = "--secret-file secret --tls-cert camp.pem --tls-key camp.key"
    url = camp.gateway(f"{login} --mqtt-ca ca.pem --mqtt-password-file secret {https}")
    heard.wait("result", run=0)
    get = f"--cacert ca.pem {url}metrics"
    for wrong in ["", "--user crew:guess", "--oauth2-bearer guess"]:
        assert camp.get(f"{get} {wrong}").startswith("give the secret")
    for right in [f"--user crew:{secret}", f"--oauth2-bearer {secret}"]:
        assert "quiet_mesh_gateway_broker_up 1" in camp.get(f"{get} {right}")


def test_a_low_battery_and_a_dead_relay_are_to_be_visited(site: Camp) -> None:
    site.run("generate canyon --stations 20 --faults 0 --out mesh")
    site.fleet("")
    low, dead = 21, 24
    Path("capacity").write_text("12\n")
    Path(f"fleet/station-{low}/battery").symlink_to(Path("capacity").resolve())
    assert re.search("battery +12%", site.run(f"status fleet/station-{low}"))
    assert "is a relay" in site.run(f"gateway fleet/station-{low}", code=2)
    assert "relays keep no results" in site.run(f"result fleet/station-{low} --run 0", code=1)
    site.kill(str(dead))
    site.broker()
    heard, url = site.subscribe(), site.gateway()

    def are_known() -> bool:
        site.play()
        status = site.run("status fleet/station-0")
        return bool(re.search(rf"down: {dead}\n(.*\n)*charge +relay {low} .* 10%", status))

    # The fleet's keys are random, and one run can miss a relay.
    until(are_known)
    wanted = [(dead, None), (low, 10)]
    until(
        lambda: any(
            [(it["station"], it["battery"]) for it in json.loads(fence)["visit"]] == wanted
            for fence in heard.texts("fence")
        )
    )
    heard.send("order", '{"text": "this fleet carries none", "key": "k"}')
    heard.wait(FATE, error="no-room")
    assert re.search("low battery\n.*Battery 10% in run", site.get(url))
    metrics = site.get(f"{url}metrics") + "\n"
    assert f'quiet_mesh_battery_ratio{{station="{low}"}} 0.1\n' in metrics
    assert passes_promtool(metrics)


def test_a_gateway_with_many_open_orders_hears_of_a_withdrawal_before_the_next_run(
    camp: Camp,
) -> None:
    camp.catch_up(1)
    camp.broker().gateway()
    camp.logged("gateway", "the broker is connected")
    base = camp.subscribe()
    for nth in range(100):
        base.send("order", json.dumps({"key": f"o{nth}", "to": 1 + nth % 3, "text": "stop"}))
    base.wait(FATE, key="o99", fate="waiting")
    for key in ("o40", "o70"):
        camp.run(f"order fleet/station-0 --withdraw --key {key}")
        base.wait(FATE, key=key, fate="withdrawing")
