"""A rover on a modem and gpsd is off between runs, and is started 3 s before `next_run.starts_at`.

CONTROL=1 starts it 6 s before.
"""

import datetime
import time

from fleet import SetupError
from modems import Field, case

SLEEPER = 3


def play(field: Field, control: bool) -> tuple[bool, str]:
    field.submit(SLEEPER, add=5)
    field.outcome(SLEEPER, 0)
    late, excluded = [], []
    for run in (1, 2, 3):
        starts_at = field.get(0, "/v1/status")["next_run"]["starts_at"]
        start = datetime.datetime.fromisoformat(starts_at).timestamp()
        field.stop(SLEEPER)
        time.sleep(max(0, start - (6 if control else 3) - time.time()))
        field.start(SLEEPER)
        late.append(round(time.time() - start, 1))
        field.outcome(SLEEPER, run)
        if (report := field.outcome(0, run))["status"] == "committed":
            excluded.append(SLEEPER in report["excluded"])
    if not excluded:
        raise SetupError("no run committed")
    return not all(excluded), (
        f"it had a clock {late} s after each run's start, "
        f"and {sum(excluded)} of {len(excluded)} committed runs excluded it"
    )


case(play, period_s=14, on_gpsd=(SLEEPER,))
