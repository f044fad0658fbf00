"""A base camp whose Mosquitto can be set up, reloaded and restarted."""

from __future__ import annotations

import signal
import subprocess
import time
from collections.abc import Callable

from camp import Camp, a_port
from fleet import Fleet, SetupError


class Base(Camp):
    def __init__(self, fleet: Fleet, *settings: str) -> None:
        super().__init__(fleet)
        self.settings = list(settings)

    def _configure(self) -> None:
        lines = [f"listener {self.port} 127.0.0.1", "allow_anonymous true", "user root"]
        (self.fleet.home / "mosquitto.conf").write_text("\n".join([*lines, *self.settings, ""]))

    def start_broker(self) -> None:
        self._configure()
        super().start_broker()

    def reload(self) -> None:
        assert self.broker
        self._configure()
        self.broker.send_signal(signal.SIGHUP)
        time.sleep(0.5)

    def restart_broker(self) -> None:
        """Returns once the subscriber is back."""
        assert self.broker
        self.broker.terminate()
        self.broker.wait()
        self.start_broker()
        mark = time.time_ns()

        def is_back() -> bool:
            self.publish("hello", mark)
            time.sleep(0.1)
            return ("hello", mark) in self.heard

        self.fleet.until(is_back, "the subscriber did not come back")

    def start_old_gateway(self, id: int, wait: bool = True) -> None:
        self.pages[id], before = a_port(), len(self.heard)
        places = ["--mqtt", f"127.0.0.1:{self.port}", "--listen", f"127.0.0.1:{self.pages[id]}"]
        self.gateways[id] = subprocess.Popen(
            ["quiet-mesh-0.10.0", "gateway", self.fleet.folders[id], *places],
            stderr=subprocess.DEVNULL,
        )
        online = (f"quiet-mesh/station/{id}/online", True)
        if wait:
            self.fleet.until(lambda: online in self.heard[before:], "no gateway of 0.10.0")

    def comes(self, test: Callable[[], object], patience: float) -> bool:
        try:
            self.fleet.until(test, "", patience)
        except SetupError:
            return False
        return True

    def results(self) -> list[int]:
        return sorted({it["run"] for topic, it in self.heard if topic == "quiet-mesh/result"})

    def log(self, id: int) -> list[str]:
        return (self.fleet.home / "logs" / f"gateway-{id}.log").read_text().splitlines()
