"""`submit --wait` waits at hardware that is replaced, with four other rovers, and then comes back.

The control replaces only the four others.
"""

import signal
import time

from fleet import Fleet, case, need

ROVER = 3


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    def go_on(runs: int) -> None:
        fleet.step(fleet.now()[0] + runs)

    fleet.submit(ROVER, add=100, key="base")
    fleet.step(2)
    first = fleet.folders[ROVER]
    line = ["submit", first, "--add", 500, "--key", "sample", "--wait"]
    client = fleet.procs[-1] = fleet.spawn("client", line)
    fleet.until(lambda: "--receipt" in fleet.log("client"), "the input was not acknowledged")
    # It would give up if it asked the returning hardware before that is let in.
    client.send_signal(signal.SIGSTOP)
    fleet.stop(ROVER)
    if control:
        fleet.start(ROVER)
    for ids in [(4, 5), (6, 7)] if control else [(ROVER,), (4, 5), (6, 7)]:
        fleet.replace(*ids)
        go_on(3)
    if not control:
        fleet.stop(ROVER)
        fleet.replace(ROVER, by=first)
        go_on(3)
    client.send_signal(signal.SIGCONT)
    for _ in range(40):
        if client.poll() is not None:
            break
        time.sleep(1.5)  # The client may send again between runs.
        go_on(1)
    need(client.poll() is not None, "the client got no fate")
    go_on(2)
    total = fleet.report(0, fleet.now()[0])["result"]["season_sum"]
    said = fleet.log("client").splitlines()[-1]
    return total == 600, f"100 + 500 gives {total}, and `submit` ended with {said!r}"


case(play)
