# `check` passed an order that was called delivered to a rover that was down

This was a lead from reading the code, by a model. `delivered` was false only if the addressee had told an abort, and a rover that is down tells nothing.

An addressee has now also missed a run if it was down for all of it, or kept its disk and has no record of it. The same goes for the rovers that an order to all leaves unconfirmed.
`a_sender_is_told_the_truth_about_its_order` has both, and a control. It costs nothing.

**Seen to fail.** The test fails with either of the two rules taken out. It still passed with the rule for an order to all taken out, so it now has that case too, and fails.
