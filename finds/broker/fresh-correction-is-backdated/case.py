"""A gateway's rover is off while a season begins. Two runs into that, base camp adds 100 and
corrects it by -30."""

from broker import Base
from fleet import Fleet, case, tool


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, via = fleet.rovers[3], fleet.rovers[0]
    with Base(fleet) as camp:
        camp.start_gateway(id)
        camp.play(0, 1)
        args = ["--after", fleet.roster, "--out", fleet.home / "season", "--first-run", 8]
        tool("provision", fleet.scenario, *args, "--new-season", "--over-the-air")
        tool("rekey", fleet.folders[via], "--from", fleet.home / "season")
        camp.play(2, 5)
        if not control:
            fleet.stop(id)
        camp.play(6, 9)
        camp.send(id, "input", add=100, key="sample")
        camp.send(id, "input", add=-30, key="fix")
        if not control:
            fleet.start(id)
        camp.play(10, 16)
        total = fleet.report(via, 16)["result"]["season_sum"]
        return total == 70, f"the new season's sum is {total}; the -30 is {camp.finals('fix')}"


case(play)
