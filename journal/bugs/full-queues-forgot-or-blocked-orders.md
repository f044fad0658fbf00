# Full queues forgot orders, or blocked others

**Found by** independent tests of the system's limits, and of recorded histories.

| How it showed | Cause | Fix |
|---|---|---|
| Of 1,598 withdrawals, 574 became `no-record`, and a repeat revived them | The list of ended orders dropped its oldest, whatever their fate | It never drops one that is `withdrawing`. With 4,096 of those, new orders are refused |
| "Do not cross" was listed before "Cross the river" | Places were cut to 1,023, and a start began at 512 | Places have 16 bits, and an order that can have none of its own is refused |
| 65 orders to a rover that was off held up an urgent one to another | The gateway had one lane for all orders | A `busy` holds up only that addressee and urgency. Urgent orders also have room of their own among the gateway's 10,000 requests |

**A wrong guess.** A wider place seemed to need a byte more for each order on the air. It does not: the room allows for a bundle of empty texts, so any text of a few bytes leaves that byte over. A second guess, that no text needed any charge, was wrong for two empty ones. A letter with a long place now counts as four bytes at least, and a test tries every length.

**What lanes broke.** An order that waits at the gateway gets its place when the station takes it. So it would be listed after an urgent countermand that passed it in the same period. No number lies between two places, so the gateway refuses it as `overtaken`.

**Cost.** The outbox can be about 300 kB larger.

**Tests.** `many_orders_of_one_period_keep_their_ranks_and_their_withdrawals_their_force`, `letters_with_the_last_place_fit_a_bundle_s_room`, `test_a_full_queue_of_orders_holds_up_no_other`.
