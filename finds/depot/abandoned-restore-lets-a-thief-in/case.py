import shutil
from pathlib import Path

from depot import back_up, put_back
from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    back_up(f)
    change = f.change("replace", 4)
    f.step(change["first_run"])
    f.submit(f.join(Path(change["folders"][0])), add=5)
    f.step(7)
    f.step(f.change("stolen", 4)["first_run"] + 1)
    put_back(f)
    args = ["provision", f.scenario, "--after", f.roster, "--via", f.folders[0], "--out"]
    if not control:
        f.do(*args, f.home / "fleet-2", "--first-run", 700)
        shutil.rmtree(f.home / "fleet-2")
    out = f.home / "next"
    code, _ = f.attempt(*args, out, "--first-run", 16, "--replace", 4, "--over-the-air")
    if not code:
        f.attempt("rekey", f.folders[0], "--from", out)
    f.submit(0, add=777)
    f.step(19)
    if f.report(0, 19)["status"] != "committed":
        raise SetupError("the fleet does not commit")
    result = f.ask(4, "/v1/runs/19").get("result")
    return not result, f"`provision` exits {code}. In run 19 the stolen spare reads {result}"


case(play)
