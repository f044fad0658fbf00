"""Two copies of rover 1 run for 50 runs, and each takes an input in every third. None is to wait
over 20 runs for its fate. In the control, the one with fewer waiting is stopped before run 15."""

from copies import COPY, running_copy
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(1, add=1)
    f.step(1)
    waiting: dict[int, dict[int, str]] = {1: {}, COPY: {}}
    longest = 0
    with running_copy(f):
        for run in range(2, 52):
            if control and run == 15:
                winner = min(waiting, key=lambda id: len(waiting[id]))
                f.stop(winner)
                del waiting[winner]
            for id in waiting if run % 3 == 0 else ():
                waiting[id][run] = f.submit(id, add=id + run)["receipt"]
            f.play(run)
            for id, receipts in waiting.items():
                f.report(id, run)
                for sent, receipt in list(receipts.items()):
                    if f.get(id, "/v1/fate", receipt=receipt)["fate"] == "waiting":
                        longest = max(longest, run + 1 - sent)
                    else:
                        del receipts[sent]
    out = [run for run in range(2, 52) if 1 in f.report(0, run).get("excluded", [])]
    return longest <= 20, f"an input has waited {longest} runs, and id 1 is excluded from {out}"


case(play, rovers=9, generate=["--seed", 1])
