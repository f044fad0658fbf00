# A call for help waited behind a wiped rover

**Found by** an independent test of base camp at full size. Base camp's rover was off for four runs in a busy fleet, and missed an urgent message to all. It showed 32 runs later.

**Cause.** Its sender stops once half the rovers have it. Ordinary orders then pushed it out of the relays' keeping, so it came only with its run's result. Results come one a run, the oldest first, and a rover with a lost store had asked for 32.

**Fix.** Up to half of the relays' room is for urgent bundles. An order must never outlast its withdrawal there, and relays cannot read either. So on a fence the withdrawal of an urgent order now travels as urgent too.

| Not built | Why |
|---|---|
| Serve the newest ask first in every other spell | A long result needs several runs in a row, and the call would still wait up to eight |
| Keep urgent bundles first, with no limit | Ten calls would end the keeping of ordinary orders for five days |
| Keep them longer, and leave withdrawals as they were | A rover that came back could get an order that its sender had been told was `withdrawn` |

**Test.** `later_orders_push_out_neither_a_call_for_help_nor_the_withdrawal_of_one`.

**Cost.** No air. Ordinary orders can have half the room that they had. A stolen relay sees such a withdrawal as urgent.

**Left.** About 500 bytes of later urgent messages still push one out.
