"""The three clients on one folder of notes, against a model in which no key counts twice.

Each key has two bits of the tally, so a sum shows how often it has each. `SEEDS=0:200` plays more.
"""

import os
import random
import resource
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import FATE, Camp, until
from quiet_mesh import Refused, Station, Unconfirmed
from quiet_mesh.mqtt import Gateway

ROVER, NOTES, BACKUP = Path("fleet/station-0"), Path("quiet-mesh"), Path("backup")
KEYS, CORRECTIONS = range(15), range(1, 15, 3)
# A correction's bits begin at 2, so that a second count of it shows too.
STOCK = sum(2 * 4**it for it in CORRECTIONS)


class CountedTwice(AssertionError):
    pass


class Play:
    def __init__(self, camp: Camp, seed: int, is_careless: bool = False) -> None:
        self.camp, self.rng, self.is_careless = camp, random.Random(seed), is_careless
        # Notes that are on the rover's disk are lost and put back with it.
        self.disk = [ROVER / "state", ROVER / "identity", ROVER / "gateway"] + [NOTES] * (seed % 2)
        self.unsent = self.rng.sample(KEYS, len(KEYS))
        self.sent: list[int] = []
        # The keys that the runs have counted, and those of them that a closed season has.
        self.counted: set[int] = set()
        self.closed: set[int] = set()
        self.stock = STOCK
        camp.broker().play()
        self.line, self.witness = camp.subscribe(), camp.subscribe()
        self.start_gateway()
        camp.run(f"submit {ROVER} --add {STOCK}")
        self.run()

    def start_gateway(self) -> None:
        self.camp.gateway()
        self.camp.logged("gateway", "drops no topic")

    def start(self) -> None:
        self.camp.stations(0)
        until(lambda: '"clock":{' in self.camp.run(f"status {ROVER} --json", code=None))
        self.start_gateway()

    def send(self, key: int) -> None:
        """Offers it once, as a new process would."""
        amount, name = -(4**key) if key in CORRECTIONS else 4**key, f"k{key}"
        route = "python" if self.is_careless else self.rng.choice(["python", "submit", "mqtt"])
        print("send", name, amount, route)

        def has_answered() -> bool:
            with suppress(TimeoutError):
                Gateway(self.line.client, station=0, timeout=0.3).add(amount, key=name)
                return True
            return any(f'"key":"{name}"' in it for it in self.witness.texts(FATE))

        with suppress(TimeoutError, Refused, Unconfirmed):
            if route == "python":
                Station(ROVER, timeout=0).add(amount, key=name, is_new=self.is_careless)
            elif route == "submit":
                self.camp.run(f"submit {ROVER} --add={amount} --key {name} --timeout 0", code=None)
            else:
                self.witness.messages.clear()
                until(has_answered)

    def send_new(self) -> None:
        if self.unsent:
            self.sent.append(self.unsent.pop())
            self.send(self.sent[-1])

    def repeat(self) -> None:
        for key in self.rng.sample(self.sent, min(len(self.sent), 3)):
            self.send(key)

    def send_to_a_full_disk(self) -> None:
        pid = self.camp.processes["0"].pid
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (1, -1))
        self.send(self.rng.choice(self.sent)) if self.rng.random() < 0.5 else self.send_new()
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (-1, -1))

    def restart(self) -> None:
        self.camp.kill("gateway", "0")
        self.start()

    def back_up(self) -> None:
        self.camp.kill("gateway", "0")
        shutil.rmtree(BACKUP, ignore_errors=True)
        for it in filter(Path.exists, self.disk):
            shutil.copytree(it, BACKUP / it.name)
        self.start()

    def put_back(self) -> None:
        """Overwrites the files in place, so that the station cannot tell."""
        self.camp.kill("gateway", "0")
        for it in self.disk:
            if it == NOTES:
                shutil.rmtree(it, ignore_errors=True)
            with suppress(FileNotFoundError):
                shutil.copytree(BACKUP / it.name, it, dirs_exist_ok=True)
        self.start()

    def wipe(self) -> None:
        self.camp.kill("gateway")
        self.camp.wipe_rover_0()
        for it in self.disk[2:]:
            shutil.rmtree(it, ignore_errors=True)
        self.start()

    def run(self) -> None:
        result = self.camp.play()
        self.camp.report(self.camp.last_run)
        if not result:
            return
        tally, counted = result["season_sum"], set(self.closed)
        for key in KEYS:
            times = abs((tally >> 2 * key & 3) - (self.stock >> 2 * key & 3))
            if times + (key in self.closed) > 1:
                raise CountedTwice(f"k{key}, in run {self.camp.last_run}")
            counted |= {key} if times else set()
        assert self.counted <= counted <= set(self.sent)
        self.counted = counted

    def settle(self) -> None:
        for _ in range(2):
            for _ in range(3):
                self.run()
            for key in self.sent:
                self.send(key)
        self.run()

    def play(self) -> None:
        self.send_new()
        self.back_up()
        steps = {
            self.run: 8,
            self.send_new: 8,
            self.repeat: 5,
            self.send_to_a_full_disk: 1,
            self.restart: 2,
            self.back_up: 1,
            self.put_back: 2,
            self.wipe: 1,
        }
        for step in self.rng.choices(list(steps), list(steps.values()), k=40):
            print(step.__name__, "after run", self.camp.last_run)
            step()
        self.settle()

    def begin_season(self) -> None:
        """The station then takes any key with no date, so only the notes can stop a repeat."""
        self.camp.new_season(self.camp.last_run + 3)
        self.run()
        self.run()
        self.closed, self.stock = set(self.counted), 0


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "4:10").split(":"))))
def test_no_key_counts_twice_by_any_client_and_through_any_loss(camp: Camp, seed: int) -> None:
    (play := Play(camp, seed)).play()
    assert play.counted
    if NOTES not in play.disk:
        play.begin_season()
        play.settle()


def test_the_model_catches_a_sender_that_vouches_for_every_key(camp: Camp) -> None:
    play = Play(camp, 1, is_careless=True)
    for step in play.send_new, play.run, play.wipe:
        step()
    with pytest.raises(CountedTwice):
        play.settle()
