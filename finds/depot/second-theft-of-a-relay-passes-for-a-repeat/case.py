import shutil

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    relay = f.relays[3]
    f.step(1)
    change = f.change("stolen", relay)
    f.step(change["first_run"])
    if not control:
        f.stop(0)
    f.join(shutil.copytree(change["folders"][0], f.home / "spare" / f"station-{relay}"))
    f.until(lambda: f.get(relay, "/v1/status")["radio"] == "attached", "the spare did not start")
    f.step(8)
    if f.report(1, 8)["result"]["relays_down"]:
        raise SetupError("the spare was in no run")
    f.kill(relay)
    f.step(9)
    if not control:
        f.start(0)
    f.step(12)
    second = f.change("stolen", relay)
    f.start(relay)
    f.step(19)
    down = f.report(1, 19)["result"]["relays_down"]
    return relay in down, (
        f"relay {relay} was reported stolen again after run 12, and `repeat` is {second.get('repeat')}."
        f" With the stolen hardware switched on, run 19 has `relays_down` {down}"
    )


case(play)
