"""Base camp for a `Fleet`: a real Mosquitto, rovers' gateways, and a subscriber to every topic."""

from __future__ import annotations

import json
import shutil
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterable

from fleet import Fleet, Json, SetupError, free_port


def a_port() -> int:
    if port := free_port():
        return port
    with socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))
        return int(sock.getsockname()[1])


def lose_log(fleet: Fleet, id: int) -> None:
    """Takes both copies of the log from a stopped rover."""
    fleet.wipe(id)
    (fleet.folders[id] / "identity" / "own-entry").unlink()


class Camp:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.port = fleet, a_port()
        self.gateways: dict[int, subprocess.Popen[bytes]] = {}
        self.pages: dict[int, int] = {}
        self.heard: list[tuple[str, Json]] = []
        self.broker: subprocess.Popen[bytes] | None = None
        self.sub: subprocess.Popen[bytes] | None = None
        self.at = ["-h", "127.0.0.1", "-p", str(self.port)]

    def __enter__(self) -> Camp:  # noqa: PYI034
        conf = self.fleet.home / "mosquitto.conf"
        conf.write_text(f"listener {self.port} 127.0.0.1\nallow_anonymous true\n")
        try:
            self.start_broker()
            self.sub = subprocess.Popen(
                ["mosquitto_sub", *self.at, "-q", "1", "-v", "-t", "#"], stdout=subprocess.PIPE
            )
            threading.Thread(target=self._listen, args=[self.sub.stdout], daemon=True).start()
            self.fleet.until(self._echoes, "the subscriber hears nothing")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for it in filter(None, [*self.gateways.values(), self.sub, self.broker]):
            it.kill()
            it.wait()

    def _echoes(self) -> bool:
        self.publish("hello", 1)
        return bool(self.heard)

    def _listen(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            topic, _, text = line.decode().partition(" ")
            self.heard.append((topic, None if text.strip() == "(null)" else json.loads(text)))

    def _is_listening(self) -> bool:
        with socket.create_connection(("127.0.0.1", self.port)):
            return True

    def start_broker(self) -> None:
        self.broker = subprocess.Popen(
            ["mosquitto", "-c", self.fleet.home / "mosquitto.conf"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.fleet.until(self._is_listening, "no broker")

    def start_gateway(self, id: int, *more: object, wait: bool = True) -> None:
        self.pages[id], before = a_port(), len(self.heard)
        places = ["--mqtt", f"127.0.0.1:{self.port}", "--listen", f"127.0.0.1:{self.pages[id]}"]
        args = ["gateway", self.fleet.folders[id], *places, *more]
        self.gateways[id] = self.fleet.spawn(f"gateway-{id}", args)
        online = (f"quiet-mesh/station/{id}/online", True)
        if wait:
            self.fleet.until(lambda: online in self.heard[before:], "no gateway")

    def stop_gateway(self, id: int) -> None:
        self.gateways[id].terminate()
        self.gateways.pop(id).wait()

    def lose_disk(self, id: int) -> None:
        """Restarts a rover and its gateway with no log and no gateway's state."""
        self.stop_gateway(id)
        self.fleet.kill(id)
        lose_log(self.fleet, id)
        shutil.rmtree(self.fleet.folders[id] / "gateway")
        self.fleet.start(id)
        self.start_gateway(id)

    def publish(self, topic: str, value: Json) -> None:
        args = ["mosquitto_pub", *self.at, "-q", "1", "-t", topic, "-m", json.dumps(value)]
        subprocess.run(args, check=True, timeout=30)

    def send(self, id: int, kind: str, **body: Json) -> None:
        """Publishes once, and waits for the gateway's first answer."""
        before = len(self.fates(body["key"]))
        self.publish(f"quiet-mesh/station/{id}/{kind}", body)
        self.fleet.until(lambda: len(self.fates(body["key"])) > before, f"no answer to {body}")

    def fates(self, key: str) -> list[Json]:
        return [it for topic, it in self.heard if topic.endswith("/fate") and it["key"] == key]

    def fate(self, key: str) -> str | None:
        return (self.fates(key) or [{}])[-1].get("fate")

    def finals(self, key: str) -> list[str]:
        """The final answers to a key, in words, each once."""
        finals = [it for it in self.fates(key) if it["final"]]
        words = [f"{it['fate']} ({it.get('error') or it.get('run')})" for it in finals]
        return list(dict.fromkeys(words))

    def await_fate(self, key: str, *words: str, patience: float = 30, must: bool = True) -> None:
        try:
            self.fleet.until(lambda: self.fate(key) in words, "", patience)
        except SetupError:
            if must:
                raise SetupError(f"{key} is not {words}: {self.fates(key)}") from None

    def alarms(self, id: int) -> list[str]:
        said = [it for topic, it in self.heard if topic == f"quiet-mesh/station/{id}/alarms"]
        return list(said[-1]) if said else []

    def retained(self, topic: str) -> Json:
        args = ["-t", f"quiet-mesh/{topic}", "-C", "1", "-W", "2", "--retained-only"]
        done = subprocess.run(["mosquitto_sub", *self.at, *args], capture_output=True, check=False)
        return json.loads(done.stdout) if done.stdout.strip() else None

    def page(self, id: int, path: str = "/") -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.pages[id]}{path}", timeout=10) as answer:
            return str(answer.read().decode())

    def play(self, first: int, last: int, pause: float = 0.7) -> None:
        """Plays these runs, with time for the gateways between them."""
        for run in range(first, last + 1):
            self.fleet.play(run)
            time.sleep(pause)
