"""One Mosquitto, a bridged pair and RabbitMQ. None of them is trusted with anything."""

import json
import shutil
import signal
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import DATE, FATE, HOST, OWN, PORT, Camp, Subscriber, until
from quiet_mesh import Json
from quiet_mesh.mqtt import Gateway

OFFICE = PORT + 2


def answers(port: int) -> bool:
    with socket.socket() as it:
        return it.connect_ex((HOST, port)) == 0


def start_rabbitmq(camp: Camp, monkeypatch: pytest.MonkeyPatch) -> None:
    (home := Path("rabbit").resolve()).mkdir()
    (home / "plugins").write_text("[rabbitmq_mqtt].")
    (home / "rabbitmq.conf").write_text(
        f"listeners.tcp = none\nmqtt.listeners.tcp.default = {HOST}:{PORT}\n"
        "mqtt.allow_anonymous = true\nloopback_users = none\n"
        "distribution.listener.interface = 127.0.0.1\n"
    )
    # Erlang always takes 127.0.0.1, where other tests may have a fixed port.
    with (
        socket.create_server(("127.0.0.1", 0)) as one,
        socket.create_server(("127.0.0.1", 0)) as two,
    ):
        names, own = one.getsockname()[1], two.getsockname()[1]
    for name, value in {
        "HOME": home,
        "ERL_EPMD_ADDRESS": "127.0.0.1",
        "ERL_EPMD_PORT": names,
        "RABBITMQ_NODENAME": "test@localhost",
        "RABBITMQ_DIST_PORT": own,
        # Its script then becomes the server, which a signal ends.
        "RABBITMQ_ALLOW_INPUT": "true",
        "RABBITMQ_CONFIG_FILE": home / "rabbitmq.conf",
        "RABBITMQ_MNESIA_BASE": home / "db",
        "RABBITMQ_LOG_BASE": home / "log",
        "RABBITMQ_ENABLED_PLUGINS_FILE": home / "plugins",
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 2:2 +SDio 2 +sbwt none -noinput",
    }.items():
        monkeypatch.setenv(name, str(value))
    camp.start("epmd", f"-port {names} -address 127.0.0.1", "epmd")
    camp.start("broker", "", "rabbitmq-server")
    until(lambda: answers(PORT))


class Bridge:
    """Head office's broker, to which camp's bridges every topic both ways."""

    def __init__(self, camp: Camp) -> None:
        self.camp = camp
        Path("office.conf").write_text(
            f"user root\nallow_anonymous true\nlistener {OFFICE} {HOST}\n"
            "persistence true\npersistence_file office.db\n"
        )
        camp.broker(
            f"allow_anonymous true\nconnection office\naddress {HOST}:{OFFICE}\n"
            "restart_timeout 1\ncleansession true\ntopic quiet-mesh/# both 1"
        )
        self.connect()

    def connect(self) -> None:
        self.camp.start("office", "-c office.conf", "mosquitto")
        until(lambda: answers(OFFICE))
        here, there = self.camp.subscribe(), self.camp.subscribe(port=OFFICE)

        def has_crossed() -> list[str]:
            there.send("crossed", "1")
            return here.texts(f"{OWN}/crossed")

        until(has_crossed)

    def cut(self) -> None:
        """The office keeps what it has retained."""
        self.camp.processes["office"].send_signal(signal.SIGTERM)
        self.camp.processes.pop("office").wait()


@pytest.fixture(params=["mosquitto", "bridge", "rabbitmq"])
def bridge(
    camp: Camp, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> Iterator[Bridge | None]:
    """Starts each kind of broker, and gives the bridge if that is one."""
    if request.param == "mosquitto":
        camp.broker()
    elif request.param == "rabbitmq":
        start_rabbitmq(camp, monkeypatch)
    yield Bridge(camp) if request.param == "bridge" else None


def connect(camp: Camp) -> Subscriber:
    crew = camp.subscribe(login=None)
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    return crew


def add(camp: Camp, crew: Subscriber, amount: int, key: str) -> Json:
    with ThreadPoolExecutor() as pool:
        call = pool.submit(Gateway(crew.client, station=0, timeout=150).add, amount, key=key)
        until(lambda: camp.play() and call.done())
    return call.result()


def test_every_input_counts_once_through_a_lost_disk(camp: Camp, bridge: Bridge | None) -> None:
    crew, bare = connect(camp), {"add": 5, "key": "bare"}
    sender = camp.subscribe(login=None)
    add(camp, sender, 1, "early")
    if bridge:
        bridge.cut()
    crew.send("input", json.dumps(bare))
    crew.wait(FATE, key="bare", fate="waiting")
    add(camp, sender, 20, "noted")
    assert crew.wait("result", run=camp.last_run)["result"]["sum"] == 26
    if bridge:
        bridge.connect()
    camp.kill("gateway")
    camp.wipe_rover_0()
    shutil.rmtree("fleet/station-0/gateway")
    camp.stations(0)
    camp.play(3)
    crew = connect(camp)
    crew.send("input", json.dumps(bare))
    crew.send("input", json.dumps(new := {"add": 300, "key": "new", "sender": "lab", "seq": 3}))
    for key in ["bare", "new"]:
        crew.wait(FATE, key=key, fate="unknown", error="undated", final=False)
    crew.send("input", json.dumps(new | json.loads(crew.texts(DATE)[-1])["resend"]))
    crew.wait(FATE, key="new", fate="waiting")
    add(camp, sender, 4000, "later")
    with pytest.raises(Exception, match="unknown"):
        add(camp, sender, 20, "noted")
    crew.wait(FATE, key="bare", fate="unknown", final=True)
    assert camp.play()["sum"] == 4326
    alarms = crew.texts(f"{OWN}/alarms")[-1]
    assert "state was lost" in alarms and "lab may be lost: 1 to 2" in alarms
    assert "drops topics" not in alarms


def test_a_bridge_that_returns_brings_back_nothing_old(camp: Camp) -> None:
    def retained(port: int) -> dict[str, str]:
        messages = camp.subscribe(port=port).messages
        return {it.topic: it.payload.decode() for it in messages if it.retain}

    def is_current(port: int) -> bool:
        state = retained(port)
        return (
            "out of reach" in state[f"quiet-mesh/{OWN}/alarms"]
            and state[f"quiet-mesh/{OWN}/online"] == "false"
            and json.loads(state[f"quiet-mesh/{DATE}"])["resend"]["unanswered"] == 3
            and json.loads(state[f"quiet-mesh/{OWN}/cursor"])[0] == 3
            and [json.loads(state[f"quiet-mesh/{it}"])["run"] for it in ["result", "rows"]]
            == [2, 2]
        )

    bridge = Bridge(camp)
    crew = connect(camp)
    camp.play()
    camp.subscribe(port=OFFICE).wait("rows", run=0)
    until(lambda: f"quiet-mesh/{OWN}/cursor" in retained(OFFICE))
    bridge.cut()
    camp.play(2)
    crew.wait("rows", run=2)
    camp.kill("0")
    until(lambda: is_current(PORT))
    bridge.connect()
    until(lambda: is_current(PORT) and is_current(OFFICE))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_bridge_does_not_repeat_an_earlier_fleet_s_input(camp: Camp, restarts: bool) -> None:
    bridge, sample = Bridge(camp), '{"add": 5, "key": "a"}'
    camp.subscribe(port=OFFICE).send("input", sample, retain=True)
    until(lambda: camp.subscribe().texts(f"{OWN}/input"))
    connect(camp).wait(FATE, key="a", error="retained")
    bridge.cut()
    if restarts:
        camp.subscribe().send("input", "", retain=True)
        camp.kill("gateway")
        connect(camp)
    crew = camp.subscribe()
    bridge.connect()
    assert crew.wait(FATE, key="a").get("error") == "retained" and camp.play()["sum"] == 0
    crew.send("input", sample)
    crew.wait(FATE, key="a", fate="waiting")


def test_a_retained_input_that_a_bridge_first_brings_is_refused(camp: Camp) -> None:
    bridge = Bridge(camp)
    camp.subscribe(port=OFFICE).send("input", '{"add": 5, "key": "a"}', retain=True)
    bridge.cut()
    camp.subscribe().send("input", "", retain=True)
    crew = connect(camp)
    bridge.connect()
    assert crew.wait(FATE, key="a").get("error") == "retained"
