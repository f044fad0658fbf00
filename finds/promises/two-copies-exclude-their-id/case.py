"""Two copies of rover 1 run for 40 runs, and each takes one input in the tenth. In the control the
original is stopped."""

from copies import COPY, running_copy
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(1, add=100)
    f.step(1)
    with running_copy(f):
        if control:
            f.stop(1)
        f.step(11)
        receipts = {id: f.submit(id, add=id)["receipt"] for id in (1, COPY) if id in f.procs}
        f.step(41)
        fates = {id: f.get(id, "/v1/fate", receipt=it)["fate"] for id, it in receipts.items()}
    out = sum(1 in f.report(0, run).get("excluded", []) for run in range(12, 42))
    seen = f"id 1 is excluded from {out} of the last 30 runs, and the inputs are {fates}"
    return out <= 3 and "waiting" not in fates.values(), seen


case(play, rovers=9, generate=["--seed", 1])
