import shutil
from pathlib import Path

from depot import release, upgrade
from fleet import tool
from upkeep import Crew, case


def on_lora(scenario: Path) -> None:
    planned = scenario.with_name("planned")
    tool("plan", scenario, "--radio", "sx1262-sf5", "--fence", "new", "--runs", 0, "--out", planned)
    shutil.rmtree(scenario)
    planned.rename(scenario)


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    if not control:
        ids = upgrade(f)
        f.start_channel()
        f.start(*ids)
    f.step(1)
    code, _ = f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])
    f.submit(1, add=777)
    f.step(4)
    result = f.ask(8, "/v1/runs/4").get("result")
    return not result, f"`fleet stolen` exits {code}. In run 4 the stolen rover reads {result}"


with release("0.11.0"):
    case(play, rovers=60, prepare=on_lora, period_s=120)
