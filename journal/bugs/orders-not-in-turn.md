# Orders were not served longest waiting first, and those to a deaf rover blocked the rest

Found at 89fbf0b by a model that did not write the code, in an independent test of algorithms, orders and rovers alone.

| Case | Seen | Cause |
|---|---|---|
| `orders-not-longest-waiting-first` | An order of run 0 waited until run 15, behind eight later ones | A bid had 2 bits for the wait, so all waits from 3 runs on were equal |
| `orders-to-a-deaf-rover-block-the-rest` | An order to a healthy rover waited for good | An order that was offered again kept its place at the head of its sender's queue |

**Fix.** The wait has 8 of the bid's 16 bits: exact up to 127 runs, and in steps of 16 up to 2,175. The lot has 4, where it had 10, so ties are common, and the drafter now breaks them as relays do when they
drop bundles. An order that a run has carried waits anew from that run. Without that, the first fix would have let one order to a deaf rover take the whole fleet's room.

**Tests.** `the_longer_wait_has_the_greater_bid` and `orders_to_a_deaf_rover_block_no_others`. No frame grows.

**Cost.** No air time. With 4 bits for the lot, bids that have waited equally long tie more often.
