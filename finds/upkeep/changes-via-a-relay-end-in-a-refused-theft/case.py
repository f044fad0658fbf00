from pathlib import Path

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    via = 0 if control else f.relays[0]
    f.step(1)
    for id in (1, 2, 3):
        it = f.change("replace", id, via=via)
        f.step(it["first_run"] - 1)
        f.attached([f.join(Path(it["folders"][0]))])
        f.step(it["first_run"] + 2)
    now = f.now()[0]
    if f.report(0, now).get("excluded") != []:
        raise SetupError("the new hardware is not counted")
    code, text = f.attempt("fleet", "stolen", f.roster, 5, "--via", f.folders[via])
    f.step(now + 4)
    told = f.told([now + 4], [0, 5])
    return told[0] == "M" != told[5], f"four runs on: {told}; exit {code}: {text.strip()}"


case(play)
