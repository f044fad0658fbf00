"""With no fence, the coordinator takes an input that carries the status's `resend`, as after a
sending with no answer. In the control the input is a first sending."""

from tally import need
from upkeep import Crew, case

FIRST = 2_470_000  # Runs are numbered from GPS time.


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.submit(2, field="priority", set=80)
    f.step(FIRST)
    f.submit(2, add=300_000_000)
    f.step(FIRST + 1)
    f.submit(1, field="priority", set=90)
    f.step(FIRST + 2)
    need(f.report(2, FIRST + 2)["result"]["coordinator"] == 2, "rover 2 does not sit")
    f.submit(2, add=1, key="k", **({} if control else f.get(2, "/v1/status")["resend"]))
    f.step(FIRST + 4)
    seats = [f.report(2, FIRST + n)["result"]["coordinator"] for n in range(1, 5)]
    return seats == [2] * 4, f"rover 2 commits every run with no restart. The seat goes {seats}"


case(play, rovers=5, first_run=FIRST, generate=["--no-ground", "--seed", 1])
