"""Judges a season by docs/promises.md. It reads only the record, and no station's files."""

from ...verdict import Verdict
from ..record import Record
from .broker import judge_broker
from .changes import judge_changes
from .fates import judge_fates
from .orders import judge_orders
from .presence import Presence
from .progress import judge_progress
from .readings import judge_readings
from .records import judge_records
from .runs import judge_runs
from .tallies import judge_tallies
from .totals import judge_totals

# The rules that more calm runs may yet satisfy.
UNFINISHED = {"answered", "published", "inbox", "history", "caught-up"}


def judge(record: Record) -> Verdict:
    verdict, presence = Verdict(), Presence(record)
    judge_runs(record, verdict)
    judge_changes(record, presence, verdict)
    judge_progress(record, presence, verdict)
    judge_tallies(record, verdict)
    judge_totals(record, verdict)
    judge_readings(record, verdict)
    judge_fates(record, verdict)
    judge_orders(record, verdict)
    judge_records(record, verdict)
    judge_broker(record, verdict)
    return verdict
