"""A rover is out of reach as each of two seasons ends, with a correction that no run counts."""

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, is_control: bool) -> tuple[bool, str]:
    after, acks = f.roster, []

    def fates() -> list[tuple[str, str]]:
        def ask(**query: object) -> str:
            return f.get(3, "/v1/fate", **query)["fate"]

        return [(ask(receipt=it["receipt"]), ask(first_run=it["first_run"])) for it in acks]

    for start in (0, 12):
        for run in range(start + 1, start + 4):
            f.step(run)
            acks.append(f.submit(3, add=10))
        f.step(start + 4)
        if fates()[-3:] != [("counted", "counted")] * 3:
            raise SetupError(f"not counted: {fates()}")
        after = f.announce(after / "scenario", after, start + 10, "--new-season")
        f.step(start + 8)
        f.cut([3])
        if not is_control:
            f.submit(3, add=-5, key=f"fix-{start}")
        f.step(start + 9)
        f.cut()
        f.step(start + 12)
    f.step(27)
    return fates() == [("counted", "counted")] * 6, f"by receipt and by run: {fates()}"


case(play)
