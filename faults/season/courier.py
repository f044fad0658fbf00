"""Delivers one request with the Python client, and prints each answer as a line of JSON.

Usage: courier.py FOLDER input|total|order|record BODY, or HOST:PORT:STATION in the place of the folder.
"""

import json
import sys

from quiet_mesh import Json, Refused, Sender, Station, Unconfirmed


def tell(answer: Json) -> None:
    print(json.dumps(answer), flush=True)


def sender(place: str) -> Sender:
    if ":" not in place:
        return Station(place, on_saved=lambda ack: tell(ack | {"fate": "waiting"}))
    # Loading these takes longer than most deliveries.
    from paho.mqtt.client import Client
    from paho.mqtt.enums import CallbackAPIVersion
    from quiet_mesh.mqtt import Gateway

    host, port, station = place.split(":")
    broker = Client(CallbackAPIVersion.VERSION2)
    broker.reconnect_delay_set(1, 1)
    broker.connect_async(host, int(port))
    broker.loop_start()
    return Gateway(broker, int(station))


def deliver(to: Sender, kind: str, body: Json) -> Json:
    if kind == "order":
        return to.order(body["text"], key=body["key"], to=body["to"], last_run=body["last_run"])
    if kind == "total":
        return to.total(**{it: body[it] for it in ("total", "season", "revision", "field")})
    if isinstance(to, Station) and kind == "record":
        tell(to.record(body["text"].encode(), key=body["key"], wait=False))
        return to.record(body["text"].encode(), key=body["key"])
    if "add" in body:
        return to.add(body["add"], key=body["key"], field=body["field"], is_new=body["is_new"])
    return to.set(body["field"], body["set"], key=body["key"])


if __name__ == "__main__":
    try:
        tell(deliver(sender(sys.argv[1]), sys.argv[2], json.loads(sys.argv[3])))
    except Refused as refusal:
        tell(refusal.problem | {"fate": "refused"})
    except Unconfirmed as end:
        tell(end.answer)
