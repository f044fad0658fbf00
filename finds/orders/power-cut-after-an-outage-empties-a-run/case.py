"""No run commits for 50 runs. In the next, the rovers save the motion and lose power before the
votes. They stay off for 20 runs. In the control they stay off for 10."""

from fleet import Fleet, SetupError, case
from orders import give, status


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    for id in f.rovers:
        f.submit(id, add=10)
    f.play(1)
    run, back = 52, 63 if control else 73
    f.cut(*[[id] for id in f.rovers])
    f.play(run - 1)
    for id in f.rovers:
        f.submit(id, add=1)
    orders = [give(f, 0, text=it * 500, to=1) for it in "ab"]
    f.cut()
    f.play(run, f.slot_of("votes"))
    f.kill(*f.rovers)
    f.play(back - 1)
    f.start(*f.rovers)
    f.play(back + 5)
    results = [f.report(0, it).get("result") for it in range(back, back + 6)]
    if not results[0] or results[0]["follows"] != run:
        raise SetupError(f"run {run} was not saved and aborted: {results}")
    counts = [(it["count"], it["sum"]) for it in results]
    told = [status(f, 0, it) for it in orders]
    alarms = f.get(0, "/v1/status")["alarms"]
    seen = f"counts and sums from run {back}: {counts}, orders: {told}, alarms: {alarms}"
    return counts[0] == (6, 66) and told == ["delivered"] * 2, seen


case(play, rovers=6, algorithms=["census", "orders"])
