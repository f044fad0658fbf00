# One missed sum stalled the reports

**Found by** an independent test of the customer's day at full size.

**Seen.** With no fault, a base camp far from the middle got 86, 257 or 516 of 800 reports in about one run of five.

**Cause.** A relay looked for something new to send only in the first generation that had not passed it. If it lacked one sum there, nothing later went further, and its neighbours sent all their own generations before they helped it.

**Fix.** It looks in every generation. The window also has the census's retries, where the period has time.

| Four camps, 12 runs of 800 rovers | Runs in which one got under 790 |
|---|---|
| Before | 3 |
| **Later generations go on** | 0 |
| Neighbours first help one that is two generations back | 0, but a neighbour that hears badly would hold up the rest |

**Cost.** The window's retries add 3.5 s to the deadline of 800 rovers with 128 bytes each. Its air falls from 4.9 to 4.4 s.

**Tests.** `a_relay_that_lacks_one_sum_passes_the_later_generations_on` and `a_window_whose_exchange_fails_is_retried`.
