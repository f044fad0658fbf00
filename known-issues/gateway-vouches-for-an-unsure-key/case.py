"""A spare refuses a counted key as `undated`. In the next season the MQTT client repeats it, with the same notes.

In the control the Python client repeats it at the station.
"""

import json
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet, case, need, tool
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion
from quiet_mesh import Refused, Sender, Station, Unconfirmed
from quiet_mesh.mqtt import Gateway

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    def add(to: Sender) -> str:
        with ThreadPoolExecutor() as pool:
            call = pool.submit(to.add, 100, key="old")
            for _ in range(4):
                time.sleep(1)
                f.step(f.now()[0] + 1)
            try:
                return str(call.result()["fate"])
            except Refused as refusal:
                return refusal.error
            except Unconfirmed:
                return "unknown"

    f.step(1)
    need(add(Station(f.folders[ROVER], timeout=40)) == "counted", "it was not counted")
    f.replace(ROVER)
    os.environ["XDG_STATE_HOME"] = str(f.home / "notes-of-the-spare")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    broker = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
    f.procs[-1] = subprocess.Popen([broker, "-p", str(port)], stderr=subprocess.DEVNULL)
    places = "--mqtt", f"127.0.0.1:{port}", "--listen", "127.0.0.1:0"
    f.procs[-2] = f.spawn("gateway", ["gateway", f.folders[ROVER], *places])
    client = Client(CallbackAPIVersion.VERSION2)
    client.connect_async("127.0.0.1", port)
    client.loop_start()
    f.step(f.now()[0] + 4)
    need(add(Station(f.folders[ROVER], timeout=40)) == "undated", "the spare did not refuse it")
    change = tool("fleet", "season", f.roster, "--via", f.folders[0], "--json")
    f.step(json.loads(change.splitlines()[0])["first_run"] + 2)
    time.sleep(4)
    said = add(
        Station(f.folders[ROVER], timeout=40) if is_control else Gateway(client, ROVER, timeout=40)
    )
    tally = f.report(ROVER, f.now()[0])["counted"]["tally"]
    return tally == 0, f"the repeat ends as {said}, and the new season counts {tally}"


case(play, rovers=6)
