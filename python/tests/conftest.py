"""A base camp of real processes, on a clock that the test steps."""

import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import pytest
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

PROGRAM = os.environ.get("QUIET_MESH", "quiet-mesh")
# No other process has this loopback address, and Linux hands out no port so low by itself.
HOST, PORT = socket.inet_ntoa((0x7F800000 | os.getpid()).to_bytes(4, "big")), 11883
OWN = "station/0"
FATE, DATE = f"{OWN}/fate", f"{OWN}/keys/date"
T = TypeVar("T")

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError)


def until(find: Callable[[], T | None]) -> T:
    """The limits only end a test that would hang. A try may play a run, so both must pass."""
    end, tries = time.monotonic() + 150, itertools.count()
    while not (found := find()):
        assert next(tries) < 100 or time.monotonic() < end
        time.sleep(0.05)
    return found


class Subscriber:
    """Hears all that is under quiet-mesh/."""

    def __init__(self, login: tuple[str, str] | None, port: int) -> None:
        self.messages: list[MQTTMessage] = []
        self.client = Client(CallbackAPIVersion.VERSION2)
        if login:
            self.client.username_pw_set(*login)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_message = lambda _client, _data, message: self.messages.append(message)
        self.client.connect(HOST, port)
        self.client.subscribe("quiet-mesh/#", qos=1)
        self.client.loop_start()
        self.send("hello", "1")
        until(lambda: self.texts(f"{OWN}/hello"))

    def send(self, topic: str, message: str, retain: bool = False) -> None:
        self.client.publish(f"quiet-mesh/{OWN}/{topic}", message, 1, retain).wait_for_publish(150)

    def texts(self, topic: str) -> list[str]:
        return [it.payload.decode() for it in self.messages if it.topic == f"quiet-mesh/{topic}"]

    def wait(self, topic: str, **fields: object) -> Any:
        """The first message with these fields."""

        def find() -> Any:
            heard = map(json.loads, self.texts(topic))
            return next((it for it in heard if fields.items() <= it.items()), None)

        return until(find)


class Camp:
    def __init__(self) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.subscribers: list[Subscriber] = []
        self.last_run = -1

    def start(self, name: str, line: str, program: str = PROGRAM) -> None:
        assert name not in self.processes
        with open(f"{name}.log", "w") as log:
            # With SIGXFSZ ignored, a limit on a file's size acts as a full disk.
            command = [program, *line.split()]
            self.processes[name] = subprocess.Popen(command, stderr=log, restore_signals=False)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()

    def wipe_rover_0(self, kept: tuple[str, ...] = ()) -> None:
        self.kill("0")
        shutil.rmtree("fleet/station-0/state")
        for it in filter(Path.is_file, Path("fleet/station-0/identity").iterdir()):
            if it.name not in kept:
                it.unlink()

    def run(
        self, line: str, program: str = PROGRAM, code: int | None = 0, timeout: int = 150
    ) -> str:
        command = [program, *line.split()]
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
        assert code in (done.returncode, None), done.stderr
        return (done.stderr if code else done.stdout).removesuffix("\n")

    def logged(self, name: str, pattern: str) -> str:
        return until(lambda: re.search(pattern, Path(f"{name}.log").read_text()))[0]

    def fleet(self, options: str) -> None:
        """Provisions and starts the scenario in `mesh`."""
        self.run(f"provision mesh --out fleet {options}")
        self.start("air", "channel mesh --dir air --hold --clock virtual")
        self.stations(*range(len(list(Path("fleet").glob("station-*")))))

    def stations(self, *ids: int) -> None:
        for it in ids:
            self.start(str(it), f"station fleet/station-{it} --channel air")
        until(lambda: re.search("absent +none", self.run("steer air status", code=None)))

    def new_season(self, run: int) -> None:
        self.run(
            f"provision mesh --out next --after fleet --first-run {run} --new-season --unfenced"
        )
        for rover in range(4):
            self.run(f"rekey fleet/station-{rover} --from next")

    def catch_up(self, runs: int) -> None:
        """Plays them, and waits for rover 0 to have the last one's outcome."""
        self.play(runs)
        self.report(self.last_run)

    def recover_from_a_lost_log(self) -> None:
        self.wipe_rover_0()
        self.stations(0)
        self.catch_up(2)

    def broker(self, settings: str = "allow_anonymous true") -> "Camp":
        Path("broker.conf").write_text(f"user root\nlistener {PORT} {HOST}\n{settings}\n")
        self.start("broker", "-c broker.conf", "mosquitto")
        self.logged("broker", " running")
        return self

    def gateway(self, options: str = f"--mqtt {HOST}:{PORT}") -> str:
        """Starts one beside rover 0, and returns its page's address."""
        self.start("gateway", f"gateway fleet/station-0 --listen {HOST}:0 {options}")
        return self.logged("gateway", r"https?://\S+/")

    def subscribe(
        self, login: tuple[str, str] | None = ("crew", ""), port: int = PORT
    ) -> Subscriber:
        self.subscribers.append(Subscriber(login, port))
        return self.subscribers[-1]

    def play(self, runs: int = 1, station: int = 1) -> Any:
        """Returns the last one's result."""
        self.last_run += runs
        self.run(f"steer air hold {self.last_run} --wait", timeout=150 + 30 * runs)
        return json.loads(self.report(self.last_run, station)).get("result")

    def report(self, run: int, station: int = 0) -> str:
        return self.run(f"result fleet/station-{station} --run {run} --wait --json", code=None)

    def get(self, url_and_options: str) -> str:
        return self.run(f"--silent --noproxy * {url_and_options}", "curl")

    def await_page(self, url: str, pattern: str) -> None:
        until(lambda: re.search(pattern, self.get(url)))


@pytest.fixture
def site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Camp]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("QUIET_MESH_SCRATCH", str(tmp_path))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    yield (camp := Camp())
    for it in camp.subscribers:
        it.client.disconnect()
        it.client.loop_stop()
    camp.kill(*camp.processes)
    for log in Path().glob("[bg0]*.log"):
        print(log, log.read_text(), sep="\n")


@pytest.fixture
def camp(site: Camp) -> Camp:
    """Four rovers that all hear each other, so that every run commits."""
    Path("mesh").mkdir()
    Path("mesh/scenario.toml").write_text(
        'range_m = 100\nruns = 1\nalgorithms = ["census", "orders"]\n'
        "[class]\nstations = 4\nmax_diameter = 1\nmin_degree = 3\nmax_degree = 3\n"
    )
    Path("mesh/stations.csv").write_text(
        "id,x_m,y_m,name\n0,0,0,Ada\n1,1,0,Bo\n2,2,0,Cy\n3,3,0,<i>Di\n"
    )
    site.fleet("--unfenced")
    return site
