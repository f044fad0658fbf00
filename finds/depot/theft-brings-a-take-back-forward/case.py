import shutil
from pathlib import Path

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    (x, y), loan = f.places[0], f.home / "loan.csv"
    loan.write_text(f"x_m,y_m\n{x + 1},{y}\n")
    change = f.change("add", loan)
    f.step(change["first_run"])
    added = f.join(Path(change["folders"][0]))
    f.submit(added, add=5)
    f.step(8)
    if not control:
        shutil.rmtree(change["out"])
    after = Path(change["out"]) if control else f.roster
    f.announce(after / "scenario", after, 500)
    f.step(12)
    theft = f.change("stolen", 5)
    f.step(18)
    count = f.report(0, 18)["result"]["count"]
    changes = {key: it for key, it in theft["changes"].items() if it}
    return count == 9, (
        f"the theft lists {changes}. Run 18 counts {count} rovers, and 9 were due."
        f" Runs 12 to 18 at the added rover: {f.told(range(12, 19), [added])}"
    )


case(play)
