from fleet import SetupError, tool
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    out, relay = f.home / "planned", f.relays[-1]
    more = ["--first-run", 500, *["--over-the-air"] * control]
    f.do("provision", f.roster / "scenario", "--after", f.roster, "--out", out, *more)
    for id in f.stations:
        tool("rekey", f.folders[id], "--from", out)
    f.step(4)
    f.cut([3], [relay])
    receipt = f.submit(3, add=7)["receipt"]
    f.announce(out / "scenario", out, 7, "--retire", 5)
    f.step(7)
    f.cut()
    f.step(37)
    last = f.report(0, 37)
    if last["status"] != "committed":
        raise SetupError(f"the fleet does not commit: {last}")
    out_still = last["excluded"] + last["result"]["relays_down"]
    fate = f.get(3, "/v1/fate", receipt=receipt)["fate"]
    return not out_still, f"30 runs after the cut, {out_still} are out, and the input is {fate}"


case(play)
