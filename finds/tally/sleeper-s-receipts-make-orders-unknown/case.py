"""Rover 1 is switched off between runs, and has 70 orders delivered. Ten runs later rover 0 sends
one to rover 3, which has it and is then off for one run. In the control rover 1 stays on."""

from tally import need
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    def go_on(runs: int) -> int:
        for _ in range(runs):
            f.play(run := f.now()[0] + 1)
            f.report(1, run)
            if not control:
                f.stop(1)
                f.start(1)
                f.until(lambda: f.get(1, "/v1/status")["clock"], "rover 1 has no clock")
        return run

    def order(id: int, **body: object) -> str:
        return "/v1/orders/" + f.call(id, "POST", "/v1/orders", body)[1]["id"]

    f.is_shown, sent = False, []
    go_on(2)
    for _ in range(7):
        sent += [order(1, text=f"Go to site {len(sent) + n}", to=2) for n in range(10)]
        go_on(1)
    run = go_on(10) + 1
    need(all(f.get(1, it)["status"] == "delivered" for it in sent), "an order is still open")
    last = order(0, text="Return to camp", to=3, last_run=run)
    go_on(1)
    f.report(3, run)
    need("Return to camp" in f.do("inbox", f.folders[3]), "the order has not arrived")
    f.stop(3)
    go_on(1)
    f.start(3)
    go_on(4)
    status = f.get(0, last)["status"]
    return status == "delivered", f"the order is in rover 3's inbox, and its sender says {status}"


case(play, rovers=6, generate=["--seed", 1], algorithms=["census", "orders"])
