# A bad antenna jammed its neighbours

**Found** by two tests that were ported from the old fence. Beside a listener that lost 70% of the frames it sent, 22 entries were missed where 15 are allowed. At 80 to 90% a run aborted.

**Wrong guess.** We blamed a caller that never acknowledges. That was a fault too, but mending it did not cure this.

**Cause.** A relay took a step to be clear of a listener once three probes in a row were not heard. At 70% loss that happens one time in three. Its cover rose step by step, and a lost frame still collides.

**Fix.** Missed probes count only while both answers of the same roll calls were heard. By calculation, no rate of loss then misleads it more than 3 times in 1,000. An answer now rises only at its second miss in a row, since each needless step shrinks the cover that it proves.

**Tests.** `a_bad_antenna_at_the_centre_costs_no_member` and `entries_go_round_a_listener_that_sends_or_hears_badly`.
