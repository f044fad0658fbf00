"""Reports, records and urgent messages at base camp, on real processes."""

import base64
import csv
import json
import random
import resource
import shutil
import sqlite3
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest
from conftest import HOST, OWN, PORT, PROGRAM, Camp, Subscriber, known_issue, until
from quiet_mesh import Refused, Station
from test_broker import proxy

ROVER = "fleet/station-0"
KEYED = f"--mqtt {HOST}:{PORT} --camp-key fleet/camp-key"


@pytest.fixture
def fenced(site: Camp) -> Camp:
    return start_fenced(site)


def start_fenced(site: Camp) -> Camp:
    """Five rovers with reports, and a broker."""
    rows = "".join(f"<b>R{it},36.1,-112.10{it}\n" for it in range(5))
    Path("rovers.csv").write_text(f"name,lat,lon\n{rows}")
    Path("floor.csv").write_text("lat,lon,width_m\n36.1,-112.0995,60\n36.1,-112.1045,60\n")
    options = "--range 250 --ground floor.csv --runs 0 --reports 256 --algorithms census,orders"
    site.run(f"plan rovers.csv {options} --out mesh")
    site.fleet("")
    site.broker()
    return site


def rovers(camp: Camp) -> dict[int, Any]:
    console = json.loads(camp.run(f"rovers {ROVER} --json", code=None) or "{}")
    return {it["station"]: it for it in console.get("rovers", [])}


def test_records_come_whole_in_order_and_once_through_any_loss_at_base_camp(fenced: Camp) -> None:
    camp, crew, draw = fenced, fenced.subscribe(), random.Random(73)
    sent: dict[int, list[tuple[str, bytes]]] = {2: [], 3: []}

    def published(rover: int) -> list[tuple[str, bytes]]:
        records = map(json.loads, crew.texts(f"rover/{rover}/record"))
        return [(it["key"], base64.b64decode(it["data"])) for it in records]

    def send() -> None:
        for rover, records in sent.items():
            for size in 0, draw.randrange(400):
                records.append((key := f"={len(records)}", data := draw.randbytes(size)))
                Station(f"fleet/station-{rover}").record(data, key=key, wait=False)

    def is_published(restarts: bool = False) -> bool:
        camp.play(station=4)
        if restarts:
            restart()
        return all(len(published(rover)) >= len(it) for rover, it in sent.items())

    def restart(wipes: bool = False) -> None:
        camp.kill("gateway")
        if wipes:
            shutil.rmtree(f"{ROVER}/gateway")
        camp.gateway(KEYED)

    camp.gateway(KEYED)
    send()
    until(is_published)
    camp.run(f"backup {ROVER} backup")
    send()
    until(lambda: is_published(restarts=True))
    # Its rovers send it the records again that the broker has had.
    restart(wipes=True)
    camp.run(f"restore {ROVER} backup")
    send()
    until(is_published)
    camp.start("second", f"gateway fleet/station-1 --listen {HOST}:0 {KEYED}")
    for _ in range(3):
        send()
        until(is_published)
    camp.kill("gateway", "0")
    send()
    until(is_published)
    assert {it: published(it) for it in sent} == sent
    fates = map(Station("fleet/station-2").record_fate, ["=0", "never"])
    assert list(fates) == ["delivered", "unknown"]
    camp.run("backup fleet/station-1 backup")
    lines = csv.DictReader(camp.run("export backup --by record --rover 3").splitlines())
    assert [(it["key"][1:], base64.b64decode(it["data"])) for it in lines] == sent[3]


def publish(camp: Camp, crew: Subscriber, key: str) -> list[str]:
    """The keys of rover 2's records at the broker, once it has this one."""
    Station("fleet/station-2").record(b"", key=key, wait=False)
    until(lambda: camp.play(station=4) and f'"{key}"' in "".join(crew.texts("rover/2/record")))
    return [json.loads(it)["key"] for it in crew.texts("rover/2/record")]


def test_a_gateway_that_stalls_in_its_turn_repeats_no_record(fenced: Camp) -> None:
    camp, crew = fenced, fenced.subscribe()
    has_stalled, goes_on = threading.Event(), threading.Event()

    def delay(packet: bytes) -> None:
        if b'"key":"late"' in packet:
            has_stalled.set()
            goes_on.wait(300)

    with proxy(delay=delay) as mqtt:
        camp.gateway(f"{mqtt} --camp-key fleet/camp-key")
        Station("fleet/station-2").record(b"", key="late", wait=False)
        until(lambda: camp.play(station=4) and has_stalled.is_set())
        camp.start("second", f"gateway fleet/station-1 --listen {HOST}:0 {KEYED}")
        publish(camp, crew, "late")
        camp.kill("second")
        goes_on.set()
        assert publish(camp, crew, "next") == ["late", "next"]


def test_a_broker_that_ties_ids_to_logins_gets_each_record_once(fenced: Camp) -> None:
    fenced.kill("broker")
    fenced.broker("allow_anonymous true\nuse_username_as_clientid true")
    crew = fenced.subscribe()
    fenced.gateway(f"{KEYED} --mqtt-user gateway")
    assert [publish(fenced, crew, it) for it in "ab"] == [["a"], ["a", "b"]]


@known_issue
def test_known_issue_gateways_on_brokers_whose_bridge_is_down_publish_once(fenced: Camp) -> None:
    Path("office.conf").write_text(f"user root\nallow_anonymous true\nlistener {PORT + 1} {HOST}\n")
    fenced.start("office", "-c office.conf", "mosquitto")
    fenced.logged("office", " running")
    here, there = fenced.subscribe(), fenced.subscribe(port=PORT + 1)
    fenced.gateway(KEYED)
    options = KEYED.replace(f":{PORT}", f":{PORT + 1}")
    fenced.start("second", f"gateway fleet/station-1 --listen {HOST}:0 {options}")
    assert publish(fenced, here, "a") + publish(fenced, there, "a") == ["a"]


def test_no_record_is_acknowledged_that_base_camp_has_not_saved(fenced: Camp) -> None:
    camp, rover = fenced, Station("fleet/station-2")
    Path("other-key").write_bytes(bytes(range(32)))
    assert "not this fleet's" in camp.run(f"gateway {ROVER} --camp-key other-key", code=2)
    assert "is no camp-key" in camp.run(f"gateway {ROVER} --camp-key rovers.csv", code=2)
    Path(ROVER, "gateway/history.sqlite").write_bytes(b"damage" * 999)
    url = camp.gateway(KEYED)
    rover.record(b"basalt", key="k", wait=False)
    until(lambda: camp.play() and "records wait on their rovers" in camp.get(url))
    camp.play(4)
    assert rover.record_fate("k") == "waiting"
    Path(ROVER, "gateway/history.sqlite").unlink()
    with ThreadPoolExecutor() as threads:
        fate = threads.submit(Station(rover.folder, timeout=900).record, b"basalt", key="k")
        until(lambda: camp.play() and fate.done())
    assert fate.result()["fate"] == "delivered"
    assert "YmFzYWx0" in camp.run(f"export {ROVER} --by record")
    with pytest.raises(Refused, match="at most"):
        Station(rover.folder, timeout=150).record(bytes(1 << 20), key="long")
    assert "no folder" in camp.run(f"backup {ROVER} unplugged/backup", code=2)
    camp.run("plan mesh --reports 0 --runs 0 --out plain")
    camp.run("fleet apply fleet plain --via fleet/station-1")
    until(lambda: camp.play() and "leave out --camp-key" in camp.get(url))


def test_a_fleet_with_no_reports_refuses_a_camp_key(camp: Camp) -> None:
    Path("key").write_bytes(bytes(32))
    assert "has no reports" in camp.run(f"gateway {ROVER} --camp-key key", code=2)


def test_a_missing_rover_has_its_last_position_and_battery_everywhere(fenced: Camp) -> None:
    camp, crew = fenced, fenced.subscribe()
    url = camp.gateway(f"{KEYED} --scenario mesh")

    def told(part: str, name: str) -> list[Any]:
        return [(rovers(camp).get(it, {}).get(part) or {}).get(name) for it in (2, 3)]

    def report(lat: float, battery: int) -> None:
        for rover in 2, 3:
            Station(f"fleet/station-{rover}").report(lat=lat, lon=-112.102, battery=battery * rover)
        until(lambda: camp.play() and told("position", "lat") == [lat, lat])

    report(36.1001, 30)
    report(36.11, 7)
    camp.kill("2", "3")
    camp.play(2)
    until(lambda: told("absence", "cause") == ["battery", "strayed"])
    for shown in camp.get(url), camp.run(f"rovers {ROVER}"):
        assert "Battery 14%. It was at 36.11000, -112.10200, " in shown
    until(lambda: '"lat":36.11,' in "".join(crew.texts("rover/2/report")))
    metrics = camp.get(f"{url}metrics")
    assert 'rover_battery_ratio{station="2"} 0.14' in metrics
    assert "latitude" not in metrics and '"reported"' not in "".join(crew.texts(f"{OWN}/console"))
    for by, kind, layer, places in [
        ("report", "csv", "-oo X_POSSIBLE_NAMES=lon -oo Y_POSSIBLE_NAMES=lat", [36.1001, 36.11]),
        ("report", "gpx", "track_points", [36.1001, 36.11]),
        ("report,season", "geojson", "", [36.11]),
        ("rover", "gpx", "waypoints", [36.11]),
    ]:
        camp.run(f"export {ROVER} --by {by} --rover 2 --out out.{kind}")
        read = camp.run(f"-f GeoJSON /vsistdout/ out.{kind} {layer}", "ogr2ogr")
        points = filter(None, (it["geometry"] for it in json.loads(read)["features"]))
        assert list(dict.fromkeys(it["coordinates"][1] for it in points))[-2:] == places
    assert camp.run(f"export {ROVER} --by report --until 2020-01-01").count("\n") == 0


def test_an_urgent_message_is_an_alarm_until_it_is_cleared(camp: Camp) -> None:
    camp.broker()
    crew, url = camp.subscribe(), camp.gateway()
    with ThreadPoolExecutor() as threads:
        rover = Station("fleet/station-3", timeout=900)
        sending = threads.submit(rover.order, "MAYDAY", key="k", to=1, urgent=True)
        until(lambda: camp.play() and sending.done())
    until(lambda: "rover 3 has sent an urgent" in "".join(crew.texts(f"{OWN}/alarms")))
    [message] = json.loads(until(lambda: crew.texts(f"{OWN}/urgent"))[-1])
    assert (message["from"], message["text"]) == (3, "MAYDAY")
    for count in 1, 0:
        camp.kill("gateway")
        url = camp.gateway()
        assert f"_urgent_messages {count}" in camp.get(f"{url}metrics")
        crew.send("order", json.dumps({"clear": message["id"]}))
        until(lambda: crew.texts(f"{OWN}/urgent")[-1] == "[]")


def urgent(camp: Camp, url: str) -> list[str]:
    return sorted(it["text"] for it in json.loads(camp.get(f"{url}console.json"))["urgent"])


def test_a_restored_camp_shows_the_messages_that_nobody_has_cleared(camp: Camp) -> None:
    url = camp.gateway("")
    for rover, text in (2, "cleared"), (3, "stands"), (0, "rover-0"):
        camp.run(f"order fleet/station-{rover} {text} --urgent --to 1 --key alarm-1")
    camp.get(f'{url}orders --json {{"text":"own","key":"own","urgent":true}}')
    until(lambda: camp.play() and "Delivered" in camp.get(url))
    until(lambda: camp.play() and urgent(camp, url) == ["cleared", "rover-0", "stands"])
    messages = json.loads(camp.get(f"{url}console.json"))["urgent"]
    [id] = (it["id"] for it in messages if it["text"] == "cleared")
    camp.get(f'{url}orders --json {{"clear":"{id}"}}')

    def is_backed_up() -> bool:
        camp.run(f"backup {ROVER} backup")
        saved = camp.run("rovers backup", code=None)
        return saved.count("URGENT") == 2 and "stands" in saved

    until(is_backed_up)
    camp.kill("gateway", "0", "1", "2", "3")
    shutil.rmtree(f"{ROVER}/gateway")
    camp.run(f"restore {ROVER} backup")
    assert urgent(camp, camp.gateway("")) == ["rover-0", "stands"]


def test_a_restore_clears_no_message_that_another_camp_s_console_has_sent(camp: Camp) -> None:
    url = camp.gateway("")
    camp.get(f'{url}orders --json {{"text":"flood","key":"own","urgent":true,"to":1}}')
    until(lambda: camp.play() and "Delivered" in camp.get(url))
    assert urgent(camp, url) == []

    def is_backed_up() -> bool:
        camp.run(f"backup {ROVER} backup")
        return bool(sqlite3.connect("backup").execute("SELECT * FROM clearings").fetchall())

    until(is_backed_up)
    camp.kill("gateway")
    camp.run("restore fleet/station-1 backup")
    camp.start("second", f"gateway fleet/station-1 --listen {HOST}:0")
    other = camp.logged("second", r"https?://\S+/")
    until(lambda: camp.play() and urgent(camp, other) == ["flood"])


def test_a_delivered_message_outlasts_its_addressee_s_store(camp: Camp) -> None:
    order = "order fleet/station-3 hurt --to 0 --urgent --key k --json"
    until(lambda: camp.play() and "delivered" in camp.run(order))
    # A rover with no store learns only the last 32 results.
    camp.catch_up(34)
    camp.kill("0")
    shutil.rmtree(f"{ROVER}/state")
    camp.stations(0)
    url = camp.gateway("")
    until(lambda: camp.play() and urgent(camp, url) == ["hurt"])
    assert camp.run(f"inbox {ROVER}").count("hurt") == 1


@pytest.mark.parametrize("is_sent_first", [False, True])
def test_a_commit_that_a_full_card_does_not_take_holds_up_no_urgent_message(
    fenced: Camp, is_sent_first: bool
) -> None:
    camp, url = fenced, fenced.gateway("--state laptop")
    camp.catch_up(2)
    order = "order fleet/station-3 hurt --to 0 --urgent --key k"
    if is_sent_first:
        camp.run(order)
    camp.run("steer air hold 2 --slot 300 --wait")
    resource.prlimit(camp.processes["0"].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    camp.play(2)
    camp.run(order)
    until(lambda: camp.play() and urgent(camp, url) == ["hurt"])
    assert json.loads(camp.run(f"result {ROVER} --run 2 --json", code=None))["status"] == "pending"


def test_a_backup_in_memory_lets_no_rover_forget(
    fenced: Camp, monkeypatch: pytest.MonkeyPatch
) -> None:
    crew = fenced.subscribe()
    fenced.gateway(KEYED)
    publish(fenced, crew, "a")
    monkeypatch.delenv("QUIET_MESH_SCRATCH")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        fenced.run(f"backup {ROVER} {memory}/backup")
    history = sqlite3.connect(f"{ROVER}/gateway/history.sqlite", timeout=150)
    assert not history.execute("SELECT * FROM notes WHERE name = 'backed-up'").fetchall()


def test_a_camp_publishes_what_another_has_only_given_its_own_broker(fenced: Camp) -> None:
    camp, crew = fenced, fenced.subscribe()
    camp.start("second", f"gateway fleet/station-1 --listen {HOST}:0 {KEYED}")
    assert [publish(camp, crew, it) for it in "ab"][-1] == list("ab")
    camp.kill("second", "broker")
    camp.run("backup fleet/station-1 backup")
    camp.run(f"restore {ROVER} backup")
    # Each camp's computer has a broker of its own, at the same address.
    crew = camp.broker().subscribe()
    camp.gateway(KEYED)
    assert publish(camp, crew, "c") == list("abc")


def test_a_second_gateway_repeats_no_record_after_the_broker_has_forgotten(fenced: Camp) -> None:
    camp, crew = fenced, fenced.subscribe()
    camp.gateway(KEYED)
    assert [publish(camp, crew, it) for it in "abc"][-1] == list("abc")
    # The gateway may hear its last record come back later than the crew does.
    history = sqlite3.connect(f"{ROVER}/gateway/history.sqlite", timeout=150)
    until(lambda: len(history.execute("SELECT id FROM published").fetchall()) == 3)
    history.close()
    camp.kill("broker")
    crew = camp.broker().subscribe()
    until(lambda: crew.texts("records-turn/0/2"))
    camp.kill("gateway", "0")
    camp.start("second", f"gateway fleet/station-1 --listen {HOST}:0 {KEYED}")
    assert publish(camp, crew, "d") == ["d"]


def test_a_report_has_the_fix_of_its_own_run_and_a_record_that_of_its_filing(fenced: Camp) -> None:
    camp, rover = fenced, Station("fleet/station-2")
    camp.gateway(KEYED)

    def go(lat: float) -> None:
        rover.report(lat=lat, lon=-112.102, battery=80.0)
        until(lambda: camp.play() and rovers(camp).get(2, {}).get("position", {}).get("lat") == lat)

    go(36.1001)
    rover.record(bytes(2000), key="core", wait=False)
    go(36.1002)
    until(lambda: camp.play() and rover.record_fate("core") == "delivered")
    [line] = csv.DictReader(camp.run(f"export {ROVER} --by record").splitlines())
    assert line["lat"] == "36.1001"
    # A rover that is on for one run has no earlier fix. A virtual clock may outrun its report.
    camp.kill("3")
    camp.run("steer air move 3 -- -250 10")

    def visit() -> bool:
        camp.stations(3)
        camp.play()
        camp.kill("3")
        return bool(rovers(camp)[3]["position"]["x_m"] == -250)

    until(visit)


def test_a_secret_s_file_may_have_a_mark_and_spaces(camp: Camp) -> None:
    Path("secret").write_text(f"\ufeff{'x' * 16} \r\n")
    url = camp.gateway("--secret-file secret")
    assert "quiet_mesh" in camp.get(f"{url}metrics --oauth2-bearer {'x' * 16}")


def test_the_camp_and_the_queues_that_0_15_0_wrote_open_whole(site: Camp) -> None:
    """make_camp_0_15_0.py says what they hold."""
    shutil.copy(Path(__file__).with_name("camp-0.15.0.tar.xz"), "camp.tar.xz")
    site.run("-xf camp.tar.xz", "tar")
    site.last_run, old_backup = int(Path("last-run").read_text()), Path("backup").read_bytes()
    site.start("air", "channel mesh --dir air --hold --clock virtual")
    site.stations(*range(len(list(Path("fleet").glob("station-*")))))
    crew = site.broker().subscribe()
    retained = Path("retained").read_text()
    crew.client.publish("quiet-mesh/rover/2/record", retained, 1, True).wait_for_publish(150)
    url = site.gateway(KEYED)
    assert urgent(site, url) == ["stands"]
    assert publish(site, crew, "new") == ["b", "unpublished", "waiting", "new"]
    assert json.loads(crew.texts("rover/2/record")[-1])["depth"] == 4
    until(lambda: site.play() and urgent(site, url) == ["stands", "waiting"])
    for key, fate in ("withdrawn", "withdrawn"), ("stands", "delivered"):
        body = {"text": key, "key": key} | ({"urgent": True} if key == "stands" else {"to": 1})
        assert Station("fleet/station-3").call("/v1/orders", body)["status"] == fate
    site.run("restore fleet/station-1 backup")
    for history in "backup", "fleet/station-1":
        lines = csv.DictReader(site.run(f"export {history} --by record").splitlines())
        assert [it["name"] + it["key"] for it in lines] == ["<b>R2a", "<b>R2b", "<b>R2unpublished"]
        assert "stands" in site.run(f"rovers {history}")
    assert Path("backup").read_bytes() == old_backup
    site.run(f"backup {ROVER} backup")
    assert site.run("export backup --by record").count("\n") == 5


def test_what_a_client_has_posted_ages_whatever_the_clock_does(fenced: Camp) -> None:
    camp, rover = fenced, Station("fleet/station-2")
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    settings = f"LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE=clock FAKETIME_NO_CACHE=1"
    settings += " FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1"

    def set_clock(offset: str) -> None:
        Path("offset").write_text(offset)
        Path("offset").rename("clock")

    def last_report() -> Any:
        camp.play()
        it = rovers(camp).get(2, {})
        return it if it.get("position", {}).get("lat") == 36.2 else None

    set_clock("+9h")
    camp.kill("2")
    camp.start("2", f"{settings} {PROGRAM} station fleet/station-2 --channel air", "env")
    camp.stations()
    camp.gateway(KEYED)
    rover.report(lat=36.2, lon=-112.102, battery=80)
    assert until(last_report)["report"]["battery"]["percent"] == 80
    set_clock("+0")

    def age_s(it: Any) -> float:
        reported, fixed = (
            datetime.fromisoformat(it[part]["at"]) for part in ("report", "position")
        )
        return (reported - fixed).total_seconds()

    first = age_s(until(last_report))
    until(lambda: age_s(until(last_report)) > first + 1)
    set_clock("+11h")
    until(lambda: (it := until(last_report)["report"])["battery"]["run"] < it["run"])
