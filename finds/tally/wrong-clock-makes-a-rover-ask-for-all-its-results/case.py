"""After 150 runs rover 3 starts once on a clock that is 900 runs ahead, and then on the right one,
between two runs. Rover 4 then misses one run, with an order to all. In the control rover 3 only
restarts."""

from tally import need, wrong_air
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    for run in range(10, 151, 20):
        f.play(run)
    f.report(3, 150)
    f.stop(3)
    if not control:
        f.procs[3] = f.spawn("3", ["station", f.folders[3], "--channel", wrong_air(f, 3, 1050)])
        f.submit(3, add=1)
        f.stop(3)
    f.start(3)
    f.submit(3, add=1)
    f.step(151)
    need(f.report(3, 151).get("counted"), "rover 3 is not back")
    f.stop(4)
    f.call(0, "POST", "/v1/orders", {"text": "Return to camp"})
    f.play(152)
    f.start(4)
    for run in range(153, 213):
        f.play(run)
        f.report(4, run)
        if f.report(4, 152).get("learned"):
            break
    return run <= 156, f"rover 4 has the order of run 152 after {run - 152} runs"


case(play, rovers=5, generate=["--seed", 1], algorithms=["census", "orders:32"])
