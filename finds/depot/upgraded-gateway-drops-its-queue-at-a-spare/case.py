from pathlib import Path

from camp import Camp
from depot import release, upgrade
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    change = f.change("replace", 5 if control else 4)
    f.step(change["first_run"])
    f.submit(f.join(Path(change["folders"][0])), add=7)
    f.step(8)
    with Camp(f) as camp:
        camp.start_gateway(4)
        camp.play(9, 10)
        ids = upgrade(f)
        camp.send(4, "input", add=1000, key="queued")
        camp.stop_gateway(4)
        f.start_channel()
        f.start(*ids)
        camp.start_gateway(4)
        camp.play(11, 16)
        total = f.report(0, 16)["result"]["sum"]
        return total == 1007, f"the sum is {total}, and the queued 1000 is {camp.fate('queued')}"


with release("0.9.0"):
    case(play)
