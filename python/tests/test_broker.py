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
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest
from conftest import DATE, FATE, HOST, OWN, PORT, Camp, Subscriber, known_issue, until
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


def is_needed(packet: bytes) -> bool:
    """Whether the least access list that the manual asks for allows it."""
    is_request = any(f"{OWN}/{it}".encode() in packet for it in ("input", "order"))
    return not (packet[0] >> 4 == 3 and is_request) and b"/sent/" not in packet


@contextmanager
def proxy(
    refuses_5: bool = False,
    left_out: range = range(0),
    oldest_dropped: list[int] | None = None,
    hangs_up_at_denials: bool = False,
    hides_ends: bool = False,
    delay: Callable[[bytes], object] = bool,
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
            sent = ((delay(it), it)[1] for it in packets(self.request))
            if b"MQTT\x05" in (connect := next(sent, b"")) and refuses_5:
                self.request.sendall(b"\x20\x02\x00\x01")
                return
            with socket.create_connection((HOST, PORT)) as broker:
                broker.sendall(connect)
                kept = (it for it in packets(broker) if next(numbers) not in left_out)
                kept = (it for it in kept if not is_dropped(it))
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

    def tally_above(count: int) -> int | None:
        status = json.loads(camp.run("status fleet/station-0 --json"))
        return next((it["value"] for it in status["input"] if (it["value"] or 0) > count), None)

    # Each input waits for the disk, so only a tally that stands still is a stall.
    taken = 0
    while taken < 10_000:
        taken = until(partial(tally_above, taken))
        time.sleep(0.5)
    assert camp.play()["sum"] == 10_000 and "may be lost" not in camp.get(url)


def overflow_3_1_1(camp: Camp) -> list[int]:
    """Sends a burst of 1,500, waits for the alarm, and returns the keys that were taken."""
    crew = camp.broker().subscribe()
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


def take_in_turn(crew: Subscriber, keys: range) -> None:
    for key in keys:
        send_at_once(crew, range(key, key + 1))
        crew.wait(FATE, key=str(key))


def send_numbered(crew: Subscriber, numbers: range) -> None:
    for seq in numbers:
        crew.send("input", json.dumps({"add": 1, "key": str(seq), "sender": "lab", "seq": seq}))
    crew.send("sent/lab", str(numbers[-1]), retain=True)


def await_gap(camp: Camp, url: str) -> range:
    """The first that an alarm names."""
    found = until(lambda: re.search(r"lab may be lost: (\d+) to (\d+)", camp.get(url)))
    return range(int(found[1]), int(found[2]) + 1)


@pytest.mark.parametrize("lost", ["newest", "oldest", "in a crash", "to the list"])
def test_numbers_show_what_a_broker_has_lost(camp: Camp, lost: str) -> None:
    Path("acl").write_text(rules := "user crew\ntopic #\nuser gateway\ntopic #\n")
    settings = "allow_anonymous true\nacl_file acl\npersistence true\nmax_queued_messages 50"
    camp.broker(settings)
    crew = camp.subscribe()
    with proxy(oldest_dropped=(to_drop := list[int]())) as mqtt:
        url = camp.gateway(options := f"{mqtt} --mqtt-user gateway")
        camp.logged("gateway", "drops no topic")
        send_numbered(crew, range(1, 4))
        crew.wait(FATE, key="3", fate="waiting")
        until(lambda: "may be lost" not in camp.get(url))
        camp.kill("gateway")
        until(lambda: "false" in crew.texts(f"{OWN}/online"))
        if lost == "to the list":
            Path("acl").write_text(f"{rules}topic deny quiet-mesh/{OWN}/input\n")
            camp.processes["broker"].send_signal(signal.SIGHUP)
            camp.logged("broker", "Reloading config")
        camp.processes["broker"].send_signal(signal.SIGUSR1)
        until(Path("mosquitto.db").exists)
        send_numbered(crew, range(4, last := 101 if lost == "newest" else 31))
        if lost == "in a crash":
            camp.kill("broker")
            camp.broker(settings)
            send_numbered(crew := camp.subscribe(), range(last, last := last + 1))
        to_drop.extend(range(10 * (lost == "oldest")))
        url = camp.gateway(options)
        assert await_gap(camp, url).start >= 4
        assert "gateway_alarms 0" not in camp.get(f"{url}metrics")
        Path("acl").write_text(rules)
        camp.processes["broker"].send_signal(signal.SIGHUP)
        while (gap := re.search(r"lab may be lost: (\d+)", camp.get(url))) is not None:
            send_numbered(crew, range(seq := int(gap[1]), seq + 1))
        until(lambda: camp.play()["sum"] >= last - 1)
        assert camp.play()["sum"] == last - 1


def test_a_backlog_as_long_as_the_usual_queue_is_an_alarm(camp: Camp, mqtt: str) -> None:
    crew = camp.broker().subscribe()
    crew.client.unsubscribe("quiet-mesh/#")
    camp.gateway(mqtt)
    camp.logged("gateway", "drops no topic")
    camp.kill("gateway", "0")
    until(lambda: camp.subscribe().texts(f"{OWN}/online") == ["false"])
    send_at_once(crew, range(1100))
    for _ in range(2):
        camp.await_page(camp.gateway(mqtt), "max_queued_messages")
        camp.kill("gateway")


def test_a_gateway_does_without_its_date_and_the_senders_numbers(camp: Camp) -> None:
    denied = "".join(f"topic deny quiet-mesh/{OWN}/{it}\n" for it in ["keys/#", "sent/#"])
    Path("acl").write_text(f"topic #\n{denied}user crew\ntopic #\n")
    camp.broker("allow_anonymous true\nacl_file acl")
    camp.await_page(url := camp.gateway(), "drops topics: .*keys.*date")
    take_in_turn(crew := camp.subscribe(), range(1))
    camp.play()
    crew.wait("result", run=0)
    assert "may be lost" not in camp.get(url)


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
    crew = camp.broker().subscribe()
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
    crew = camp.broker().subscribe()
    with proxy(hangs_up_at_denials=True) as mqtt:
        url = camp.gateway(mqtt)
        camp.logged("gateway", "drops no topic")
        take_in_turn(crew, range(3))
        camp.play()
        crew.wait("result", run=0)
        assert "may be lost" not in camp.get(url)


def test_an_idle_gateway_fills_no_subscriber_s_queue(camp: Camp) -> None:
    crew = camp.broker().subscribe()
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    time.sleep(2)
    before = len(crew.messages)
    time.sleep(5)
    assert len(crew.messages) == before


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
    crew = camp.broker().subscribe()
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
    until(lambda: Path("broker.log").read_text().count("Reloading config") == 3)
    camp.play()
    camp.await_page(url, "drops topics: .*result")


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
    camp.broker("allow_anonymous true\nmax_packet_size 2160")
    camp.gateway()
    with pytest.raises(Refused, match="room for 512"):
        Gateway(camp.subscribe().client, station=0, timeout=150).order("x" * 2000, key="k")


def peak_kib_after_a_huge_message(camp: Camp, mqtt: str) -> int:
    camp.broker()
    crew, url = camp.subscribe(), camp.gateway(mqtt)
    crew.client.unsubscribe("quiet-mesh/#")
    camp.logged("gateway", "broker is connected")
    crew.send("input", " " * 100_000_000)
    crew.send("input", '{"add": 5, "key": "a"}')
    await_open_requests(camp, url, 1)
    status = Path(f"/proc/{camp.processes['gateway'].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0])


def test_a_huge_message_takes_no_memory(camp: Camp) -> None:
    assert peak_kib_after_a_huge_message(camp, f"--mqtt {HOST}:{PORT}") < 90_000


@known_issue
def test_known_issue_nor_does_a_huge_message_under_3_1_1(camp: Camp) -> None:
    with proxy(refuses_5=True) as mqtt:
        assert peak_kib_after_a_huge_message(camp, mqtt) < 90_000


@known_issue
def test_known_issue_a_lost_message_with_no_number_is_an_alarm(camp: Camp) -> None:
    rules = f"user crew\ntopic #\nuser gateway\ntopic #\ntopic deny quiet-mesh/{OWN}/input\n"
    Path("acl").write_text(rules)
    camp.broker("allow_anonymous true\nacl_file acl")
    crew, url = camp.subscribe(), camp.gateway(f"--mqtt {HOST}:{PORT} --mqtt-user gateway")
    camp.logged("gateway", "drops no topic")
    crew.send("input", '{"add": 5, "key": "a"}')
    crew.send("order", '{"text": "it follows the input", "key": "b"}')
    crew.wait(FATE, key="b")
    assert "may be lost" in camp.get(url)


def test_a_held_correction_with_no_date_stays_in_its_season(camp: Camp) -> None:
    camp.broker()
    crew, bridge = camp.subscribe(), camp.subscribe().client
    camp.gateway()
    bridge.disconnect()
    bridge.loop_stop()
    bridge.publish(f"quiet-mesh/{OWN}/input", '{"add": -5, "key": "old"}', qos=1)
    camp.new_season(2)
    camp.play(4)
    crew.send("input", '{"add": 5, "key": "new"}')
    until(lambda: camp.play()["sum"] == 5)
    bridge.reconnect()
    bridge.loop_start()
    until(lambda: camp.play() and '"final":true,"key":"old"' in "".join(crew.texts(FATE)))
    assert camp.play()["sum"] == 5


def test_a_retained_input_does_not_count_in_the_next_fleet(camp: Camp) -> None:
    crew = camp.broker().subscribe()
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    crew.send("input", '{"add": 5, "key": "a"}', retain=True)
    crew.wait(FATE, key="a", error="retained")
    crew.send("input", '{"add": 5, "key": "a"}')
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
    assert json.loads(crew.texts(f"{OWN}/keys/date")[-1])["resend"]["unanswered"] == 0
    assert camp.play()["sum"] == 7


def test_a_retained_correction_counts_once_it_is_sent_as_advised(camp: Camp, mqtt: str) -> None:
    crew = camp.broker().subscribe()
    camp.run("submit fleet/station-0 --add 10")
    camp.play()
    camp.report(0)
    status = json.loads(camp.run("status fleet/station-0 --json"))
    fix = json.dumps({"add": -3, "key": "fix", "fleet": status["fleet"]} | status["resend"])
    crew.send("input", fix, retain=True)
    camp.gateway(mqtt)
    crew.wait(FATE, key="fix", error="retained")
    crew.send("input", fix)
    crew.wait(FATE, key="fix", fate="waiting")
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
    date = json.loads(crew.texts(DATE)[-1]) | {"tenure": 1}
    date["resend"]["gateway"] = "spare"
    crew.send("keys/date", json.dumps(date), True)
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
    own = crew.wait(DATE, tenure=1, taken=2)
    # Its own date is no spare's, though its station is off.
    camp.kill("gateway", "0")
    crew.send("keys/date", json.dumps(own), retain=True)
    camp.gateway()
    camp.logged("gateway", "drops no topic")
    camp.kill("broker")
    camp.broker()
    camp.subscribe().wait("result")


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
