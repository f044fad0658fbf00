from pathlib import Path

from depot import back_up, go_round, kill_when, put_back
from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    back_up(f)
    change = f.change("replace", 4)
    f.step(change["first_run"])
    f.join(Path(change["folders"][0]))
    f.submit(4, add=5)
    f.step(8)
    if f.report(0, 8).get("excluded") != []:
        raise SetupError("the spare was not counted")
    put_back(f)
    out = f.home / "fleet-2"
    args = ["provision", f.scenario, "--after", f.roster, "--via", f.folders[0], "--out", out]
    args += ["--first-run", 10]
    if not control:
        kill_when(out / "station-0", *args)
        if (out / "roster.json").exists():
            raise SetupError("the command ended before it was killed")
    f.do(*args)
    refusals = go_round(f, out, f.stations)
    f.step(13)
    count = f.report(0, 13)["result"]["count"]
    return count == len(f.rovers), f"run 13 counts {count} of {len(f.rovers)} rovers. {refusals}"


case(play)
