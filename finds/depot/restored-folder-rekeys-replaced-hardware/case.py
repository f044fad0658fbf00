from pathlib import Path

from depot import back_up, go_round, put_back
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    old, out = f.folders[4], f.home / "fleet-2"
    f.step(1)
    change = f.change("replace", 4)
    f.step(change["first_run"])
    f.submit(f.join(Path(change["folders"][0])), add=5)
    f.step(7)
    back_up(f)
    theft = f.change("stolen", 3)
    f.step(theft["first_run"] + 1)
    if not control:
        put_back(f)
    way = ["--after", (theft if control else change)["out"], "--via", f.folders[0]]
    f.do("provision", f.scenario, *way, "--out", out, "--first-run", 13)
    f.kill(3, 4)
    f.folders[4] = old
    refusals = go_round(f, out, [*f.procs, 4])
    f.start(4, wait=False)
    f.until(lambda: f.ask(4, "/v1/status"), "the old hardware did not start")
    f.step(17)
    result = f.ask(4, "/v1/runs/17").get("result")
    return not result, f"`rekey` refuses {list(refusals)}. The replaced hardware reads {result}"


case(play)
