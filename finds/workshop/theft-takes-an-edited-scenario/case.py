import shutil

from upkeep import Crew, case
from workshop import shift_east


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    scenario = f.roster / "scenario"
    if control:
        scenario = shutil.copytree(scenario, f.home / "copy")
    for table in ("ground.csv", "stations.csv"):
        shift_east(scenario / table, 3000)
    f.announce(scenario, f.roster, 500, "--new-season")
    f.step(6)
    if f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])[0]:
        return False, f"the theft is refused: {f.said.strip()}"
    f.step(14)
    told = f.told(range(7, 15), [0])[0]
    return "a" not in told, f"the new ground is for run 500. Rover 0's runs 7 to 14 are {told}"


case(play, generate=["--fence", "none"])
