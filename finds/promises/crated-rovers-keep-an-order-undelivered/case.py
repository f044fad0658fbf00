"""Five rovers are added to six, and stay switched off. An order to all reaches the six, which commit
every run. In the control one is added."""

import json

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown = False
    f.step(1)
    x, y = f.places[0]
    rows = [f"{x - 1 - it},{y}\n" for it in range(1 if control else 5)]
    (f.home / "new.csv").write_text("x_m,y_m\n" + "".join(rows))
    f.change("add", f.home / "new.csv")
    f.step(8)
    order = json.loads(f.do("order", f.folders[0], "Return", "--last-run", 14, "--json"))
    f.step(18)
    runs = [run for run in range(9, 19) if f.report(0, run)["result"]["orders"]]
    holders = sum("Return" in f.do("inbox", f.folders[id]) for id in f.rovers)
    status = f.get(0, "/v1/orders/" + order["id"])["status"]
    return status == "delivered", f"runs {runs} carried it, {holders} have it, and it is {status}"


case(play, rovers=6, algorithms=["census", "orders"])
