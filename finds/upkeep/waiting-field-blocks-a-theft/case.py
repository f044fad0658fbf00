from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    algorithms = ["census"] if control else ["census", "mean"]
    f.announce(f.edited(f.roster, "next", algorithms=algorithms), f.roster, 500)
    f.step(4)
    code, text = f.attempt("fleet", "stolen", f.roster, 5, "--via", f.folders[0])
    f.step(7)
    f.submit(0, add=777)
    f.step(9)
    result = f.ask(5, "/v1/runs/9").get("result")
    if result:
        return False, f"the stolen rover reads {result}; exit {code}: {text.strip()}"
    return f.report(0, 9)["status"] == "committed", "the stolen rover is shut out"


case(play, radio="sx1262-sf5", period_s=75)
