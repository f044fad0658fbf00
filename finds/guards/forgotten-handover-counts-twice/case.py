"""A lost input is resent by the operator at returned hardware, and by its client at a third machine.

Six other rovers are replaced in between. CONTROL=1 leaves those replacements out.
"""

from fleet import Fleet, SetupError, tool
from guards import GPS_RUN, bring_back, case, replace, season_sum

ROVER = 3


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.up()
    fleet.submit(ROVER, add=100, key="base")
    fleet.play(GPS_RUN + 2)
    first = fleet.folders[ROVER]
    ack = fleet.submit(ROVER, add=500, key="sample")
    fleet.stop(ROVER)
    replace(fleet, ROVER)
    second = fleet.folders[ROVER]
    fate = fleet.get(ROVER, "/v1/fate", receipt=ack["receipt"], key="sample", wait=8)
    if fate["fate"] != "lost":
        raise SetupError(f"the replacement says {fate}")

    bring_back(fleet, ROVER, first)
    tool("dropped", first, "--resend", "--other", second)
    if season_sum(fleet, 2) != 600:
        raise SetupError("the operator's resend was not counted")
    for pair in [] if control else [(4, 5), (6, 7), (8, 9)]:
        replace(fleet, *pair)
    replace(fleet, ROVER)

    # Step 4 of POST /v1/inputs in openapi.json.
    body = {"add": 500, "key": "sample", "replaces": ack["first_run"]}
    status, answer = fleet.call(ROVER, "POST", "/v1/inputs", body)
    total = season_sum(fleet, 2)
    seen = f"100 + 500 gives {total}; the resend after {fate['receipt']} got {status} {answer}"
    return total == 600, seen


case(play, first_run=GPS_RUN)
