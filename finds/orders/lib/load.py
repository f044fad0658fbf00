"""Random orders among rovers that sleep, restart and are cut off in mid-run, and a judge of what
they are told. No disk is lost. Usage: load.py SEED [options of `generate`]"""

import random
import sys
from collections import Counter

from fleet import Fleet, Json, case
from orders import inbox

RUNS, CALM = 40, 36
OPEN = ("waiting", "carried")


def judge(f: Fleet, sent: list[Json]) -> tuple[bool, str]:
    boxes = {id: inbox(f, id) for id in f.rovers}
    faults = [f"inbox {id} has twins" for id, it in boxes.items() if len(it) != len(set(it))]
    carriers: dict[str, list[int]] = {}
    for run in range(RUNS + CALM):
        results = [it for id in f.rovers if (it := f.report(id, run).get("result"))]
        if any(it != results[0] for it in results):
            faults.append(f"run {run} has two results")
        for it in results[0]["orders"] if results else ():
            carriers.setdefault(it["text"], []).append(run)
    ends: Counter[str] = Counter()
    for it in sent:
        end, runs = it["told"][-1][1], carriers.get(it["text"], [])
        holders = sum(it["text"] in box for box in boxes.values())
        has_arrived = holders > (len(boxes) // 2 if it["to"] is None else 0)
        ends[end + " but arrived" * (end != "delivered" and has_arrived)] += 1
        rules = {
            "still open": end in OPEN,
            "lost on a sound disk": end in ("unknown", "no-record"),
            "not in the inbox": end == "delivered" and not has_arrived,
            "ended twice": any(told not in OPEN for _, told in it["told"][:-1]),
            "carried too late": it["last_run"] and max(runs, default=0) > it["last_run"],
        }
        faults += [f"{rule}: {it} in runs {runs}" for rule, is_so in rules.items() if is_so]
    return not faults, f"{dict(ends)}, {len(faults)} faults: {faults[:4]}"


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    draw = random.Random(sys.argv[1])
    sent: list[Json] = []
    f.play(0)
    for run in range(1, RUNS + CALM):
        is_wild = run < RUNS
        for _ in range(draw.choice([0, 3, 10, 25]) * is_wild):
            id, to = draw.sample(f.rovers, 2)
            body = {
                "text": str(len(sent)),
                "to": None if draw.random() < 0.1 else to,
                "last_run": draw.choice([None, run, run + 2, run + 8]),
            }
            code, answer = f.call(id % 3, "POST", "/v1/orders", body)
            if code == 200:
                sent.append(body | {"from": id % 3, "id": answer["id"], "told": [(run, "waiting")]})
        away = draw.sample(f.rovers, draw.randrange(4) * is_wild)
        f.cut(*[[id] for id in away[1:]])
        f.play(run, draw.randrange(f.slots))
        f.cut(*[[id] for id in away])
        f.play(run)
        for id in range(3):
            f.report(id, run)
        for it in sent:
            if it["told"][-1][1] in OPEN or run == RUNS + CALM - 1:
                told = f.get(it["from"], f"/v1/orders/{it['id']}")["status"]
                it["told"] += [(run, told)] * (told != it["told"][-1][1])
        if is_wild and draw.random() < 0.3:
            id = draw.choice(f.rovers)
            f.kill(id)
            f.start(id)
    return judge(f, sent)


case(play, rovers=8, algorithms=["census", "orders"], generate=sys.argv[2:])
