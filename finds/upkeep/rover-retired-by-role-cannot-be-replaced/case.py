import json
from pathlib import Path

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(3, add=7)
    f.step(1)
    scenario = f.edited(f.roster, "next")
    rows = (scenario / "stations.csv").read_text().splitlines()
    rows[4] = rows[4] if control else rows[4].replace("rover", "retired")
    (scenario / "stations.csv").write_text("\n".join(rows))
    f.announce(scenario, f.roster, 4, *["--retire", 3] * control)
    f.step(5)
    code, text = f.attempt("fleet", "replace", f.roster, 3, "--via", f.folders[0], "--json")
    if code:
        return False, f"exit {code}: {text.strip()}"
    f.step(8)
    f.attached([f.join(Path(json.loads(text)["folders"][0]))])
    f.step(12)
    result = f.report(0, 12)["result"]
    return result["sum"] == 7, f"run 12 has {result}"


case(play)
