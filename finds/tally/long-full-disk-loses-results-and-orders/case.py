"""Rover 3's disk is full for 265 runs, and one of the last carries an order to all. In the control
it is full only for the last 15 of them."""

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    f.report(3, 1)
    if not control:
        f.limit_disk(3, 0)
    for run in range(11, 252, 20):
        f.play(run)
    f.limit_disk(3, 0)
    f.play(262)
    order = f.call(0, "POST", "/v1/orders", {"text": "Return to camp", "key": "k"})[1]
    f.play(266)
    f.limit_disk(3, None)
    f.step(286)
    reports = [f.report(3, run) for run in range(267)]
    lacks = [it["run"] for it in reports if not it.get("result") and not it.get("learned")]
    status = f.get(0, f"/v1/orders/{order['id']}")["status"]
    has_order = "Return to camp" in f.do("inbox", f.folders[3])
    inbox = f"the order is {status}, and {'in' if has_order else 'not in'} its inbox"
    return has_order and not lacks, f"20 runs after the mend, rover 3 lacks runs {lacks}; {inbox}"


case(play, rovers=4, generate=["--seed", 1], algorithms=["census", "orders:32"])
