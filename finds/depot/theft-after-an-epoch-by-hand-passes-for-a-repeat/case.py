from depot import go_round
from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    relay, out = f.relays[3], f.home / "by-hand"
    f.step(1)
    f.kill(relay)
    first = f.change("stolen", relay)
    f.step(6)
    way = ["--after", first["out"], "--via", f.folders[0], "--first-run", 8]
    f.do("provision", f.scenario, "--out", out, *way)
    if refusals := go_round(f, out, list(f.procs)):
        raise SetupError(refusals)
    f.folders[relay] = f.take(out / f"station-{relay}")
    if control:
        f.take(f.roster / "epoch-1" / f"station-{relay}")
    f.step(10)
    second = f.change("stolen", relay)
    f.start(relay)
    f.step(17)
    down = f.report(0, 17)["result"]["relays_down"]
    return relay in down, (
        f"relay {relay} was reported stolen again after run 10, and `repeat` is {second.get('repeat')}."
        f" With the stolen spare switched on, run 17 has `relays_down` {down}"
    )


case(play)
