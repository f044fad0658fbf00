# An order's key was taken again with another last run, which was ignored

Found by an independent test of the clients, by a model (`order-last-run-ignored`): `--last-run 2` exited 0, and run 5 delivered the order.

**Cause.** A repeat was compared by a digest of id, addressee and text, which is what the book's receipts name.

**Fix.** The outbox compares the last run too, and keeps it once the order has ended. The digest stays, since books and stores hold it. That is a new
layout of the outbox in format 6. An order that had ended before the upgrade has no last run to compare.

**Tests.** `a_key_that_comes_again_with_another_last_run_is_refused`, and `the_outbox_of_format_5_opens_whole` on a record from a store of 0.3.0.

**Cost.** A few bytes on the disk for each ended order.
