import re

from depot import go_round
from upkeep import Crew, case
from workshop import shift_east


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    scenario, waiting, sooner = f.edited(f.roster, "next"), f.home / "waiting", f.home / "sooner"
    for table in () if control else ("ground.csv", "stations.csv"):
        shift_east(scenario / table, 3000)
    way = ["--after", f.roster, "--first-run", 500, "--new-season"]
    f.do("provision", scenario, "--out", waiting, *way)
    go_round(f, waiting, f.stations)
    f.step(3)
    theft = ["fleet", "stolen", f.roster, 8, "--via", f.folders[0]]
    if f.attempt(*theft)[0]:
        advice = re.search(r"`provision (\S* ?)(--after .*--retire)`.*run of (\d+)", f.said)
        if not advice:
            return True, f"the advice is now: {f.said.strip()}"
        source = advice[1].strip() or waiting / "scenario"
        words = [*advice[2].split(), 8, "--first-run", advice[3], "--out", sooner]
        code, said = f.attempt("provision", source, *words)
        if code or "ground" in said:
            return True, "`provision` tells of the ground before any station has it"
        f.do("rekey", f.folders[0], "--from", sooner)
        f.do(*theft)
    f.step(11)
    told = f.told(range(4, 12), [0])[0]
    return "a" not in told, f"no command named the ground. Rover 0's runs 4 to 11 are {told}"


case(play, generate=["--fence", "none"])
