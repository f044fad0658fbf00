import shutil

from camp import Camp
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    state, backup = f.folders[0] / "gateway", f.home / "backup"
    with Camp(f) as camp:
        camp.start_gateway(0)
        camp.send(0, "input", add=100, key="first")
        camp.await_fate("first", "waiting")
        camp.play(0, 1)
        f.stop(0)
        camp.send(0, "input", add=-400, key="typo")
        camp.stop_gateway(0)
        shutil.copytree(state, backup)
        f.start(0)
        camp.start_gateway(0)
        camp.play(2, 3)
        camp.await_fate("typo", "refused")
        camp.send(0, "input", add=-40, key="meant")
        camp.send(0, "input", add=1000, key="second")
        camp.await_fate("second", "waiting")
        camp.play(4, 5)
        camp.stop_gateway(0)
        if not control:
            shutil.copytree(backup, state, dirs_exist_ok=True)
        camp.start_gateway(0)
        camp.play(6, 10)
        total = f.report(0, 10)["result"]["sum"]
        return (
            total == 1060,
            f"the sum is {total}. The final answers to -400: {camp.finals('typo')}",
        )


case(play)
