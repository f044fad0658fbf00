# A short outage of the broker refused a new process's correction

**Found by** reading [the fix that caused it](the-mqtt-client-kept-no-notes.md). 0.12.0 counted the correction.

**How it showed.** A new process made a correction while the broker was away for over 5 s. It was refused as `superseded`, though no run had passed.

**Cause.** A correction that waits is dated by the last date that its machine has heard. With none, that was run 0.

**Fix.** `keys/date` has `ages`: the gateway's last 8 runs, each with the seconds for which it had known it. The client dates its wait by the latest run that is older than the wait. An age only grows after it is published, so no clocks need agree, and a retained date errs to the safe side.

The test showed a worse fault. If the broker came back empty and the gateway gave no date within 1 s, the correction went with none, and took from a season that had begun during its wait. It now waits 10 s more for a date, and is otherwise dated by run 0.

**Test.** `test_a_new_sender_s_wait_for_the_broker_is_dated`. Its first half fails with the gateway of 0.13.0. In the second a season begins during the wait, and the correction is refused. That fails with the client of 0.13.0.

**Cost.** Up to about 150 bytes in each date. After a wait of over 5 s, a sender that may not read `keys/date` has its correction refused in any season but the first. So does any sender at a gateway from before 0.13.0.

**Left.** With no date of this season on its machine, a correction is still refused if it waited for over 7 runs, if the gateway started meanwhile, or if the call timed out and was made again. The refusal is true, and a new key counts.
