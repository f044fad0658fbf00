"""A client writes a backlog of inputs, 20 ms apart, and pairs the answers with them in order."""

from board import Rig, case

LINES = 24


def play(rig: Rig, control: bool) -> tuple[bool, str]:
    answers = []
    for bit in range(LINES):
        answers += rig.tell(f"type add {1 << bit} sample-{bit}")
        answers += rig.wait(2 if control else 0.02)
    answers += rig.wait(20)
    total = rig.run(4)["result"]["season_sum"]
    # An answer that names its key is paired by that.
    keys = [it.get("key", f"sample-{nth}") for nth, it in enumerate(answers) if "error" not in it]
    lost = [key for key in keys if not total >> int(key.removeprefix("sample-")) & 1]
    return not lost, (
        f"{LINES} lines got {len(answers)} answers, such as {answers[0]}; "
        f"taken for acknowledged and not in the sum: {lost}"
    )


case(play)
