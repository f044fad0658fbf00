# Urgent orders needed the locks

**Found by** a review of the known bugs of 0.15.0.

**Seen.** In a run whose acceptors locked no text, no urgent order reached anybody, against the promise of the next run.

**Cause.** They went outward only at the end of a proposal or a report.

**Fix.** A relay that has no text sends the urgent orders that it holds in the delivery, which rovers with no text already listen to.

**Left.** The delivery has room for about 1,500 bytes. Twenty senders in one camp still take two runs, since their cell has too few turns for one.

**Test.** `urgent_orders_arrive_in_a_run_whose_acceptors_lock_nothing`.
