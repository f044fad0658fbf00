"""Base camp's console and its history, on real processes. Chromium drives the page elsewhere."""

import csv
import json
import shutil
from pathlib import Path
from typing import Any

from conftest import HOST, OWN, PORT, Camp, until

ROVER = "fleet/station-0"


def console(camp: Camp, run: int) -> Any:
    """What `rovers` says once it has the rows of a run."""

    def find() -> Any:
        it = json.loads(camp.run(f"rovers {ROVER} --json", code=None) or "{}")
        return it if (it.get("tallies") or {}).get("run") == run else None

    return until(find)


def export(camp: Camp, options: str, *columns: str) -> list[str]:
    lines = csv.DictReader(camp.run(f"export {ROVER} {options}").splitlines())
    return [" ".join(line[it] for it in columns) for line in lines]


def post(camp: Camp, url: str, options: str = "", key: str = "k") -> str:
    order = json.dumps({"text": "Return", "to": 1, "key": key}, separators=(",", ":"))
    return camp.get(f"{url}orders --json {order} {options}")


def test_only_the_operator_orders_and_sees_tallies(camp: Camp) -> None:
    crew = camp.broker().subscribe()
    for name in ["reader", "operator"]:
        Path(name).write_text(name * 3)
    reader, operator = (f"--oauth2-bearer {it * 3}" for it in ["reader", "operator"])
    url = camp.gateway("")
    assert "ask for localhost" in post(camp, url, "--header Host:rival.example")
    assert "another site" in post(camp, url, "--header Origin:http://rival.example")
    assert "application/json" in post(camp, url, "--header Content-Type:text/plain")
    camp.kill("gateway")
    secrets = "--secret-file reader --operator-secret-file operator"
    assert "--tls-cert" in camp.run(f"gateway {ROVER} {secrets} --listen 0.0.0.0:0", code=2)
    assert "another secret" in camp.run(f"gateway {ROVER} {secrets[:-8]} reader", code=2)
    url = camp.gateway(options := f"{secrets} --mqtt {HOST}:{PORT}")
    assert "give the secret" in post(camp, url) and "operator" in post(camp, url, reader)
    for rover, amount in [(1, 90000), (2, 210)]:
        camp.run(f"submit fleet/station-{rover} --add {amount}")
    camp.play()
    assert console(camp, 0)["orders"] == []
    until(lambda: "90210" in "".join(crew.texts(f"{OWN}/console")))
    shown = [camp.get(f"{url}{it} {reader}") for it in ["", "console.json"]]
    shown += [camp.get(f"{url}metrics {operator}"), *crew.texts(f"{OWN}/console")]
    assert not any("90000" in it for it in shown) and "90000" in camp.get(f"{url} {operator}")
    camp.kill("gateway")
    url = camp.gateway(f"{options} --share-rovers")
    assert 'season_samples{station="1"} 90000' in camp.get(f"{url}metrics {reader}")
    until(lambda: '"tally":90000' in crew.texts(f"{OWN}/console")[-1])
    assert "queued" in post(camp, url, operator)


def test_an_order_outlasts_the_gateway_and_the_rover_s_disk(camp: Camp) -> None:
    url = camp.gateway("")
    camp.play()
    console(camp, 0)
    camp.wipe_rover_0()
    assert ["queued" in post(camp, url) for _ in range(2)] == [True, True]
    camp.kill("gateway")
    camp.stations(0)
    url = camp.gateway("")
    until(lambda: camp.play() and "Delivered" in camp.get(url))
    assert camp.run("inbox fleet/station-1").count("Return") == 1
    until(lambda: "_open_requests 0" in camp.get(f"{url}metrics"))
    until(lambda: '"Return" to 1 "Bo"' in camp.run(f"rovers {ROVER}"))
    camp.kill("1")
    assert "queued" in post(camp, url, key="stolen")
    until(lambda: camp.play(station=0) and "Carried" in camp.get(url))
    camp.run(f"fleet stolen fleet 1 --no-wait --via {ROVER}")
    until(lambda: camp.play(station=0) and "Withdrawn" in camp.get(url))


def test_the_history_outlasts_kills_seasons_and_its_disk(camp: Camp) -> None:
    url = camp.gateway("")
    for run in range(6):
        camp.run("submit fleet/station-1 --add 5")
        camp.play()
        if run == 2:
            console(camp, run)
        camp.kill("gateway")
        url = camp.gateway("")
    console(camp, 5)
    camp.new_season(8)
    camp.await_page(url, "A change of the fleet is under way")
    camp.play(3)
    camp.run("submit fleet/station-1 --add 7")
    until(lambda: camp.play()["sum"] == 7)
    console(camp, camp.last_run)
    seasons = ["--by season --rover Bo", "season", "found"]
    assert export(camp, *seasons) == ["0 30", "1 7"]
    assert "2 15" in (runs := export(camp, "--by rover,run --rover 1", "last_run", "tally"))
    camp.run(f"backup {ROVER} backup")
    camp.kill("gateway")
    Path(ROVER, "gateway/history.sqlite").write_bytes(b"damage" * 999)
    url = camp.gateway("")
    camp.await_page(url, "move it away")
    until(lambda: "move it away" in camp.run(f"rovers {ROVER}"))
    assert "not a database" in camp.run(f"backup {ROVER} backup", code=2)
    assert "not a database" in camp.run(f"restore {ROVER} mesh/stations.csv", code=2)
    assert "would destroy" in camp.run("export backup --out backup", code=2)
    camp.kill("gateway")
    shutil.rmtree(f"{ROVER}/gateway")
    camp.gateway("")
    console(camp, camp.last_run)
    assert export(camp, *seasons) == ["1 7"]
    camp.run(f"backup {ROVER} backup")
    camp.run(f"restore {ROVER} backup")
    assert export(camp, "--by rover,run --rover 1", "last_run", "tally") == runs
    assert Path("backup").stat().st_mode & 0o777 == 0o600


def test_each_export_opens_in_gdal_and_holds_no_formula(site: Camp) -> None:
    names = ["=1+1", "<b>&amp;", 'Zoë "Z", Jr', "@x"]
    Path("mesh").mkdir()
    Path("mesh/scenario.toml").write_text(
        "range_m = 100\nruns = 1\n"
        "[class]\nstations = 4\nmax_diameter = 1\nmin_degree = 3\nmax_degree = 3\n"
    )
    with open("mesh/stations.csv", "w") as file:
        rows = [[at, f"36.1000{at}1", "-112.100001", it] for at, it in enumerate(names)]
        csv.writer(file).writerows([["id", "lat", "lon", "name"], *rows])
    site.fleet("--unfenced")
    site.gateway("--time-zone Asia/Kathmandu")
    site.run("submit fleet/station-2 --add 37")
    site.play()
    day = console(site, 0)["days"][0]["day"]
    assert export(site, f"--since {day}", "name") == ["'=1+1", *names[1:3], "'@x"]
    assert export(site, "--by day", "day", "found", "exact") == [f"{day} 37 true"]
    assert export(site, "--by run", "time")[0].endswith("+05:45")
    assert export(site, "--until 2020-01-01") == []
    for kind, layer in {
        "csv": "-oo X_POSSIBLE_NAMES=lon -oo Y_POSSIBLE_NAMES=lat",
        "geojson": "",
        "gpx": "waypoints",
    }.items():
        site.run(f"export {ROVER} --out day.{kind}")
        read = site.run(f"-f GeoJSON /vsistdout/ day.{kind} {layer}", "ogr2ogr")
        features = json.loads(read)["features"]
        assert [it["properties"]["name"].lstrip("'") for it in features] == names
        assert features[2]["geometry"]["coordinates"] == [-112.100001, 36.100021]
        assert "37" in str(features[2]["properties"])
    assert "GPX holds only places" in site.run(f"export {ROVER} --by day --format gpx", code=2)


def test_a_full_queue_of_orders_holds_up_no_other(camp: Camp) -> None:
    url = camp.gateway("")
    camp.play()
    console(camp, 0)
    camp.kill("3")

    def send(key: str, to: int, urgent: bool = False) -> Any:
        order = {"text": key, "to": to, "key": key, "urgent": urgent}
        return json.loads(camp.get(f"{url}orders --json {json.dumps(order).replace(' ', '')}"))

    for nth in range(65):
        send(f"task-{nth}", 3)
    until(lambda: send("flood", 2, urgent=True)["fate"] == "waiting")
    assert [send(f"task-{it}", 3)["fate"] for it in (63, 64)] == ["waiting", "queued"]
    # An inbox would list the order that has waited after this one.
    until(lambda: send("stay", 3, urgent=True)["fate"] == "waiting")
    until(lambda: send("task-64", 3).get("error") == "overtaken")
