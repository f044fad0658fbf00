"""Calls that a program repeats after a refusal, a new season or a replacement."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from conftest import Camp
from quiet_mesh import Refused, Station, Unconfirmed

ROVER = "fleet/station-0"


def play_the_season_s_last_run(camp: Camp) -> None:
    camp.run(f"submit {ROVER} --add 40")
    camp.play(2)
    camp.new_season(3)
    camp.catch_up(1)


def add_50_in_the_next_season(camp: Camp) -> None:
    camp.catch_up(3)
    camp.run(f"submit {ROVER} --add 50")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_notes", [True, False])
def test_a_correction_that_was_refused_between_two_seasons_takes_nothing_later(
    camp: Camp, has_notes: bool
) -> None:
    if not has_notes:
        Path("notes").touch()
    play_the_season_s_last_run(camp)
    with pytest.raises(Refused, match="season"):
        Station(ROVER, 150, state="notes").add(-30, key="fix")
    add_50_in_the_next_season(camp)
    with pytest.raises((Refused, Unconfirmed, TimeoutError)):
        Station(ROVER, 0, state="notes").add(-30, key="fix")
    assert camp.play()["sum"] == 50


def test_a_note_of_0_10_0_keeps_its_correction_out_of_the_next_season(camp: Camp) -> None:
    name = json.dumps([Station(ROVER).call("/v1/status")["fleet"], 0, "fix"])
    with closing(sqlite3.connect("keys.sqlite")) as keys, keys:
        keys.execute("CREATE TABLE sent (key TEXT PRIMARY KEY, run INTEGER)")
        keys.execute("INSERT INTO sent VALUES (?, 1)", (name,))
    play_the_season_s_last_run(camp)
    add_50_in_the_next_season(camp)
    with pytest.raises((Refused, Unconfirmed, TimeoutError)):
        Station(ROVER, 0, state=".").add(-36, key="fix")
    assert camp.play()["sum"] == 50


def test_a_key_that_is_resumed_from_its_receipt_counts_once_when_it_is_repeated_bare(
    camp: Camp,
) -> None:
    camp.play()
    receipt = Station(ROVER).call("/v1/inputs", {"add": 5, "key": "k"})["receipt"]
    camp.play()
    camp.recover_from_a_lost_log()
    for options in [f"--receipt {receipt} --timeout 0", "--timeout 0"]:
        camp.run(f"submit {ROVER} --add 5 --key k {options}", code=None)
    assert camp.play()["sum"] == 5


def test_an_order_that_shut_out_hardware_took_is_unconfirmed_and_not_refused(camp: Camp) -> None:
    camp.play()
    change = json.loads(camp.run("fleet replace fleet id:0 --via fleet/station-1 --json"))
    camp.play(change["first_run"] - 2 - camp.last_run)
    camp.run(f"order {ROVER} ford --to 1 --key k")
    camp.play()
    with pytest.raises(Unconfirmed):
        Station(ROVER, 150).order("ford", to=1, key="k")


def test_a_correction_that_waited_with_no_date_stays_in_its_season(camp: Camp) -> None:
    camp.play()
    camp.run(f"submit {ROVER} --add 100")
    camp.catch_up(1)
    camp.kill("0")
    Path(ROVER, "api.date").unlink()
    camp.run(f"submit {ROVER} --add -30 --key fix --timeout 0", code=2)
    camp.stations(0)
    camp.new_season(camp.last_run + 3)
    camp.catch_up(4)
    camp.run(f"submit {ROVER} --add 50")
    camp.run(f"submit {ROVER} --add -30 --key fix", code=None)
    assert camp.play()["sum"] == 50


def test_another_tally_s_totals_refuse_no_correction(site: Camp) -> None:
    Path("mesh").mkdir()
    Path("mesh/scenario.toml").write_text(
        'range_m = 100\nruns = 1\nalgorithms = ["census", "max:ore_tally"]\n'
        "[class]\nstations = 4\nmax_diameter = 1\nmin_degree = 3\nmax_degree = 3\n"
    )
    Path("mesh/stations.csv").write_text("id,x_m,y_m\n0,0,0\n1,1,0\n2,2,0\n3,3,0\n")
    site.fleet("--unfenced")
    site.play()
    site.recover_from_a_lost_log()
    (station := Station(ROVER)).call("/v1/inputs", {"add": 100})
    site.catch_up(1)
    station.call("/v1/total", {"field": "ore_tally", "total": 1})
    date = station.call("/v1/status")["resend"]["date"]
    station.call("/v1/total", {"field": "ore_tally", "total": 2})
    station.call("/v1/inputs", {"add": -30, "key": "fix", "date": date})
    assert site.play()["sum"] == 70
