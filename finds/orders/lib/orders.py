"""Orders, as a station's clients give and read them."""

import json

from fleet import Fleet, Json, SetupError, tool


def give(f: Fleet, id: int, **body: object) -> Json:
    f.until(lambda: f.get(id, "/v1/status")["clock"], f"station {id} has no clock")
    status, answer = f.call(id, "POST", "/v1/orders", body)
    if status != 200:
        raise SetupError(f"station {id} refused {body}: {answer}")
    return answer


def status(f: Fleet, id: int, order: Json) -> str:
    return str(f.get(id, f"/v1/orders/{order['id']}")["status"])


def inbox(f: Fleet, id: int) -> list[str]:
    return [it["text"] for it in json.loads(tool("inbox", f.folders[id], "--json"))]
