import re

from fleet import SetupError, tool
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(0, add=1000)
    f.step(1)
    out = f.home / "planned"
    more = ["--first-run", 500, "--new-season", *["--over-the-air"] * control]
    f.do("provision", f.roster / "scenario", "--after", f.roster, "--out", out, *more)
    for id in [0] if control else f.stations:
        tool("rekey", f.folders[id], "--from", out)
    f.step(4)
    code, said = f.attempt("fleet", "stolen", f.roster, 5, "--via", f.folders[0])
    if code:
        advice = re.search(r"--over-the-air --retire`, with a --first-run of (\d+)", said)
        if not advice:
            raise SetupError("`fleet stolen` failed, and its advice is not the one known here")
        theft = f.home / "theft"
        more = ["--over-the-air", "--retire", 5, "--first-run", advice[1], "--out", theft]
        f.do("provision", out / "scenario", "--after", out, *more)
        f.do("rekey", f.folders[0], "--from", theft)
    f.step(10)
    total, stolen = f.report(0, 10)["result"]["season_sum"], f.told([10], [5])[5]
    return total == 1000 and stolen != "M", f"run 10 has a season_sum of {total}, of 1000"


case(play)
