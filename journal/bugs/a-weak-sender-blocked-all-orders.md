# An order that never arrived held up every other

Found in 0.4.0 by an independent test of the air, by a model: `weak-sender-blocks-all-orders`. A rover lost 85% of the frames that it sent, and had an order that filled the room. Another rover's order waited over 40 runs.

**Cause.** The room was shared out by the bids in the entries, whether or not the orders had arrived. Those that never do have always waited longest.

**Fix.** A drafter shares the room out among the orders that it holds. The case's order then takes one run.

That leaves a sender that shares all its cells with the weak one, and rovers alone, who fetch only the best bids. So a sender whose orders were due in a run that carried none bids as a new one in the next, if a coin says so.
The weak one and those that it held up cannot tell which is which, and the coin parts them.

**Tried first.** Every order that had waited 8 runs gave way in each fourth run. That broke `the_longer_wait_has_the_greater_bid`, and rightly: it upset the order of a queue with no fault.

**Test.** `an_order_that_never_arrives_holds_up_no_other_for_long`, which failed without the fix.

**Cost.** No air time. A sender whose orders were due in a run that carried none may lose its place in the queue for the next.
