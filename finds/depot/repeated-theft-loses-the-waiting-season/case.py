from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(1, add=777)
    f.step(1)
    after = f.announce(f.scenario, f.roster, 20)
    f.announce(f.scenario, after, 30, "--new-season")
    f.step(10)
    f.change("stolen", 3, via=0)
    f.step(11)
    if not control:
        f.kill(0)
    f.step(14)
    f.attempt("fleet", "stolen", f.roster, 3, "--via", f.folders[1])
    f.step(33)
    total = f.report(1, 33)["result"]["season_sum"]
    return total == 0, f"a season was to begin with run 30. Run 33 has a `season_sum` of {total}"


case(play)
