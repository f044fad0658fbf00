# On a short period an epoch's first run had no plans, and aborted

**Found** by an independent test of the operator's tools, by a model: `short-period-loses-first-run`, with `period_s = 2`.

**Cause.** A radio asks for plans 2 s ahead. That was before the epoch began, and the gate had no answer for a run of the next one.

**Fix.** The gate holds the next epoch's draws from the moment that it knows of the epoch, and plans that epoch's runs with them if they are
on the same radio. If the epoch is superseded after that, the roll call gets filler, as after [a late `rekey`](#a-late-rekey).

**Test.** `a_roll_call_is_planned_under_the_epoch_that_it_falls_in_or_is_not_answered`. **Cost.** A second planner in memory while an epoch waits.

## A late rekey

In `late-rekey-plays-old-draws` the radio already held a listener's plans under the old keys, and the roll call was sealed under the new. The rule
that a relay answers only a roll call that its present draws have planned cures that. The second half of the same test shows it. The case could not be set up on 0.4.0 and 0.5.0, whose
`rekey --catch-up` [refused a run too soon](a-forced-epoch-split-the-fleet.md).
