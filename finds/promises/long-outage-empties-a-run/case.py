"""Every rover has restarted once. All are then cut off for 130 runs. In the first run after that they
save the motion, and are cut off again before the votes. In the control the outage has 100 runs."""

from fleet import Fleet, SetupError, case


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    for id in f.rovers:
        f.submit(id, add=10)
    f.play(1)
    f.stop(*f.rovers)
    f.start(*f.rovers)
    f.play(3)
    alone, run = [[id] for id in f.rovers], 104 if control else 134
    f.cut(*alone)
    f.play(run - 1)
    f.cut()
    f.play(run, f.slot_of("votes"))
    f.cut(*alone)
    f.play(run)
    f.cut()
    f.play(run + 1)
    result = f.report(0, run + 1)["result"]
    if f.report(0, run)["status"] != "aborted" or result["follows"] != run:
        raise SetupError(f"run {run} was not saved and aborted: {result}")
    seen = f"calm run {run + 1} has count {result['count']} and sum {result['sum']}"
    return result["count"] == 6, seen


case(play, rovers=6)
