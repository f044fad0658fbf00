import shutil
import time

from depot import go_round
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    swap, back, after = f.home / "swap", f.home / "back", ["--after", f.roster, "--first-run", 6]
    f.do("provision", f.scenario, *after, "--out", swap, "--replace", 3, "--over-the-air")
    spare = f.take(swap / "station-3")
    shutil.rmtree(swap)
    f.do("provision", f.scenario, *after, "--out", back, "--over-the-air")
    assert not go_round(f, back, f.stations)
    f.step(7)
    if not control:
        f.procs[-1] = f.spawn("spare", ["station", spare, "--channel", f.home / "air"])
        time.sleep(2)
    f.step(12)
    told = f.told(range(6, 13), [0, 3])
    f.folders[-1] = spare
    alarms = [f.ask(it, "/v1/status").get("alarms") for it in (3, -1)]
    return set(told[3]) == {"M"}, f"runs 6 to 12 are {told}. Rover 3 and the spare say {alarms}"


case(play)
