import re

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    scenario = f.edited(f.roster, "next", algorithms=["census", "top" if control else "orders"])
    out = f.home / "next"
    way = ["--first-run", 5, "--over-the-air", "--via", f.folders[0]]
    code, _ = f.attempt("provision", scenario, "--after", f.roster, "--out", out, *way)
    if code or re.search("period|1,?200 s", f.said):
        return True, "`provision` refuses the epoch, or speaks of the period"
    f.do("rekey", f.folders[0], "--from", out)
    f.step(5)
    period_s = f.air()["timing"]["period_ns"] // 10**9
    return period_s == 600, f"runs start every {period_s} s, and no command spoke of the period"


case(play, generate=["--fence", "none"], radio="802.15.4")
