"""A fleet, its base camp and the MQTT client. RELEASE=0.12.0 plays a case on that release."""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import upkeep
from broker import Base
from camp import lose_log
from paho.mqtt.client import CallbackAPIVersion, Client
from resends import need, use_release
from tally import new_season
from upkeep import Crew

COMMITS = {"0.10.0": "5199709a", "0.12.0": "08c52bec"}


class Call(threading.Thread):
    """One call of the MQTT client. `end` is its last word."""

    def __init__(self, verb: Callable[..., Any], *args: object, **more: object) -> None:
        super().__init__(daemon=True)
        self.call, self.end = lambda: verb(*args, **more), "still waiting"
        self.start()

    def run(self) -> None:
        import quiet_mesh

        try:
            self.end = self.call()["fate"]
        except quiet_mesh.Refused as it:
            self.end = f"refused ({it.error})"
        except quiet_mesh.Unconfirmed as it:
            self.end = it.answer["fate"]
        except TimeoutError:
            self.end = "timeout"

    def last(self, patience: float = 8) -> str:
        self.join(patience)
        return self.end


class Site(Base):
    """Everything goes through rover 3."""

    fleet: Crew

    def sender(self, port: int = 0, **options: Any) -> Any:
        from quiet_mesh.mqtt import Gateway

        client = Client(CallbackAPIVersion.VERSION2)
        client.reconnect_delay_set(1, 1)
        client.connect("127.0.0.1", port or self.port)
        client.loop_start()
        self.fleet.until(client.is_connected, "the sender did not connect")
        return Gateway(client, station=3, **options)

    def step(self, runs: int, pause: float = 0.6) -> None:
        for _ in range(runs):
            time.sleep(pause)
            self.fleet.step(self.fleet.now()[0] + 1)
        time.sleep(pause)

    def counted(self, field: str = "tally") -> int:
        report = self.fleet.report(3, self.fleet.now()[0])
        need(report.get("counted"), report)
        return int(report["counted"][field])

    def second_season(self) -> None:
        """It begins with run 7, and is played to run 9."""
        self.fleet.step(1)
        self.fleet.roster = new_season(self.fleet, 7)
        self.fleet.step(9)

    def lose_log(self) -> None:
        self.fleet.kill(3)
        lose_log(self.fleet, 3)
        self.fleet.start(3)

    def stop_broker(self) -> None:
        assert self.broker
        self.broker.terminate()
        self.broker.wait()

    def upgrade(self) -> None:
        f = self.fleet
        f.stop(*[it for it in f.stations if it in f.procs])
        f.kill_channel()
        use_release(Path(os.environ["XDG_STATE_HOME"]).parent, None)
        f.up()


def case(play: Callable[[Site, bool], tuple[bool, str]], release: str | None = None) -> None:
    def at_camp(f: Crew, control: bool) -> tuple[bool, str]:
        f.is_shown = False
        with Site(f) as site:
            return play(site, control)

    old = os.environ.get("RELEASE")
    if any(it and not shutil.which(f"quiet-mesh-{it}") for it in (old, release)):
        print("could not set the case up: an earlier release is not on PATH")
        sys.exit(2)
    with tempfile.TemporaryDirectory(prefix="qm-") as home:
        os.environ["XDG_STATE_HOME"] = f"{home}/notes"
        use_release(Path(home), release)
        if old:
            show = ["git", "-C", str(Path(__file__).parents[3]), "archive", COMMITS[old], "python"]
            subprocess.run(["tar", "xC", home], input=subprocess.check_output(show), check=True)
            sys.path.insert(0, f"{home}/python")
        upkeep.case(at_camp, rovers=6, generate=["--seed", 1], algorithms=["census", "orders"])
