"""A correction waits at a gateway whose station is down until the next season has begun."""

from camp import Camp
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, via = fleet.rovers[3], fleet.rovers[0]
    with Camp(fleet) as camp:
        camp.start_gateway(id)
        fleet.submit(id, add=40)
        camp.play(0, 1)
        args = ["--after", fleet.roster, "--out", fleet.home / "season", "--first-run", 8]
        tool("provision", fleet.scenario, *args, "--new-season", "--over-the-air")
        tool("rekey", fleet.folders[via], "--from", fleet.home / "season")
        camp.play(2, 4)
        if not control:
            fleet.kill(id)
        camp.send(id, "input", add=-36, key="fix")
        camp.play(5, 9)
        camp.send(id, "input", add=100, key="sample")
        if not control:
            fleet.start(id)
        camp.await_fate("sample", "waiting", patience=4, must=False)
        camp.play(10, 15)
        total = fleet.report(via, 15)["result"]["season_sum"]
        return total == 100, f"the new season's sum is {total}; the -36 is {camp.finals('fix')}"


case(play)
