# A killed rover forgot its endorsement

## The fault

[Rule 10](../one-chain-of-epochs.md#the-rules) bars a rover from every run up to the last in which it may have endorsed a motion. A rover that held no motion noted that only at the run's end, so a kill lost it.

It was found by reading, and `crates/search/tests/hand/endorsements.rs` then showed it on five nodes. They are late for an epoch with twice the period, and play run 3 of the old calendar. All are killed as the first saves its motion.
The other four go back to the new calendar, and commit run 2 with a `season_sum` of 57. Run 4 builds on the saved motion of run 3, which undoes run 2. The rover that added 7 has lost its store by then, so the sum falls to 50.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Write before endorsing | One more sync in every run, on its critical path |
| Take the log's last entry as endorsed, at each start | A lone rover that was killed on a clock a year ahead would sit out a year |
| The same, with the log's trimming when a station goes back | A change to a longer period goes back by the same path, so the trimming erases just the entry that matters |
| Bar the run only in later epochs | The year again, for a rover that gets an epoch before its clock is mended |
| **Note the run and its time, with the entry's write** | No further write. Each of a run's first and last writes has one more small record |

The outcome's write closes the note. A start that finds it open takes that run as endorsed. Going back forgets it only if its **time** has yet to come: a run of an old calendar is in the past, and one of a wrong clock is in the future.
It bars entries alone. It proves no clock, and so erases no key.

## What it costs

A rover that was killed in mid-run on an old, shorter period sits out until the fleet's numbers pass that run, even if it was alone. That is as long as it was late, for a doubled period, or until the next epoch that skips those numbers.

## A quorum on one wrong clock

Forgetting a run whose time has yet to come was right only for a rover that had been alone. Five rovers play run 9 on a wrong clock, and are killed as the first saves its motion. Four go back, and commit run 1 with a sum of 57. The fifth cannot go back, and is silent until run 10, which builds on its motion. The sum falls to 50.

| Option | Verdict |
|---|---|
| Never forget | Not built. The lone rover sits out a year |
| Save "I heard others" before endorsing, on a clock that is not proven | Not built. On a fence the entry is the endorsement, so a sync would come between the roll call and the gather. And a quorum would sit out the year even if nobody had saved the motion |
| Enter no first run after a leap | Not built. Every fleet that is off overnight would lose a run |
| The holder gives its motion up when its clock goes back | Not built. It may be off until then |
| **Such a rover counts toward a quorum only if every rover has entered** | Chosen. It is the rule for a copied folder, so no byte changes on the air or the disk |

A motion is then drafted in two cases. Either a quorum of other rovers has entered: it meets any quorum of endorsers, and a rover that remembers endorsing is barred, so there was no such quorum. Or all have entered, and a holder could not have. Either way nobody holds a motion of that run, so a rover drops its note once it holds any motion. Going back no longer touches the notes.

**Cost.** A lone rover that was killed in mid-run on a wrong clock is no member of its first run back. If a quorum was, runs abort with `too-few-disks` until the rovers that the alarm names are back or retired.

**Test.** `a_motion_of_a_wrong_clock_undoes_no_run_though_its_endorsers_were_killed` gave the sums 57, 50, 50, 50 before.
