# Orders waited for ever for their cell's parcels

**Found by** an independent test of runs, orders and recovery. A rover of a small fleet was in reach for every second run, and none of the 11 runs that counted it carried its order. In a second case, a rover that stayed excluded held an order, and its healthy neighbour's order expired after 16 runs.

**Cause.** A listener gives its cell's parcels to one seat, the most urgent. Two rules never let that choice change.

- A rover that has missed a run needs a neighbour to hand in the state, so in a small fleet it asked for no parcels. One that always misses the run before never asked.
- An excluded rover's order has waited longest, so it got the parcels, and the drafter then dropped its bundle. Only a member ever gave up its place.

**Fix.** A rover that lacks the state still leaves the parcels to others the first time, so a single missed run costs it no commit. Once its book shows that a run counted it while the order was due, it asks for them.

A sender that was no member of its last commit, or did not commit the last run, bids as a new one in half of the runs, by a coin. That frees the cell for a neighbour's order. It also makes the first rover leave the parcels again, so that it gets the state and learns its order's fate.

Urgency and bids are sealed, and a cell sounds the same whichever seat has its parcels, so a post hears no change.

**Not built.** Such a rover could always ask. Where all rovers share their cells, nobody could then bring the state, and it would never commit again while it held an order. Taking turns by the run's parity fails for a rover that is there in every second run.

**Cost.** Where a small fleet shares all its cells, the sender may abort the run that carries its overdue order, and learn it later.

**Tests.** The first three of `crates/sim/tests/sim/fenced_orders.rs`. The second guards the commit after a single missed run.

## What is left

An order to a rover that is there for one run at a time arrives, since that rover learns the result, but is never confirmed. Only a commit of the carrying run confirms, told in the very next run, and the sender offers the order again in the run after the addressee was heard.

Keeping the dispatch until the addressee next enters, and offering after a random delay, was worked through on paper. It hits a rover that wakes in one run of k only by luck, and lets a receipt follow `expired`. A cure needs an entry that names the runs which a rover has learned. A `known_issue_` test in the same file shows it.
