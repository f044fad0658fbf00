import json
import shutil

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    shutil.rmtree(f.announce(f.edited(f.roster, "quick", period_s=200), f.roster, 5))
    via, out = f.folders[0 if control else 1], f.home / "back"
    way = ["--first-run", 12, "--over-the-air", "--via", via]
    made = f.do("provision", f.scenario, "--after", f.roster, "--out", out, "--json", *way)
    first = json.loads(made)["first_run"]
    f.do("rekey", via, "--from", out)
    for run in range(2, 32):
        f.step(run)
        f.report(1, run)
        if f.get(1, "/v1/status")["last_commit"]["epoch"] == 2:
            return run <= first, f"epoch 2 starts at its run {first}, and first plays run {run}"
    raise SetupError("epoch 2 did not begin")


case(play)
