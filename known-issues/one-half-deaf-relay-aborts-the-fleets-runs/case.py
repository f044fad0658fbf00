"""One relay of 30 loses most frames. The other 29 are a quorum, so every run must commit."""

import math
from collections import Counter
from itertools import permutations

from fleet import Fleet, case

RELAY, RUNS, LOSS = 73, 30, 0.95


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    """The control loses all of that relay's frames."""
    f.down()
    rows = [it.split(",") for it in (f.scenario / "stations.csv").read_text().splitlines()[1:]]
    places = {int(it[0]): (float(it[1]), float(it[2])) for it in rows}
    links = ["a,b,loss,one_way"]
    for a, b in permutations(places, 2):
        if math.dist(places[a], places[b]) <= (250 if {a, b} <= set(f.rovers) else 1945):
            is_bad = RELAY in (a, b)
            links.append(f"{a},{b},{(1 if is_control else LOSS) * is_bad},true")
    (f.scenario / "links.csv").write_text("\n".join(links) + "\n")
    f.start_channel()
    f.start(*f.stations)
    aborts: Counter[str] = Counter()
    named = 0
    for run in range(RUNS):
        f.play(run)
        reports = [f.report(id, run) for id in f.rovers]
        commits = [it for it in reports if it["status"] == "committed"]
        if commits:
            named += RELAY in commits[0]["result"]["relays_down"]
        else:
            aborts[reports[0]["abort"]["reason"]] += 1
    seen = (
        f"{aborts.total()} of {RUNS} runs aborted at every rover {dict(aborts)}; "
        f"{named} of the commits name relay {RELAY} as down"
    )
    return not aborts, seen


case(play, rovers=60)
