import re

from depot import go_round
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    scenario, hand, sooner = (
        f.edited(f.roster, "next", stations=10),
        f.home / "hand",
        f.home / "sooner",
    )
    table = scenario / "stations.csv"
    last = table.read_text().splitlines()[-1].split(",")
    with table.open("a") as file:
        print("9", float(last[1]) - 5, *last[2:], sep=",", file=file)
    if not control:
        table = scenario / "ground.csv"
        last = table.read_text().splitlines()[-1].split(",")
        with table.open("a") as file:
            print(last[0], float(last[1]) + 200, *last[2:], sep=",", file=file)
    f.do("provision", scenario, "--after", f.roster, "--out", hand, "--first-run", 500)
    assert not go_round(f, hand, f.stations)
    f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])
    advice = re.search(r"`(provision .*?)`, with a --first-run of (\d+)", f.said)
    assert advice
    if f.attempt(*advice[1].split(), 8, "--first-run", advice[2], "--out", sooner)[0]:
        return False, f"the advised command fails: {f.said.strip()}"
    f.do("rekey", f.folders[0], "--from", sooner)
    f.step(12)
    told = f.told(range(10, 13), [0, 8])
    return told[0] == "MMM" and "M" not in told[8], f"runs 10 to 12 are {told}"


case(play, generate=["--fence", "none"])
