import shutil
from pathlib import Path

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    f.kill(3)
    change = f.change("replace", 3)
    folder, spare = Path(change["folders"][0]), f.home / "spare" / "station-3"
    shutil.copytree(folder, spare)
    if control:
        shutil.rmtree(folder)
    f.step(change["first_run"] + 2)
    f.change("stolen", 3)
    f.join(spare)
    f.until(lambda: f.ask(3, "/v1/status"), "the spare did not start")
    f.step(11)
    f.submit(0, add=777)
    f.step(14)
    if f.report(0, 14)["status"] != "committed":
        raise SetupError("the fleet does not commit")
    result = f.ask(3, "/v1/runs/14").get("result")
    return not result, f"rover 3 was reported stolen after run 6. In run 14 it reads {result}"


case(play)
