"""Other rovers send each other short orders for ten runs, and then the firmware loses power."""

from board import Crashed, Rig, case

RUNS, ORDERS_A_RUN = 10, 28


def play(rig: Rig, control: bool) -> tuple[bool, str]:
    for run in range(RUNS):
        for nth in range(0 if control else ORDERS_A_RUN):
            order = {"text": "go", "to": rig.rovers[1], "key": f"{run}-{nth}"}
            rig.call(rig.peer, "POST", "/v1/orders", order)
        rig.run(run)
    rig.ask("add 5 sample")
    heap = rig.ask("usage")["memory"]["heap"]
    try:
        rig.power_cycle(5)
        total = rig.run(RUNS + 3)["result"]["season_sum"]
    except Crashed as error:
        said = [line for line in str(error).splitlines() if line.startswith("panic: ")]
        if not said:
            raise
        return False, f"its heap had peaked at {heap}; at the start it says {said[0]!r}"
    return total == 5, f"its heap had peaked at {heap}; after the start the sum is {total} of 5"


case(play, algorithms=("census", "orders"))
