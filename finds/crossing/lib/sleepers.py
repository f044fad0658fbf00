"""Usage: sleepers.py RELEASE SEED RUNS. Senders sleep between runs, miss parts of runs, and get
old stores back. Exits 1 if an order in its addressee's inbox is `expired`, one that is not there
is `delivered`, or one stays open."""

from __future__ import annotations

import collections
import json
import random
import sys
from pathlib import Path

from tapped import judged
from upgraded import Upgraded, plan, said


def play(home: Path) -> tuple[bool, str]:
    release, draw, runs = sys.argv[1], random.Random(sys.argv[2]), int(sys.argv[3])
    rovers = [(50 + 60 * it, 20) for it in range(7)]
    mesh = plan(release, home, [(0, 0), (500, 0)], rovers, "--algorithms", "census,orders")
    fleet = Upgraded(release, home / "a", mesh)
    fleet.up()
    fleet.through(0)
    told: dict[tuple[int, str, int, str], list[tuple[int, str]]] = {}
    steps, backups = collections.defaultdict(list), collections.defaultdict(list)
    for run in range(1, runs + 10):
        late = []
        for id in (0, 1):
            if run < runs and draw.random() < 0.7:
                to, text = draw.randrange(2, 7), f"{id} {run}"
                body = {"text": text, "to": to, "last_run": run + draw.randrange(3)}
                fleet.until(lambda id=id: fleet.get(id, "/v1/status")["clock"], "no clock")
                code, answer = fleet.call(id, "POST", "/v1/orders", body)
                if code == 200:
                    told[id, answer["id"], to, text] = []
            fleet.stop(id)
            fleet.backup(id, str(run))
            backups[id].append(str(run))
            step = draw.choice(["restore", "cut", "late", "late", "", "", ""]) * (run < runs)
            if step == "restore":
                step = draw.choice(backups[id][-4:])
                fleet.restore(id, step)
            elif step:
                late.append((fleet.slot_of("gather") if step == "late" else 1, id))
            steps[id].append((run, step))
            fleet.start(id)
        for slot in sorted({it[0] for it in late}):
            fleet.play(run, slot)
            fleet.cut(*([it[1]] for it in late if it[0] <= slot))
        fleet.through(run)
        fleet.cut()
        fleet.report(1, run)
        for (id, order, *_), seen in list(told.items())[-24:]:
            seen.append((run, fleet.call(id, "GET", f"/v1/orders/{order}")[1].get("status")))
    inboxes = {
        id: {it["text"] for it in json.loads(said(release, "inbox", fleet.folders[id], "--json"))}
        for id in range(2, 7)
    }
    wrong, ends = [], collections.Counter()
    for (id, order, to, text), seen in told.items():
        end = fleet.call(id, "GET", f"/v1/orders/{order}")[1].get("status")
        ends[end] += 1
        lie = "expired" if text in inboxes[to] else "delivered"
        if lie in [end, *dict(seen).values()] or end in ("waiting", "carried"):
            wrong.append(text)
            print(text, lie, end, seen[:9], steps[id][max(0, seen[0][0] - 3) :][:11])
    return not wrong, f"{sys.argv[1:]}: {dict(ends)}, wrong: {wrong}"


if __name__ == "__main__":
    judged(play)
