"""Links across one line of the canyon are all but lost. The side with a quorum must still commit."""

import math
from collections import Counter
from itertools import permutations

from fleet import Fleet, case, need

LINE_M, RUNS, LOSS = 2431.5, 12, 0.97


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    """The control has no links across the line."""
    f.down()
    rows = [it.split(",") for it in (f.scenario / "stations.csv").read_text().splitlines()[1:]]
    places = {int(it[0]): (float(it[1]), float(it[2])) for it in rows}
    rovers, east = set(f.rovers), {id for id in places if places[id][0] > LINE_M}
    links = ["a,b,loss,one_way"]
    for a, b in permutations(places, 2):
        is_across = (a in east) != (b in east)
        is_near = math.dist(places[a], places[b]) <= (250 if {a, b} <= rovers else 1945)
        if is_near and not (is_across and is_control):
            links.append(f"{a},{b},{LOSS * is_across},true")
    (f.scenario / "links.csv").write_text("\n".join(links) + "\n")
    f.start_channel()
    f.start(*f.stations)
    need(len(east - rovers) >= f.get(0, "/v1/status")["quorum"], "the east has no quorum")
    owed = [id for id in rovers if places[id][0] > LINE_M + 300]
    told: Counter[str] = Counter()
    for run in range(RUNS):
        f.play(run)
        for report in (f.report(id, run) for id in owed):
            told[report["abort"]["reason"] if "abort" in report else report["status"]] += 1
    seen = f"with {len(east - rovers)} of {len(places) - len(rovers)} relays, the east's rovers told {dict(told)}"
    return told["committed"] >= 0.99 * told.total(), seen


case(play, rovers=160)
