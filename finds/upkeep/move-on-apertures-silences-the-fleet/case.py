from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    # The old floor runs from 0 to 338 m, and the new one from 900 to 1,240 m.
    start = 0 if control else 900
    ground = f.home / "ground.csv"
    ground.write_text(f"line,x_m,y_m,width_m\n0,{start},0,100\n0,1240,0,100\n")
    f.attempt("fleet", "move", f.roster, "--ground", ground, "--via", f.folders[0])
    f.step(7)
    told = f.told(range(8))
    code, _ = f.attempt("fleet", "stolen", f.roster, 5, "--via", f.folders[0])
    return set(told.values()) == {"M" * 8}, f"runs 0 to 7: {told}; a theft then exits {code}"


case(play, generate=["--fence", "none"])
