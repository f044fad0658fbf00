from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    f.announce(f.scenario, f.roster, 500, *["--new-season"] * (not control))
    f.step(5)
    f.change("stolen", 3, via=0)
    f.kill(0)
    for run in (6, 9):
        f.step(run)
        code, _ = f.attempt("fleet", "stolen", f.roster, 3, "--via", f.folders[1])
    f.submit(1, add=777)
    f.step(15)
    result = f.ask(3, "/v1/runs/15").get("result")
    return not result, f"the last repeat exits {code}. In run 15 the stolen rover reads {result}"


case(play)
