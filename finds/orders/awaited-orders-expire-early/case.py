"""Rovers 0 and 1 are in every run. Four others each commit a run with 20 short orders from one of
them, and then sleep for a few runs. In the control each gets 15."""

from collections import Counter

from fleet import Fleet, case
from orders import give, inbox, status


def play(f: Fleet, control: bool) -> tuple[bool, str]:
    f.play(1)
    sent, sleepers = [], [8, 9, 10, 11]
    for run, id in enumerate(sleepers, 2):
        for nth in range(15 if control else 20):
            sent.append((id % 2, give(f, id % 2, text=str(nth), to=id, last_run=run)))
        f.play(run)
        f.report(id, run)
        f.cut(*[[it] for it in sleepers if it <= id])
    f.play(7)
    f.cut()
    f.play(11)
    f.report(0, 11)
    told = Counter(status(f, id, it) for id, it in sent)
    held = sum(len(inbox(f, id)) for id in sleepers)
    return set(told) == {"delivered"}, f"{held} are in the inboxes, and senders say {dict(told)}"


case(play, rovers=12, algorithms=["census", "orders"])
