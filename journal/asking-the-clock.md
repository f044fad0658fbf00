# Asking the clock

## A station that does not know it has slept

A station that was frozen by a debugger, as a suspended machine is, gave an old run as the latest with no flag, five times of
five. 0.1.3 waited a second after SIGCONT, and so covered only the one kind of pause that sends a signal.

| Option | Verdict |
|---|---|
| A heartbeat that notices a gap | It wakes a sleeping computer, needs a threshold, and misses a link that has gone quiet |
| The age of the last reading, by the computer's clock | Readings that queued during the freeze look new. A held or virtual clock has no pace to compare with |
| Ask the radio for the time, and wait until the station has got there | Built (dbeb96b). The signal handler went |

A question costs one round trip, and only `latest` and `next` ask it. With no answer in a second, the report is flagged `stale`.
After five freezes and two SIGSTOPs, each answer named the newest run.

## A clock that is wrong for a moment

A clock that read 20 runs ahead for one run cost its rover 23 runs, since following a step erases the keys between.

| Option | Verdict |
|---|---|
| Follow the step, keep the old keys, and go back | The store has by then saved aborts and receipts for runs to come |
| Doubt every step until a frame opens under the new run's key | A restarted rover could take no input between runs |
| Doubt a step that the computer's own clock does not explain | Built. The same case excludes the rover from 2 runs |

The computer's clock counts suspended time, so a rover that slept is believed at once. Across a restart there is nothing to compare
with, as many boards have no battery clock. A first reading is therefore still trusted for up to 1,000 runs.

## The schedule does not wait for the node

At a change of epoch the schedule changed over only once the node had saved the old epoch's last run. A slow algorithm thus
silenced its station, and its time depends on the inputs. The thread that notes used slots now takes the schedule across by the
clock alone, and the station sends filler until the node follows.
