"""What `submit`, `order` and the Python client know from their notes, once a rover has forgotten it."""

import json
import resource
import shutil
import signal
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import pytest
from conftest import Camp, until
from quiet_mesh import Json, Refused, Station, Unconfirmed

ROVER = "fleet/station-0"


@pytest.fixture
def notes(camp: Camp) -> Path:
    (folder := Path("quiet-mesh")).mkdir()
    return folder


@pytest.mark.parametrize("is_damaged", [False, True])
def test_submit_heeds_the_database_of_an_earlier_python_client_once_that_is_converted(
    camp: Camp, notes: Path, is_damaged: bool
) -> None:
    station, key = Station(ROVER), "pr\u00f8ve-\U0001faa8"
    with closing(sqlite3.connect(notes / "keys.sqlite")) as keys, keys:
        keys.execute("CREATE TABLE sent (key TEXT PRIMARY KEY, run INTEGER)")
        row = json.dumps([station.call("/v1/status")["fleet"], 0, key])
        keys.execute("INSERT INTO sent VALUES (?, 0)", (row,))
    camp.play()
    station.call("/v1/inputs", {"add": 5, "key": key})
    camp.play()
    camp.recover_from_a_lost_log()
    if is_damaged:
        (notes / "keys.sqlite").write_bytes(b"x" + (notes / "keys.sqlite").read_bytes())
    # The station then takes keys with no date again.
    camp.new_season(camp.last_run + 3)
    camp.catch_up(4)
    with pytest.raises(TimeoutError):
        Station(ROVER, timeout=0).add(10, key="new")
    assert not (notes / "keys.sqlite").exists()
    camp.run(f"submit {ROVER} --add 5 --key {key} --timeout 0", code=None)
    assert camp.play()["sum"] == 10


@pytest.mark.filterwarnings("error")
def test_a_damaged_database_stops_no_note(camp: Camp, notes: Path) -> None:
    (notes / "keys.sqlite").touch()
    camp.play()
    with pytest.raises(TimeoutError):
        Station(ROVER, timeout=0).add(5, key="k")
    assert any((notes / "keys").iterdir())


def test_with_no_notes_submit_sends_a_key_only_to_a_log_that_has_all(
    camp: Camp, notes: Path
) -> None:
    (notes / "keys").touch()
    camp.play()
    camp.run(f"submit {ROVER} --add 5 --key old")
    camp.play()
    camp.recover_from_a_lost_log()
    camp.run(f"submit {ROVER} --add 5 --key old", code=2)
    camp.run(f"submit {ROVER} --add 10")
    assert camp.play()["sum"] == 15


def test_submit_calls_no_wait_for_a_recovery_a_refusal(camp: Camp) -> None:
    camp.play()
    camp.wipe_rover_0()
    camp.stations(0)
    said = camp.run(f"submit {ROVER} --add 5 --key new --timeout 2", code=2)
    assert "has lost its log" in said
    assert "safe to offer again" in said


def test_notes_that_were_begun_again_vouch_for_no_earlier_key(camp: Camp, notes: Path) -> None:
    def add(amount: int, key: str) -> None:
        with suppress(TimeoutError):
            Station(ROVER, timeout=0).add(amount, key=key)

    camp.play()
    add(5, "old")
    camp.play()
    shutil.rmtree(notes)
    add(1, "new")
    camp.play()
    camp.recover_from_a_lost_log()
    with pytest.raises(Refused, match="cannot tell"):
        add(5, "old")
    add(2, "newer")
    assert camp.play(2)["sum"] == 8


def test_notes_that_were_put_back_vouch_for_no_key_after_a_second_loss(
    camp: Camp, notes: Path
) -> None:
    def submit(amount: int, key: str, code: int = 0) -> None:
        camp.run(f"submit {ROVER} --add {amount} --key {key}", code=code)

    camp.play()
    submit(100, "first")
    camp.catch_up(1)
    camp.kill("0")
    for it in ROVER, notes:
        shutil.copytree(it, f"{it}.old", ignore=shutil.ignore_patterns("*.sock"))
    camp.stations(0)
    camp.catch_up(2)
    submit(5, "k")
    camp.catch_up(1)
    camp.kill("0")
    for it in ROVER, notes:
        shutil.rmtree(it)
        Path(f"{it}.old").rename(it)
    camp.stations(0)
    camp.catch_up(3)
    submit(1, "any", code=2)
    camp.recover_from_a_lost_log()
    submit(5, "k", code=2)
    assert camp.play()["sum"] == 105


def test_a_key_that_meets_the_end_of_a_recovery_is_judged_by_the_true_lapse(
    camp: Camp, monkeypatch: pytest.MonkeyPatch
) -> None:
    camp.play()
    camp.run(f"submit {ROVER} --add 100 --key old")
    camp.play()
    camp.recover_from_a_lost_log()
    camp.catch_up(1)
    camp.kill("0")
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    station = Station(ROVER, timeout=0)
    call = station.call

    def call_after_a_run(target: str, body: Json | None = None) -> Json:
        if body:
            camp.catch_up(2)
        return call(target, body)

    monkeypatch.setattr(station, "call", call_after_a_run)
    for _ in range(2):
        with suppress(TimeoutError):
            station.add(5, key="new")
    assert camp.play()["sum"] == 105


def test_orders_keep_their_age_or_stay_withdrawn_through_a_lost_log(camp: Camp) -> None:
    def order(key: str) -> str:
        try:
            return str(Station(ROVER, timeout=0).order(key, to=1, key=key)["fate"])
        except (TimeoutError, Unconfirmed) as it:
            return str(it)

    given = camp.play() and Station(ROVER).call("/v1/status")["resend"]["unanswered"]
    keys = ["kept", "also-kept", "gone", "also-gone"]
    for key in keys[:2]:
        order(key)
    for key in keys[2:]:
        Station(ROVER).call("/v1/orders", {"text": key, "to": 1, "key": key})
        camp.run(f"order {ROVER} --withdraw --key {key}")
    camp.recover_from_a_lost_log()
    assert all("no last word" in order(key) for key in keys[::2])
    for code, key in enumerate(keys[1::2]):
        camp.run(f"order {ROVER} {key} --to 1 --key {key}", code=code)
    camp.catch_up(3)
    assert ["withdrawn" in order(key) for key in keys[::2]] == [False, True]
    inbox = json.loads(camp.run("inbox fleet/station-1 --json"))
    assert [(it["text"], it["given"]) for it in inbox] == [(key, given) for key in keys[:2]]


@pytest.mark.parametrize(
    "loses_notes", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True))]
)
def test_known_issue_an_order_stays_withdrawn_if_log_and_notes_are_lost(
    camp: Camp, notes: Path, loses_notes: bool
) -> None:
    camp.play()
    order = f"order {ROVER} ford --to 2 --key k"
    camp.run(order)
    camp.run(f"order {ROVER} --withdraw --key k")
    if loses_notes:
        shutil.rmtree(notes)
    camp.recover_from_a_lost_log()
    camp.run(order, code=None)
    camp.play(4)
    assert "ford" not in camp.run("inbox fleet/station-2")


def test_a_correction_that_waits_for_its_station_stays_in_its_season(camp: Camp) -> None:
    camp.run(f"submit {ROVER} --add 40")
    camp.play(2)
    camp.new_season(3)
    camp.kill("0")
    station = Station(ROVER, 0.3)
    with pytest.raises(TimeoutError):
        station.add(-3, key="python")
    camp.start("submit", f"submit {ROVER} --add=-30 --key submit --timeout 150")
    camp.logged("submit", r"\S")
    camp.processes["submit"].send_signal(signal.SIGSTOP)
    camp.stations(0)
    camp.catch_up(4)
    camp.run(f"submit {ROVER} --add 100")
    camp.processes["submit"].send_signal(signal.SIGCONT)
    station.timeout = 150
    with pytest.raises(Refused, match="season"):
        station.add(-3, key="python")
    assert (camp.processes["submit"].wait(150), camp.play()["sum"]) == (2, 100)


@pytest.mark.parametrize("is_python", [False, True])
def test_a_key_counts_once_however_often_it_is_repeated_at_a_restored_folder(
    camp: Camp, is_python: bool
) -> None:
    def add_and_play(runs: int) -> None:
        if is_python:
            with suppress(TimeoutError, Unconfirmed):
                Station(ROVER, timeout=0).add(5, key="k")
        else:
            camp.run(f"submit {ROVER} --add 5 --key k --timeout 0", code=None)
        assert camp.play(runs)["season_sum"] == 5
        camp.report(camp.last_run)

    camp.play()
    camp.kill("0")
    shutil.copytree(ROVER, "backup", ignore=shutil.ignore_patterns("*.sock"))
    camp.stations(0)
    camp.play(3)
    add_and_play(3)
    camp.kill("0")
    shutil.rmtree(ROVER)
    Path("backup").rename(ROVER)
    camp.stations(0)
    until(lambda: Station(ROVER).call("/v1/status")["clock"])
    add_and_play(3)
    add_and_play(1)


def test_a_correction_that_waits_for_a_clock_is_of_the_season_that_lost_it(camp: Camp) -> None:
    camp.play()
    camp.new_season(3)
    camp.play(5)
    camp.run(f"submit {ROVER} --add 100")
    camp.catch_up(1)
    camp.kill("air")
    station = Station(ROVER, 0.3)
    until(lambda: station.call("/v1/status")["clock"] is None)

    def is_counted() -> bool:
        with suppress(TimeoutError):
            return bool(station.add(-3, key="fix"))
        return False

    assert not is_counted()
    camp.start("air", "channel mesh --dir air --hold --clock virtual")
    camp.stations()
    until(lambda: (camp.play(), is_counted())[1])
    assert camp.play()["sum"] == 97


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_correction_that_gave_up_on_its_station_stays_in_its_season(
    camp: Camp, is_paused: bool
) -> None:
    camp.run(f"submit {ROVER} --add 40")
    camp.play(2)
    camp.new_season(3)
    if is_paused:
        camp.processes["0"].send_signal(signal.SIGSTOP)
    else:
        camp.kill("0")
    station = Station(ROVER, 0)
    for key in ("same", "python"):
        with pytest.raises(TimeoutError):
            station.add(-3, key=key)
    camp.run(f"submit {ROVER} --add=-3 --key submit --timeout 0", code=2)
    if is_paused:
        camp.processes["0"].send_signal(signal.SIGCONT)
        camp.stations()
    else:
        camp.stations(0)
        camp.catch_up(4)
        camp.kill("0")
        camp.stations(0)
    camp.catch_up(4)
    camp.run(f"submit {ROVER} --add 100")
    for client, key in [(station, "same"), (Station(ROVER, 0), "submit")]:
        with pytest.raises(Refused, match="season"):
            client.add(-3, key=key)
    assert "season" in camp.run(f"submit {ROVER} --add=-3 --key python", code=2)
    camp.run(f"submit {ROVER} --add=-1 --key new")
    assert camp.play()["sum"] == 99


def replace_rover_0(camp: Camp) -> None:
    camp.run("provision mesh --after fleet --out next --first-run 3 --replace 0")
    for it in range(1, 4):
        camp.run(f"rekey fleet/station-{it} --from next/station-{it}")


def test_the_advice_for_a_correction_that_waited_for_a_spare_has_it_counted(camp: Camp) -> None:
    camp.run(f"submit {ROVER} --add 100")
    camp.play(2)
    camp.kill("0")
    replace_rover_0(camp)
    camp.play()
    line = "submit next/station-0 --add=-5"
    camp.start("submit", f"{line} --key k --timeout 150")
    camp.logged("submit", "trying again")
    camp.start("0", "station next/station-0 --channel air")
    camp.logged("submit", "must first catch up")
    camp.kill("submit")
    advice = camp.run(f"{line} --key k --timeout 0", code=2).partition("again with ")[2]
    camp.stations()
    camp.play(3)
    camp.run(f"result next/station-0 --run {camp.last_run} --wait")
    camp.run(f"{line} {advice.partition(':')[0]}")
    assert camp.play()["sum"] == 95


@pytest.mark.parametrize("way", ["python", "command"])
def test_an_order_that_an_image_still_offers_is_withdrawn_again(camp: Camp, way: str) -> None:
    camp.play()
    order = f"order {ROVER} ford --to 2 --key k --json"
    camp.run(order)
    camp.kill("0")
    shutil.copytree(ROVER, "image", ignore=shutil.ignore_patterns("*.sock"))
    camp.stations(0)
    camp.run(f"order {ROVER} --withdraw --key k")
    camp.kill("0")
    # Each file keeps its place, as in an image of the whole device.
    shutil.copytree("image", ROVER, dirs_exist_ok=True)
    camp.stations(0)
    if way == "python":
        with pytest.raises(TimeoutError):
            Station(ROVER, timeout=0).order("ford", to=2, key="k")
    else:
        camp.run(order, code=None)
    camp.play(4)
    assert "ford" not in camp.run("inbox fleet/station-2")


def test_a_withdrawal_speaks_only_for_its_own_text(camp: Camp) -> None:
    station = Station(ROVER, 0)
    for key in ("a", "b"):
        station.call("/v1/orders", {"text": "ford", "key": key})
        camp.run(f"order {ROVER} --withdraw --key {key}")
    for _ in range(2):
        camp.recover_from_a_lost_log()
        camp.run(f"order {ROVER} camp --key a")
        with pytest.raises(TimeoutError):
            station.order("camp", key="b")
    camp.play(3)
    inbox = json.loads(camp.run("inbox fleet/station-1 --json"))
    assert [(it["text"], it["given"]) for it in inbox] == [("camp", 2)] * 2


def test_a_wait_for_an_input_ends_at_hardware_that_is_shut_out(camp: Camp) -> None:
    camp.play()
    change = json.loads(camp.run("fleet replace fleet id:0 --via fleet/station-1 --json"))
    camp.play(change["first_run"] - 2 - camp.last_run)
    camp.run(f"submit {ROVER} --add 5 --key k")
    camp.run("steer air cut 0")
    camp.play()
    camp.run("steer air heal")
    camp.play(4)
    assert "not known to be counted" in camp.run(f"submit {ROVER} --add 5 --key k --wait", code=1)
    with pytest.raises(Unconfirmed, match="waiting"):
        Station(ROVER, 150).add(5, key="k")


def test_a_lost_input_is_resent_though_another_client_has_noted_it_at_an_old_image(
    camp: Camp,
) -> None:
    def add(station: Station, key: str) -> bool:
        with suppress(TimeoutError):
            return bool(station.add(5, key=key))
        return False

    camp.play()
    camp.kill("0")
    shutil.copytree(ROVER, "backup", ignore=shutil.ignore_patterns("*.sock"))
    camp.stations(0)
    camp.catch_up(12)
    add(first := Station(ROVER, 0), "python")
    add(Station(ROVER, 0), "new")
    camp.start("submit", f"submit {ROVER} --add 5 --key submit --wait")
    camp.logged("submit", "cut short")
    camp.kill("0")
    camp.play()
    shutil.rmtree(ROVER)
    Path("backup").rename(ROVER)
    camp.stations(0)
    until(lambda: Station(ROVER).call("/v1/status")["clock"])
    assert Station(ROVER).call("/v1/status")["resend"]["unanswered"] < camp.last_run
    for key in ("python", "submit", "new"):
        add(Station(ROVER, 0), key)
        camp.run(f"submit {ROVER} --add 5 --key {key} --timeout 0", code=2)
    until(lambda: camp.play() and camp.processes["submit"].poll() is not None)
    assert camp.processes["submit"].returncode == 0
    until(lambda: camp.play() and add(first, "python"))
    until(lambda: camp.play() and add(Station(ROVER, 0), "new"))
    assert camp.play()["sum"] == 15


def test_a_correction_that_waits_with_no_date_file_is_of_the_log_s_season(camp: Camp) -> None:
    camp.play()
    camp.new_season(3)
    camp.play(4)
    camp.run(f"submit {ROVER} --add 100")
    camp.kill("0")
    Path(ROVER, "api.date").unlink()
    with pytest.raises(TimeoutError):
        (station := Station(ROVER, 0)).add(-3, key="python")
    camp.start("submit", f"submit {ROVER} --add=-30 --key submit --timeout 150")
    camp.logged("submit", "trying again")
    camp.stations(0)
    camp.catch_up(1)
    with pytest.raises(TimeoutError):
        station.add(-3, key="python")
    assert (camp.processes["submit"].wait(150), camp.play()["sum"]) == (0, 67)


@pytest.mark.parametrize("is_new_process", [False, True])
def test_notes_vouch_for_a_key_that_first_comes_after_a_loss_and_a_restart(
    camp: Camp, is_new_process: bool
) -> None:
    camp.play()
    camp.run(f"submit {ROVER} --add 100 --key old")
    camp.play()
    camp.recover_from_a_lost_log()
    camp.catch_up(1)
    camp.kill("0")
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    station = Station(ROVER, timeout=0)
    for _ in range(3):
        with suppress(TimeoutError):
            (Station(ROVER, timeout=0) if is_new_process else station).add(5, key="new")
        camp.catch_up(1)
    assert camp.play()["sum"] == 105


@pytest.mark.parametrize("client", ["submit", "python"])
def test_a_key_that_is_not_saved_after_a_restart_counts_though_an_old_log_was_lost(
    camp: Camp, client: str
) -> None:
    camp.play()
    camp.recover_from_a_lost_log()
    camp.run(f"submit {ROVER} --add 10 --key first")
    camp.catch_up(2)
    camp.kill("0")
    camp.stations(0)
    until(lambda: '"clock":{' in camp.run(f"status {ROVER} --json", code=None))
    station, pid = Station(ROVER, timeout=0), camp.processes["0"].pid
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1, -1))
    if client == "submit":
        camp.start("submit", f"submit {ROVER} --add 5 --key new --wait")
        camp.logged("submit", "could not save")
    else:
        with pytest.raises(TimeoutError):
            station.add(5, key="new")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (-1, -1))

    def is_counted() -> bool:
        camp.play()
        if client == "submit":
            assert camp.processes["submit"].poll() in (None, 0)
            return camp.processes["submit"].poll() == 0
        with suppress(TimeoutError):
            return bool(station.add(5, key="new"))
        return False

    until(is_counted)
    assert camp.play()["sum"] == 15
