"""Two inputs are lost with a log. The client of one asks after the recovery, and then is away.
The other is sent again and counts. The rover is replaced, and the first client asks again.

The control leaves out the other input.
"""

import time

from fleet import Fleet, case, need

ROVER = 3


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    def tally() -> int:
        return int(fleet.report(ROVER, fleet.now()[0])["counted"]["tally"])

    fleet.submit(ROVER, add=100, key="base")
    fleet.step(1)
    receipt = fleet.submit(ROVER, add=1000, key="mine")["receipt"]
    if not control:
        line = ["submit", fleet.folders[ROVER], "--add", 5, "--key", "other", "--wait"]
        fleet.procs[-1] = fleet.spawn("client", line)
        fleet.until(lambda: "saved" in fleet.log("client"), "the other input was not saved")
    fleet.lose_log(ROVER)
    fleet.step(2)
    answer = fleet.get(ROVER, "/v1/fate", receipt=receipt)
    need(answer["fate"] == "waiting" and not answer["recovering"], answer)
    wanted = 100 if control else 105
    for run in range(3, 40):
        time.sleep(1)  # The other client sends again between runs.
        fleet.step(run)
        if run >= 6 and tally() == wanted:
            break
    need(tally() == wanted, "the other input was not counted")
    fleet.stop(ROVER)
    fleet.replace(ROVER)
    fleet.step(fleet.now()[0] + 2)
    fate = fleet.get(ROVER, "/v1/fate", receipt=answer["receipt"])["fate"]
    return fate == "lost", f"the tally is {tally()}, and the 1000 is `{fate}`"


case(play, rovers=6)
