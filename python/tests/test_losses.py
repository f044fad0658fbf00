"""Senders that forget what they have sent, and brokers that do not do as they say."""

import shutil
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import HOST, OWN, PORT, Camp, until
from quiet_mesh import Json, Refused, Sender, Station, Unconfirmed
from quiet_mesh.mqtt import Gateway


def add(camp: Camp, sender: Sender, amount: int, key: str) -> None:
    with ThreadPoolExecutor() as pool:
        call = pool.submit(sender.add, amount, key=key)
        until(lambda: camp.play() and call.done())
    call.result()


def lose_the_log(camp: Camp) -> None:
    camp.wipe_rover_0()
    camp.stations(0)


def lose_the_gateway(camp: Camp) -> None:
    camp.kill("gateway")
    shutil.rmtree("fleet/station-0/gateway")
    camp.gateway()
    camp.logged("gateway", "broker is connected")


def assert_only_a_new_key_counts(camp: Camp, sender: Sender) -> None:
    with pytest.raises(Unconfirmed, match="unknown"):
        add(camp, sender, 5, "old")
    add(camp, sender, 10, "new")
    assert camp.play()["sum"] == 15


@pytest.mark.parametrize("broker_forgets", [False, True])
def test_a_key_counts_once_though_the_log_and_the_gateway_are_lost(
    camp: Camp, broker_forgets: bool
) -> None:
    camp.broker()
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    sender = Gateway(camp.subscribe().client, station=0, timeout=150)
    add(camp, sender, 5, "old")
    lose_the_gateway(camp)
    if broker_forgets:
        camp.kill("broker")
        camp.broker()
        camp.subscribe().wait("result")
    else:
        add(camp, sender, 5, "old")
    lose_the_log(camp)
    lose_the_gateway(camp)
    assert_only_a_new_key_counts(camp, sender)


def test_a_key_counts_once_though_the_log_and_the_client_are_lost(camp: Camp) -> None:
    for _ in range(2):
        add(camp, Station("fleet/station-0", timeout=150), 5, "old")
    lose_the_log(camp)
    assert_only_a_new_key_counts(camp, Station("fleet/station-0", timeout=150))
    with pytest.warns(match="cannot note"), pytest.raises(Refused, match="has lost keys"):
        add(camp, Station("fleet/station-0", timeout=150, state="mesh/stations.csv"), 5, "old")


def test_notes_that_have_missed_a_key_vouch_for_none(camp: Camp) -> None:
    add(camp, Station("fleet/station-0", timeout=150, state="own"), 5, "noted")
    (file := Path(f"own/keys/{zlib.crc32(b'missed') & 255:02x}")).mkdir()
    with pytest.warns(match="cannot note"):
        add(camp, Station("fleet/station-0", timeout=150, state="own"), 5, "missed")
    file.rmdir()
    lose_the_log(camp)
    with pytest.raises(Refused, match="has lost keys"):
        add(camp, Station("fleet/station-0", timeout=150, state="own"), 5, "missed")


def test_a_lost_correction_that_got_no_answer_says_when_it_was_first_sent(tmp_path: Path) -> None:
    errors = iter(["not-saved", "unsettled", "superseded"])
    sent = list[Json]()

    class Scripted(Station):
        def call(self, target: str, body: Json | None = None) -> Json:
            if body:
                sent.append(body)
                raise Refused({"error": next(errors), "message": "no", "retry": len(sent) == 1})
            if target != "/v1/status":
                return {"fate": "lost", "receipt": "3.10000000053y"}
            runs = {"clock": {"run": 2}, "next_run": {"run": 3}}
            return {**runs, "epoch": 0, "fleet": "", "station": 0, "recovering": True}

    with pytest.raises(Refused):
        Scripted(tmp_path, state=tmp_path).add(-5, key="fix")
    assert (sent[2].get("replaces"), sent[2].get("date")) == (3, "3.10000000053y")


def test_a_second_gateway_of_one_rover_leaves_the_broker_to_the_first(camp: Camp) -> None:
    heard = camp.broker().subscribe()
    camp.gateway()
    camp.logged("gateway", "broker is connected")
    second = f"gateway fleet/station-0 --state other --listen {HOST}:0 --mqtt {HOST}:{PORT}"
    camp.start("second", second)
    assert camp.logged("second", "another gateway|broker is connected") == "another gateway"
    assert camp.processes["second"].wait(150) == 2
    assert until(lambda: heard.texts(f"{OWN}/online")) == ["true"]


def test_a_broker_that_drops_some_topics_raises_an_alarm_and_gets_them_later(camp: Camp) -> None:
    dropped = [f"quiet-mesh/{it}" for it in ["rows", f"{OWN}/runs/0"]]
    Path("list").write_text(
        "\ntopic deny ".join(["user crew\ntopic quiet-mesh/#", *dropped]) + "\n"
    )
    camp.broker("allow_anonymous true\nacl_file list\npersistence true")
    heard = camp.subscribe()
    camp.play()
    camp.gateway(f"--mqtt {HOST}:{PORT} --mqtt-user crew")
    alarm = f"the broker drops topics: {', '.join(dropped)}. Mend"
    until(lambda: any(alarm in it for it in heard.texts(f"{OWN}/alarms")))
    camp.processes["broker"].terminate()
    camp.processes.pop("broker").wait()
    camp.broker("allow_anonymous true\npersistence true")
    camp.subscribe().wait(f"{OWN}/runs/0")
