# The last block on the real clock

## The problem

A test plays one run of 40 processes on the real clock, and asks every station for its outcome at the deadline. In one
run of CI, two stations said `pending`. Beside the rest of the test suite, that happened in
7 plays of 60.

A station saves its outcome in the run's last block, which lasts 54 ms in that fleet. Our first guess was a slow sync
on a busy disk. The clients that were already waiting refuted it: in one such play all 40 had their outcome within 1.4 ms
of the deadline. A stalled disk would not wake just then. The write had *begun* at the deadline.

The channel queues a block's time behind the frames that a station has yet to hear, and sends the queue with its next
question. All through a run it asks for plans in every block. In the last 2 s there are none left to ask for. So a station
that was waiting for a frame as the last block began, and then said nothing that anyone heard, learned of that block
together with the deadline.

## Options

| Option | Verdict |
|---|---|
| Let the launcher wait for pending outcomes | Hides the delay, and loosens the test that found it |
| Send every block's time at once | A station still waits behind a late frame, for up to 1 s. Not built |
| **Treat the last block like the deadline:** drop what is outstanding, and announce it on time | One more message to each station in a run. A frame that is late at that moment is not heard, as on a radio |

## Result

Old and new were played side by side, two of each at a time, beside the test suite.

| | Plays with a station pending at the deadline |
|---|---|
| Before | 7 of 60 |
| After | 0 of 60 |

A sync that takes longer than a block still makes an outcome late, as [the promises](../docs/promises.md#1-a-run-ends-at-its-deadline)
say. With 800 stations a block lasts 1.1 s.
