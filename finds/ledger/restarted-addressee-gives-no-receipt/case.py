"""An addressee commits the run that carries its order, and restarts as the next run begins."""

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, is_control: bool) -> tuple[bool, str]:
    f.step(2)
    body = {"text": "Return to camp", "to": 3, "last_run": 3, "key": "k"}
    order = f.call(1, "POST", "/v1/orders", body)[1]["id"]
    f.step(3)
    told = f.report(3, 3)
    if not told.get("counted") or not told["result"]["orders"]:
        raise SetupError(f"run 3 did not bring the order: {told}")
    f.kill(3)
    if is_control:
        f.step(4)
    else:
        f.play(4, 1)
    f.start(3)
    f.step(10)
    status = f.get(1, f"/v1/orders/{order}")["status"]
    has_it = body["text"] in f.do("inbox", f.folders[3])
    seen = f"the order is {status}; in the inbox: {has_it}; runs 3 to 6: {f.told(range(3, 7), [3])}"
    return status == "delivered", seen


case(play, algorithms=["census", "orders"])
