from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    via = f.relays[0]
    f.step(1)
    f.announce(f.edited(f.roster, "slower", period_s=1200), f.roster, 4)
    f.step(30)
    promised = f.change("stolen", 5, via=via)["first_run"]
    if not control:
        f.change("stolen", 6, via=via)
    f.step(promised + 5)
    f.submit(0, add=777)
    last = promised + 10
    f.step(last)
    if f.report(0, last)["status"] != "committed":
        raise SetupError("the fleet does not commit")
    result = f.ask(5, f"/v1/runs/{last}").get("result")
    return not result, f"rover 5 was to be out from run {promised}. In {last} it reads {result}"


case(play)
