# A run that was played twice showed where the rovers had been

Known by reasoning, and shown by an independent test of hiding, by a model, as `known-18-replay-shows-rovers`. The clock stepped back and the relays' folders were put back.
A hole then sounded different in 15 of 15 cases with a rover near, and in 0 of 75 with none.

**Cause.** A listener's draws followed from the run's key alone. The only guard trusted the disk, and covered one run.

**Fix.** A listener mixes the 64-bit salt of its start into its contests and its coins, and tells it in the roll call. A rover contends only where it has heard it.
A slot can still be played twice, but never with the same draws. The case then had 15 of 15 and 75 of 75. A restarted relay no longer sits out a run.

The salt brings a hazard. A radio holds plans ahead, so it may play one start's draws while the next start tells its own salt. So a relay sends filler in any roll call that its
present gate did not plan. It then counts as down. The same holds across a change of epoch.

**Tests.** `a_listeners_draws_never_sound_twice` restarts a daemon on both clocks: with its disk, with a wiped store, with a copy of its folder, and with a folder that never ran.
A note of used slots, as an earlier release had, could not meet the last two. Its control is a seeded folder. `a_relay_answers_only_a_roll_call_that_it_has_planned` has the hazard,
and `a_restarted_listener_draws_anew_and_the_rovers_follow` holds a hole's rate with a camp to that with none.

**Cost.** 8 bytes in each frame of a roll call, under 1 ms a run.

**Not mended.** A process that is restored from a snapshot of its memory has its old salt. [Two copies of one rover](two-copies-led-the-same-rounds.md) have an entry of their own.
