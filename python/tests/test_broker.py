"""What a broker may do within the rules of MQTT, and what the gateway then has to do."""

import itertools
import json
import re
import resource
import shutil
import signal
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest
from conftest import FATE, HOST, OWN, PORT, Camp, Subscriber, known_issue, until
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion
from quiet_mesh import Refused
from quiet_mesh.mqtt import Gateway


def copy(chunks: Iterator[bytes], sink: socket.socket) -> None:
    with suppress(OSError):
        for data in chunks:
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def packets(source: socket.socket) -> Iterator[bytes]:
    with source.makefile("rb") as stream:
        while len(head := stream.read(2)) == 2:
            while head[-1] & 0x80:
                head += stream.read(1) or b"\0"
            yield head + stream.read(sum((it & 0x7F) << 7 * at for at, it in enumerate(head[1:])))


def refuse_probes(packet: bytes) -> bytes:
    """The SUBACK with the id 2 answers the first subscription, which is to the probes."""
    return packet[:-1] + b"\x87" if packet.startswith(b"\x90\x04\x00\x02") else packet


def is_needed(packet: bytes) -> bool:
    """Whether the least access list that the manual asks for allows it."""
    is_request = any(f"{OWN}/{it}".encode() in packet for it in ("input", "order"))
    return not (packet[0] >> 4 == 3 and is_request) and b"$SYS" not in packet


@contextmanager
def proxy(
    refuses_5: bool = False,
    left_out: range = range(0),
    refuses_probes: bool = False,
    oldest_dropped: list[int] | None = None,
    hangs_up_at_denials: bool = False,
    hides_ends: bool = False,
) -> Iterator[str]:
    """Stands before the broker, and gives the option that leads there."""
    numbers, is_over = itertools.count(), threading.Event()

    def is_dropped(packet: bytes) -> bool:
        """Each item that the test adds to `oldest_dropped` costs the next PUBLISH."""
        if packet[0] >> 4 != 3 or not oldest_dropped:
            return False
        oldest_dropped.pop()
        return True

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            sent = packets(self.request)
            if b"MQTT\x05" in (connect := next(sent, b"")) and refuses_5:
                self.request.sendall(b"\x20\x02\x00\x01")
                return
            with socket.create_connection((HOST, PORT)) as broker:
                broker.sendall(connect)
                kept = (it for it in packets(broker) if next(numbers) not in left_out)
                kept = (it for it in kept if not is_dropped(it))
                kept = (refuse_probes(it) if refuses_probes else it for it in kept)
                threading.Thread(target=copy, args=[kept, self.request], daemon=True).start()
                if hides_ends:
                    with suppress(OSError):
                        for it in sent:
                            broker.sendall(it)
                    is_over.wait()
                copy(itertools.takewhile(is_needed, sent) if hangs_up_at_denials else sent, broker)

    with socketserver.ThreadingTCPServer((HOST, 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"--mqtt {HOST}:{server.server_address[1]}"
        is_over.set()
        server.shutdown()


@pytest.fixture(params=["5", "3.1.1"])
def mqtt(request: pytest.FixtureRequest) -> Iterator[str]:
    """The option that leads to a broker with this version of the protocol."""
    with proxy(refuses_5=request.param != "5") as option:
        yield option


def send_at_once(crew: Subscriber, keys: range) -> None:
    topic = f"quiet-mesh/{OWN}/input"
    sent = [crew.client.publish(topic, json.dumps({"add": 1, "key": str(it)}), 1) for it in keys]
    for it in sent:
        it.wait_for_publish(150)


def await_open_requests(camp: Camp, url: str, count: int) -> None:
    until(lambda: f"_open_requests {count}\n" in camp.get(f"{url}metrics"))


def test_no_input_of_a_burst_is_lost(camp: Camp) -> None:
    camp.broker()
    crew, url = camp.subscribe(), camp.gateway()
    crew.client.unsubscribe("quiet-mesh/#")
    camp.logged("gateway", "broker is connected")
    send_at_once(crew, range(10_000))
    await_open_requests(camp, url, 10_000)

    def has_taken(count: int) -> bool:
        status = json.loads(camp.run("status fleet/station-0 --json"))
        return any((it["value"] or 0) >= count for it in status["input"])

    for count in range(500, 10_001, 500):
        until(partial(has_taken, count))
    assert camp.play()["sum"] == 10_000 and "may be lost" not in camp.get(url)


def test_a_queue_that_overflowed_is_an_alarm_whatever_its_length(camp: Camp, mqtt: str) -> None:
    camp.broker("allow_anonymous true\nmax_queued_messages 50")
    crew = camp.subscribe()
    crew.client.unsubscribe("quiet-mesh/#")
    camp.gateway(mqtt)
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway")
    until(lambda: camp.subscribe().texts(f"{OWN}/online") == ["false"])
    send_at_once(crew, range(40))
    await_open_requests(camp, url := camp.gateway(mqtt), 40)
    send_at_once(crew, range(40, 41))
    await_open_requests(camp, url, 41)
    assert "may be lost" not in camp.get(url)
    camp.kill("gateway")
    until(lambda: camp.subscribe().texts(f"{OWN}/online") == ["false"])
    send_at_once(crew, range(100, 160))
    for _ in range(2):
        url = camp.gateway(mqtt)
        camp.await_page(url, "max_queued_messages")
        camp.kill("gateway")


def overflow_3_1_1(camp: Camp) -> list[int]:
    """Sends a burst of 1,500, waits for the alarm, and returns the keys that were taken."""
    camp.broker()
    crew = camp.subscribe()
    with proxy(refuses_5=True) as mqtt:
        url = camp.gateway(mqtt)
        camp.logged("gateway", "drops no topic")
        camp.kill("0")
        crew.client.unsubscribe("quiet-mesh/#")
        crew.client.subscribe(f"quiet-mesh/{FATE}")
        # However fast the gateway is, the queue overflows.
        camp.processes["gateway"].send_signal(signal.SIGSTOP)
        send_at_once(crew, range(1500))
        camp.processes["gateway"].send_signal(signal.SIGCONT)
        camp.await_page(url, "max_queued_messages")
        send_at_once(crew, range(1500, 1501))
        crew.wait(FATE, key="1500")
    return list(dict.fromkeys(int(json.loads(it)["key"]) for it in crew.texts(FATE)))[:-1]


def test_a_burst_beyond_the_queue_of_3_1_1_is_an_alarm(camp: Camp) -> None:
    assert overflow_3_1_1(camp)[:1000] == list(range(1000))


@known_issue
def test_known_issue_a_burst_beyond_the_queue_of_3_1_1_is_taken(camp: Camp) -> None:
    assert overflow_3_1_1(camp) == list(range(1500))


def take_in_turn(crew: Subscriber, keys: range) -> None:
    """After a few, the gateway has judged its backlog."""
    for key in keys:
        send_at_once(crew, range(key, key + 1))
        crew.wait(FATE, key=str(key))


@pytest.mark.parametrize("refuses_5", [False, True])
def test_a_queue_that_lost_its_oldest_is_an_alarm(camp: Camp, refuses_5: bool) -> None:
    camp.broker()
    crew = camp.subscribe()
    with proxy(refuses_5, oldest_dropped=(to_drop := list[int]())) as mqtt:
        camp.gateway(mqtt)
        camp.logged("gateway", "drops no topic")
        camp.kill("gateway")
        until(lambda: "false" in crew.texts(f"{OWN}/online"))
        send_at_once(crew, range(20))
        to_drop.extend(range(10))
        url = camp.gateway(mqtt)
        take_in_turn(crew, range(20, 23))
        assert "may be lost" in camp.get(url)


def test_a_broker_that_ties_ids_to_logins_keeps_the_gateway_s_queue(camp: Camp, mqtt: str) -> None:
    camp.broker("allow_anonymous true\nuse_username_as_clientid true")
    crew = camp.subscribe()
    camp.gateway(options := f"{mqtt} --mqtt-user gateway")
    camp.logged("gateway", "broker is connected")
    take_in_turn(crew, range(3))
    assert "false" not in crew.texts(f"{OWN}/online")
    camp.kill("gateway")
    send_at_once(crew, range(3, 8))
    url = camp.gateway(options)
    take_in_turn(crew, range(8, 11))
    await_open_requests(camp, url, 11)
    assert "may be lost" not in camp.get(url)


def test_a_power_cut_that_the_broker_has_not_noticed_is_no_alarm(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    with proxy(hides_ends=True) as mqtt:
        camp.gateway(mqtt)
        camp.logged("gateway", "drops no topic")
        take_in_turn(crew, range(3))
        camp.kill("gateway")
        send_at_once(crew, range(3, 4))
        url = camp.gateway(mqtt)
        take_in_turn(crew, range(4, 7))
        await_open_requests(camp, url, 7)
        assert "may be lost" not in camp.get(url)


def test_a_broker_that_hangs_up_at_each_denial_serves_with_the_least_rights(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    with proxy(hangs_up_at_denials=True) as mqtt:
        url = camp.gateway(mqtt)
        camp.logged("gateway", "drops no topic")
        take_in_turn(crew, range(3))
        camp.play()
        crew.wait("result", run=0)
        assert "may be lost" not in camp.get(url)


def test_an_idle_gateway_fills_no_subscriber_s_queue(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    # It tests its right to read every 3 s.
    time.sleep(7)
    assert not crew.texts(f"{OWN}/input") + crew.texts(f"{OWN}/order")


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_a_broker_that_went_back_to_an_old_queue_is_an_alarm(camp: Camp, end: int) -> None:
    settings = "allow_anonymous true\npersistence true\nsys_interval 1"
    camp.broker(settings)
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway")
    until(lambda: "false" in crew.texts(f"{OWN}/online"))
    camp.processes["broker"].send_signal(signal.SIGUSR1)
    until(Path("mosquitto.db").exists)
    crew.send("input", '{"add": 5, "key": "a"}')
    # An uptime dates a start only to within some seconds.
    time.sleep(6)
    camp.processes["broker"].send_signal(end)
    camp.processes.pop("broker").wait()
    camp.broker(settings)
    crew, url = camp.subscribe(), camp.gateway()
    camp.logged("gateway", "drops no topic")
    crew.client.subscribe("$SYS/broker/uptime")
    until(lambda: any(it.topic[0] == "$" and not it.retain for it in crew.messages))
    crew.send("input", '{"add": 5, "key": "b"}')
    crew.wait(FATE, key="b")
    is_lost = not any('"a"' in it for it in crew.texts(FATE))
    assert ("may be lost" in camp.get(url)) == is_lost == (end == signal.SIGKILL)


@known_issue
def test_known_issue_a_list_that_denies_only_inputs_is_an_alarm(camp: Camp) -> None:
    Path("acl").write_text(rules := "user crew\ntopic #\nuser gateway\ntopic #\n")
    camp.broker("allow_anonymous true\nacl_file acl")
    crew, url = camp.subscribe(), camp.gateway(f"--mqtt {HOST}:{PORT} --mqtt-user gateway")
    camp.logged("gateway", "drops no topic")
    Path("acl").write_text(f"{rules}topic deny quiet-mesh/{OWN}/input\n")
    camp.processes["broker"].send_signal(signal.SIGHUP)
    camp.logged("broker", "Reloading config")
    send_at_once(crew, range(1))
    time.sleep(15)
    assert "may be lost" in camp.get(url)


def test_last_year_s_result_gives_way_though_its_clock_was_ahead(camp: Camp) -> None:
    camp.broker()
    camp.play()
    old = json.loads(camp.report(0, station=1)) | {"run": 900, "started_at": "2999-01-01T00:00:00Z"}
    crew = camp.subscribe()
    crew.client.publish("quiet-mesh/result", json.dumps(old), 1, True).wait_for_publish()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.play()
    crew.wait("result", run=1)
    assert camp.subscribe().wait("result")["run"] == 1


def test_what_a_broker_leaves_out_of_a_flood_is_fetched_in_its_order(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    crew.client.unsubscribe("quiet-mesh/#")
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway", "0")
    send_at_once(crew, range(600))
    crew = camp.subscribe()
    with proxy(left_out=range(300, 400)) as mqtt:
        await_open_requests(camp, camp.gateway(mqtt), 600)
        crew.wait(FATE, key="599")
    keys = dict.fromkeys(int(json.loads(it)["key"]) for it in crew.texts(FATE))
    assert list(keys) == list(range(600))


def test_a_broker_that_forgot_the_gateway_is_an_alarm(camp: Camp) -> None:
    camp.broker()
    url = camp.gateway()
    camp.logged("gateway", "broker is connected")
    assert "may be lost" not in camp.get(url)
    camp.kill("broker")
    camp.broker()
    camp.await_page(url, "had forgotten the gateway")


def test_what_a_reloaded_access_list_dropped_is_published_again(camp: Camp, mqtt: str) -> None:
    def allow(rights: str) -> None:
        Path("acl").write_text(f"user gateway\ntopic {rights} #\nuser crew\ntopic readwrite #\n")

    allow("readwrite")
    camp.broker("allow_anonymous true\nacl_file acl")
    crew, url = camp.subscribe(), camp.gateway(f"{mqtt} --mqtt-user gateway")
    camp.play()
    crew.wait(f"{OWN}/runs/0")
    crew.send("input", '{"add": 5, "key": "a"}')
    crew.wait(FATE, key="a", fate="waiting")
    allow("read")
    camp.processes["broker"].send_signal(signal.SIGHUP)
    camp.logged("broker", "Reloading config")
    camp.play(2)
    camp.await_page(url, "drops topics: .*fate.*runs")
    allow("readwrite")
    camp.processes["broker"].send_signal(signal.SIGHUP)
    crew.wait(FATE, key="a", fate="counted")
    for run in [1, 2]:
        assert crew.wait("result", run=run) == crew.wait(f"{OWN}/runs/{run}")
    until(lambda: "drops topics" not in camp.get(url))
    assert "may be lost" not in camp.get(url)
    allow("write")
    camp.processes["broker"].send_signal(signal.SIGHUP)
    camp.await_page(url, "may be lost: the broker did not let the gateway read")


@pytest.mark.parametrize("limit", ["max_packet_size 6200", "message_size_limit 6100"])
def test_an_answer_that_is_too_long_holds_nothing_up(camp: Camp, mqtt: str, limit: str) -> None:
    camp.broker(f"allow_anonymous true\n{limit}")
    crew = camp.subscribe()
    camp.gateway(mqtt)
    camp.logged("gateway", "broker is connected")
    crew.send("input", json.dumps({"add": "7," * 2000, "key": "long"}))
    crew.wait(FATE, key="long", error="bad-request")
    crew.send("input", json.dumps({"add": "7," * 3000, "key": "longer"}))
    crew.send("input", '{"add": 5, "key": "a"}')
    crew.wait(FATE, key="a", fate="waiting")
    camp.play()
    assert crew.wait("result")["result"]["sum"] == 5


def test_python_hears_an_answer_that_has_no_room_for_its_request(camp: Camp) -> None:
    camp.broker("allow_anonymous true\nmax_packet_size 2100")
    camp.gateway()
    with pytest.raises(Refused, match="room for 512"):
        Gateway(camp.subscribe().client, station=0, timeout=150).order("x" * 2000, key="k")


def test_a_huge_message_takes_no_memory(camp: Camp) -> None:
    camp.broker()
    crew, url = camp.subscribe(), camp.gateway()
    crew.client.unsubscribe("quiet-mesh/#")
    camp.logged("gateway", "broker is connected")
    crew.send("input", " " * 100_000_000)
    crew.send("input", '{"add": 5, "key": "a"}')
    await_open_requests(camp, url, 1)
    status = Path(f"/proc/{camp.processes['gateway'].pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 90_000


def test_a_retained_input_does_not_count_in_the_next_fleet(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    crew.send("input", '{"add": 5, "key": "a"}', retain=True)
    crew.wait(FATE, key="a", fate="waiting")
    assert camp.play()["sum"] == crew.wait("result")["result"]["sum"] == 5
    camp.kill("gateway", "air", *"0123")
    for folder in ["fleet", "air"]:
        shutil.rmtree(folder)
    camp.last_run = -1
    camp.fleet("--unfenced")
    crew = camp.subscribe()
    camp.gateway()
    assert crew.wait(FATE, key="a").get("error") == "retained"
    # Nor does the earlier fleet's result date a key.
    assert crew.wait("result")["run"] == 0
    camp.kill("gateway")
    camp.gateway()
    crew.send("input", '{"add": 7, "key": "b"}')
    crew.wait(FATE, key="b", fate="waiting")
    pages = [json.loads(it.payload) for it in crew.messages if re.search(r"/keys/\d", it.topic)]
    assert {run for page in pages for run in page.values()} == {0}
    assert camp.play()["sum"] == 7


def test_a_gateway_that_exits_is_not_online(camp: Camp) -> None:
    camp.broker()
    for key in range(4):
        crew = camp.subscribe()
        camp.gateway()
        camp.logged("gateway", "drops no topic")
        resource.prlimit(camp.processes["gateway"].pid, resource.RLIMIT_FSIZE, (0, 0))
        crew.send("input", json.dumps({"add": 1, "key": str(key)}))
        assert camp.processes.pop("gateway").wait(150) > 0
        until(lambda: camp.subscribe().texts(f"{OWN}/online") == ["false"])


def test_a_second_gateway_exits_though_it_has_another_name_for_the_broker(camp: Camp) -> None:
    camp.broker(f"allow_anonymous true\nlistener {PORT + 1} {HOST}")
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    second = f"gateway fleet/station-0 --state second --listen {HOST}:0 --mqtt {HOST}:{PORT + 1}"
    assert "another gateway of this rover" in camp.run(second, code=2)
    crew.send("input", '{"add": 5, "key": "a"}')
    crew.wait(FATE, key="a", fate="waiting")


def test_a_gateway_leaves_the_broker_to_hardware_of_a_later_epoch(camp: Camp) -> None:
    camp.broker()
    camp.play()
    camp.report(0)
    crew = camp.subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway")
    # What the gateway of a spare retains, from another machine.
    fleet = json.loads(camp.run("status fleet/station-0 --json"))["fleet"]
    crew.send("probe", json.dumps({"gateway": "spare", "number": 1, "tenure": [fleet, 1]}), True)
    crew.send("input", '{"add": 5, "key": "a"}')
    camp.await_page(camp.gateway(), "left to the hardware")
    assert not crew.texts(FATE)
    camp.run("provision mesh --out next --after fleet --first-run 3 --unfenced")
    for rover in range(4):
        camp.run(f"rekey fleet/station-{rover} --from next")
    camp.play(3)
    crew.wait("rows", run=3)
    crew.send("input", '{"add": 1, "key": "b"}')
    crew.wait(FATE, key="a")
    crew.wait(FATE, key="b")
    own = crew.texts(f"{OWN}/probe")[-1]
    assert json.loads(own)["tenure"] == [fleet, 1]
    # Its own probe is no spare's, though its station is off.
    camp.kill("gateway", "0")
    crew.send("probe", own, retain=True)
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("broker")
    camp.broker()
    camp.subscribe().wait("result")


def test_a_session_that_had_no_probes_raises_no_alarm(camp: Camp) -> None:
    camp.broker()
    crew = camp.subscribe()
    camp.gateway(f"--state earlier --mqtt {HOST}:{PORT}")
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway")
    # It is left as an earlier release leaves it.
    name = camp.logged("broker", r"quietmesh[0-9a-f]{14}")
    old, answers = Client(CallbackAPIVersion.VERSION2, name, clean_session=False), list[object]()
    old.on_unsubscribe = lambda *answer: answers.append(answer)
    old.connect(HOST, PORT)
    old.unsubscribe(f"quiet-mesh/{OWN}/probe")
    until(lambda: old.loop() == 0 and answers)
    old.disconnect()
    crew.send("probe", "", retain=True)
    crew.send("input", '{"add": 5, "key": "a"}')
    url = camp.gateway()
    crew.wait(FATE, key="a")
    crew.send("input", '{"add": 5, "key": "b"}')
    crew.wait(FATE, key="b")
    assert "may be lost" not in camp.get(url)


def test_a_list_that_denies_reading_at_a_start_is_an_alarm(camp: Camp) -> None:
    Path("acl").write_text("topic readwrite #\n")
    camp.broker("allow_anonymous true\nacl_file acl")
    camp.play()
    camp.report(0)
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway")
    Path("acl").write_text("topic write #\n")
    camp.processes["broker"].send_signal(signal.SIGHUP)
    camp.logged("broker", "Reloading config")
    camp.await_page(camp.gateway(), "did not let the gateway read")


def test_a_gateway_does_without_its_probes(camp: Camp) -> None:
    camp.broker()
    camp.play()
    with proxy(refuses_probes=True) as mqtt:
        camp.await_page(camp.gateway(mqtt), "drops topics: .*probe")
        camp.subscribe().wait("result", run=0)


def test_a_limit_on_length_that_is_lifted_is_tried_again(camp: Camp) -> None:
    camp.broker("allow_anonymous true\nmessage_size_limit 180")
    camp.play()
    camp.await_page(camp.gateway(), "drops topics: .*result")
    camp.kill("broker")
    camp.broker()
    camp.subscribe().wait("result", run=0)


def test_a_certificate_that_will_not_do_is_explained(camp: Camp) -> None:
    def sign(name: str, more: str = "") -> None:
        key = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key"
        names = f"-subj /CN={name} -addext subjectAltName=IP:{HOST},IP:::ffff:{HOST}"
        camp.run(f"req -x509 {key} {names} -out {name}.pem {more}", "openssl")

    sign("plain")
    sign("advised", "-addext basicConstraints=CA:FALSE")
    first, second = (f"certfile {it}.pem\nkeyfile {it}.key" for it in ["plain", "advised"])
    camp.broker(f"allow_anonymous true\n{first}\nlistener {PORT + 1} {HOST}\n{second}")
    camp.gateway(f"--mqtt {HOST}:{PORT} --mqtt-ca plain.pem")
    camp.logged("gateway", "self-signed.*basicConstraints=CA:FALSE")
    camp.kill("gateway")
    camp.gateway(f"--mqtt [::ffff:{HOST}]:{PORT + 1} --mqtt-ca advised.pem")
    camp.logged("gateway", "broker is connected")
    camp.run("req -new -key plain.key -subj /CN=old -out old.csr", "openssl")
    camp.run("x509 -req -in old.csr -CA plain.pem -CAkey plain.key -out old.pem", "openssl")
    line = "gateway fleet/station-1 --tls-cert {}.pem --tls-key plain.key"
    assert "does not suit" in camp.run(line.format("advised"), code=2)
    # From 3.2 on, OpenSSL makes no version 1.
    if "Version: 1" in camp.run("x509 -in old.pem -noout -text", "openssl"):
        assert "version 3" in camp.run(line.format("old"), code=2)
