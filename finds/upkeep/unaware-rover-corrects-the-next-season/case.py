from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(3, add=40, key="meant-4")
    f.step(1)
    f.cut(*[[3]] * (not control))
    f.announce(f.edited(f.roster, "next"), f.roster, 5, "--new-season")
    f.step(3)
    f.cut([3])
    f.step(7)
    f.submit(3, add=100, key="new-sample")
    tally = f.get(3, "/v1/status")["input"][0]["value"]
    code, answer = f.call(3, "POST", "/v1/inputs", {"add": -36, "key": "mend-the-40"})
    f.cut()
    f.step(16)
    last = f.report(0, 16)
    if last.get("excluded") != []:
        raise SetupError(f"the rover is not back: {last}")
    total = last["result"]["sum"]
    seen = f"with a tally of {tally}, -36 got {code} {answer}; the new season has {total}, of 100"
    return total == 100, seen


case(play)
