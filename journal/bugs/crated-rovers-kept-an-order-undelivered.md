# Rovers that were still switched off kept an order to all from being delivered

**Found by** an independent test of the core and the clients.

**How it showed.** Five rovers were added to six and left off. Every run committed and all six had the order, but it was carried in every second run and ended `expired`.

**Cause.** The receipts were held to a quorum of the roster, while the runs rightly needed only one of the old voters.

**Fix.** Holders that could commit the run are enough too. `unconfirmed` still counts the whole roster.

**Test.** `an_order_to_all_is_delivered_while_added_rovers_are_still_in_their_crates`.

**Cost.** Rovers must agree on receipts, so it is a change of the frames.

**An attempt that was undone.** `check` asked that over half of the newest roster has an order to all, so it failed this true answer. We first let it use the smallest roster since a run had counted everyone. A second reader found that a false `delivered` would then pass for as long as any rover stayed down.

**The checker's rule.** `check` now works the voters out as the fleet does: a roster has the vote from the first committed run that counts as many added rovers as they add to the quorum. So a rover that stays down excuses nothing.
`added_rovers_must_have_an_order_to_all_only_once_…` has the true answer, and the same answer as a lie once two of four have come.
