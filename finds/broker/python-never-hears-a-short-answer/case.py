"""A broker takes an input with a long key, and not the answer that would quote it."""

from broker import Base
from fleet import Fleet, case
from paho.mqtt.client import CallbackAPIVersion, Client
from quiet_mesh.mqtt import Gateway


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, key = fleet.rovers[3], "k" * 250
    with Base(fleet, f"max_packet_size {100_000 if control else 600}") as camp:
        camp.start_gateway(id)
        camp.send(id, "input", add=5, key=key)
        camp.play(0, 2)
        camp.await_fate(key, "counted")
        client = Client(CallbackAPIVersion.VERSION2)
        client.connect("127.0.0.1", camp.port)
        client.loop_start()
        try:
            return True, str(Gateway(client, station=id, timeout=12).add(5, key=key)["fate"])
        except TimeoutError as error:
            return False, f"the input is {camp.finals(key)}, and the client says: {error}"
        finally:
            client.loop_stop()


case(play)
