"""Rovers sleep between runs, and are out of the fence's reach for two runs: first rover 1, and then
all. In the control they are away for one run."""

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    run, away, seen = 1, 1 if control else 2, []
    for sleepers in [1], f.rovers:
        f.play(run := run + 1)
        for nth in range(away + 1):
            for id in sleepers:
                f.report(id, run)
            f.stop(*sleepers)
            f.start(*sleepers)
            f.cut(*([id] for id in sleepers if nth < away))
            f.play(run := run + 1)
        told = f.report(0, run)
        seen.append(told.get("excluded", told["status"]))
    return seen == [[], []], f"the first run back excludes {seen[0]}, and with all away {seen[1]}"


case(play, rovers=7, generate=["--seed", 1])
