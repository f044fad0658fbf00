# The take-back of a longer period could start inside the run before it

**Found by** an independent test of epochs, by a model: take-back-starts-inside-the-last-run.

**How it showed.** On the real clock, a period of 3 s became 4 s, and was taken back three runs later. `rekey` accepted that, and the first run was lost with every rover up.

**Cause.** `rekey` refused only [a leap of a whole period](taking-back-a-period-made-time-leap.md). A smaller one can still put the first run's start before the last deadline.

**Fix.** Where the two periods differ, it also refuses a first run that is earlier than the idle time allows.

**Test.** `a_take_back_is_refused_if_it_would_start_before_the_deadline_of_the_run_before`, seen to fail without the fix.

**Cost and limit.** It costs nothing. With equal periods, only a whole period is refused. A fence whose run takes over half of its period may have no other calendar that keeps clear of both epochs,
so a refusal could leave only `--share-air`, which is worse than one lost run. [That case has a fix of its own](a-take-back-with-the-same-period-cuts-in.md).
