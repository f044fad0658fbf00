"""Rovers set `reading` to 12 and to 0, and a third sets none. The control sets `priority`."""

from camp import Camp
from fleet import Json
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    field = "priority" if control else "reading"

    def column(rows: Json) -> list[int | None]:
        return [it["counted"][field] for it in rows["rows"][:3]]

    f.submit(0, field=field, set=12)
    f.submit(1, field=field, set=0)
    with Camp(f) as camp:
        camp.start_gateway(0)
        camp.play(0, 1)
        f.until(lambda: camp.retained("rows"), "the gateway published no rows")
        counted = [f.report(id, 1)["counted"][field] for id in range(3)]
        by_http, by_mqtt = column(f.get(0, "/v1/rows")), column(camp.retained("rows"))
    seen = f"run 1 counted {counted}; /v1/rows has {by_http}, and the topic `rows` {by_mqtt}"
    return counted == by_http == by_mqtt, seen


case(play, rovers=6, algorithms=["census", "mean"])
