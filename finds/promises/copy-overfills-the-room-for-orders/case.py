"""Two copies of rover 1 run. Before each run one takes a long order and the other a short one, and
three other rovers take orders too. In the control the original is stopped. Otherwise it restarts
every fourth run, since the copies' salts decide which is counted."""

from copies import COPY, running_copy
from upkeep import Crew, case

ROOM, OVERHEAD = 64, 16


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    overfull, foreign = [], []
    with running_copy(f):
        if control:
            f.stop(1)
        for run in range(2, 102):
            if run % 4 == 0 and not control:
                f.stop(1)
                f.start(1)
                f.until(lambda: f.get(1, "/v1/status")["clock"], "rover 1 has no clock")
            long, short = (1, COPY) if run % 8 < 4 else (COPY, 1)
            for id, size in {long: 64, short: 1, 3: 30, 5: 30, 6: 30}.items():
                if id in f.procs:
                    f.call(id, "POST", "/v1/orders", {"text": "x" * size, "to": 0, "last_run": run})
            f.step(run)
            sizes = [len(it["text"]) for it in f.report(0, run).get("result", {}).get("orders", [])]
            if sum(it + OVERHEAD for it in sizes) > ROOM + OVERHEAD:
                overfull.append(run)
            for id, size in {long: 64, short: 1}.items():
                other = COPY + 1 - id
                if size in sizes and other in f.procs and f.report(other, run).get("counted"):
                    foreign.append(run)
    seen = f"{len(overfull)} of 100 runs carry more than their room"
    return not overfull + foreign, f"{seen}, and {len(foreign)} an order of the uncounted copy"


case(play, rovers=9, algorithms=["census", f"orders:{ROOM}"], generate=["--seed", 1])
