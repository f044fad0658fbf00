import json
from pathlib import Path

from upkeep import Crew, case


def hour_of_start(epoch: Path) -> float:
    it = json.loads((epoch / "roster.json").read_text())
    return float(it["shift_ns"] / 1e9 + it["first_run"] * it["class"]["period_s"]) / 3600


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    algorithms = ["census"] if control else ["census", "mean"]
    scenario = f.edited(f.roster, "next", algorithms=algorithms, period_s=45)
    planned = hour_of_start(f.announce(scenario, f.roster, 500, "--new-season"))
    f.step(3)
    f.step(f.change("stolen", 5)["first_run"])
    waiting = f.get(0, "/v1/status")["next_epoch"]
    due = hour_of_start(f.roster / f"epoch-{waiting['epoch']}")
    period_s = f.air()["timing"]["period_ns"] // 10**9
    return period_s == 30 and abs(due - planned) < 0.1, (
        f"runs start every {period_s} s. The season was planned for run 500, at hour {planned:.1f},"
        f" and now begins with run {waiting['first_run']}, at hour {due:.1f}"
    )


case(play, generate=["--fence", "none"], period_s=30)
