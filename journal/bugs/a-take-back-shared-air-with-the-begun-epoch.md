# A take-back shared the air with the epoch in force

**Found by** an independent test of the fixes to epochs, by a model.

**How it showed.** A fence had a period of 10 s and runs of 3.7 s. An epoch changed `save_ms`, began, and was taken back by one with a third timing. `provision` gave both the same part of the period, with no warning.
They would have transmitted together for 623 of their 680 ms of air, so a station that missed the take-back would have shown posts the rovers near it. Where the period had room, `--taken-back-has-begun` instead started the runs almost a whole period early.

**Cause.** `keep_clear` insisted only on the epoch of `--after`, and chose between whole runs and interleaving by that one alone. An epoch that was taken back gave way, though the whole fleet might be in it. Release 0.6.0 did so without `--taken-back-has-begun`.
[The fix for a take-back that cut into the run before](a-take-back-with-the-same-period-cuts-in.md) spread the mistake to that option, since it went on from the calendar of `--after` whenever the periods were equal.

**Fix.** New runs must keep clear of every epoch that is taken back, in its silences if need be, or `provision` refuses. With `--share-air`, the epoch that has begun gives way last.
Time goes on from the begun epoch again. A take-back returns to the part of the period of `--after` only if it has that epoch's timing and fence, and the begun one leaves that part free.

**Tests.** These three were seen to fail without the fix:

- `a_take_back_transmits_with_neither_epoch_where_the_period_holds_only_two_whole_runs`
- `a_take_back_that_finds_no_room_needs_leave_to_share_air_and_then_spares_the_epoch_in_force`
- `a_take_back_that_has_room_follows_the_runs_of_the_epoch_in_force`

**Cost.** A take-back with a new timing or fence needs `--share-air` where the period has no room, even if the erased epoch was never given out. `provision` cannot tell that it was not.
