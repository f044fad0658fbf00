"""A client of a gateway, through its broker. It needs paho-mqtt.

broker = paho.mqtt.client.Client(CallbackAPIVersion.VERSION2)
broker.connect_async("localhost")
broker.loop_start()
fate = Gateway(broker, station=3).add(5, key="sample-17")
"""

import json
import math
import time
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import ClassVar

from paho.mqtt.client import Client, MQTTMessage

from . import Json, Refused, Sender

MAX_MESSAGE_BYTES = 8192
RESEND_SECONDS = 5.0


class Gateway(Sender):
    """The gateway beside `station`. Threads may share it."""

    # A broker client keeps one callback for each topic, so that one answers for every instance.
    _waiting: ClassVar[dict[SimpleQueue[Json], tuple[Client, str, str, Json]]] = {}

    def __init__(
        self, broker: Client, station: int, prefix: str = "quiet-mesh", timeout: float = math.inf
    ) -> None:
        self.timeout = timeout
        self._broker, self._topic = broker, f"{prefix}/station/{station}"
        broker.message_callback_add(f"{self._topic}/fate", self._hear)

    def _hear(self, _client: Client, _data: object, message: MQTTMessage) -> None:
        # Anyone may publish here, and an exception would end paho's thread.
        with suppress(ValueError, LookupError, TypeError):
            answer = json.loads(message.payload)
            for answers, (broker, topic, kind, body) in list(self._waiting.items()):
                if (broker, topic) != (self._broker, self._topic):
                    continue
                # The answer to another request with this key says nothing of this one.
                # One that was too long for the broker has only the key.
                quoted = answer["request"] or body | {"key": answer["key"]}
                request = dict.fromkeys(body) | quoted
                if answer["final"] and (kind, body) == (answer["kind"], request):
                    answers.put(answer)

    def _deliver(self, kind: str, body: Json) -> Json:
        message, end = (
            json.dumps(body, ensure_ascii=False).encode(),
            time.monotonic() + self.timeout,
        )
        # The gateway could not read such a message's key, so no answer would name it.
        if any(isinstance(it, (int, float)) and not abs(it) < 2**64 for it in body.values()):
            raise Refused({"error": "bad-request", "message": "a number is out of range"})
        if len(message) > MAX_MESSAGE_BYTES:
            raise Refused({"error": "too-large", "message": f"over {MAX_MESSAGE_BYTES} bytes"})
        answers: SimpleQueue[Json] = SimpleQueue()
        self._waiting[answers] = (self._broker, self._topic, kind, body)
        try:
            while (left := end - time.monotonic()) > 0:
                # A broker that restarts can forget the subscription, the message or its answer.
                if is_up := self._broker.is_connected():
                    self._broker.subscribe(f"{self._topic}/fate", qos=1)
                    self._broker.publish(f"{self._topic}/{kind}", message)
                with suppress(Empty):
                    return answers.get(timeout=min(left, RESEND_SECONDS if is_up else 0.1))
            raise TimeoutError("there is no last word yet: call again with the same key")
        finally:
            del self._waiting[answers]
