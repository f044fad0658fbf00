from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    along = sorted(f.rovers, key=lambda id: f.places[id])
    via, far = along[3], along[24:]
    f.cut(far)
    healed = 2 if control else f.change("stolen", along[0], via=via)["first_run"]
    f.step(healed)
    if f.report(via, healed)["status"] != "committed":
        raise SetupError("the side of --via did not commit")
    f.cut()
    f.step(healed + 6)
    out = [len(f.report(via, healed + n).get("excluded", along)) for n in range(1, 7)]
    return 0 in out[:5], f"the six runs after the cut leave out {out} of the {len(far)} far rovers"


case(play, rovers=40, shape="ladder")
