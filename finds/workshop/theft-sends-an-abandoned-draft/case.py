from upkeep import Crew, case
from workshop import shift_east


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    scenario = f.edited(f.roster, "draft")
    for table in ("ground.csv", "stations.csv"):
        shift_east(scenario / table, 3000)
    if not control:
        way = ["--after", f.roster, "--first-run", 6, "--over-the-air"]
        f.do("provision", scenario, "--out", f.home / "draft", *way)
    f.step(20)
    if f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])[0]:
        return "draft" in f.said, f.said.strip()
    f.step(28)
    told = f.told(range(21, 29), [0])[0]
    return "a" not in told, f"the theft says {f.said!r}. Rover 0's runs 21 to 28 are {told}"


case(play, generate=["--fence", "none"])
