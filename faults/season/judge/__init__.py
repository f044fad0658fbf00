"""Judges a season by docs/promises.md. It reads only the record, and no station's files."""

from ...verdict import Verdict
from ..record import Record
from .broker import judge_broker
from .changes import judge_changes
from .fates import judge_fates
from .orders import judge_orders
from .progress import judge_progress
from .readings import judge_readings
from .runs import judge_runs
from .tallies import judge_tallies

# The rules that more calm runs may yet satisfy.
UNFINISHED = {"answered", "published", "inbox", "caught-up"}


def judge(record: Record) -> Verdict:
    verdict = Verdict()
    judge_runs(record, verdict)
    judge_changes(record, verdict)
    judge_progress(record, verdict)
    judge_tallies(record, verdict)
    judge_readings(record, verdict)
    judge_fates(record, verdict)
    judge_orders(record, verdict)
    judge_broker(record, verdict)
    return verdict
