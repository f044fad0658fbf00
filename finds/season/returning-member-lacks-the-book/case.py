"""A rover misses a run with an order, and is back while two announcements travel.

The control has no announcement.
"""

from changes import SMALL, change, plan
from fleet import Fleet, case


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.play(1)
    if not is_control:
        plan(f, 40, "--retire", 7)
    f.play(2)
    f.play(3, f.slots // 16)
    if not is_control:
        change(f, 3, "stolen", 8).check_returncode()
    f.play(3)
    f.kill(4)
    f.call(0, "POST", "/v1/orders", {"text": "Return", "to": 1})
    f.play(4)
    f.start(4)
    f.call(2, "POST", "/v1/orders", {"text": "Wait", "to": 1})
    f.play(5)
    report = f.report(4, 5)
    return report["status"] == "committed", f"run 5 is {report['status']} {report.get('abort', '')}"


case(play, **SMALL)
