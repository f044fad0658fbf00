# Inputs ended `unknown` where the truth could be known

**Found by** the search and by outside checks, and shown on processes by an independent test of the fates of inputs. In each case no run had the input, and nobody sent it again.

| History | Cause | Fix |
|---|---|---|
| A backup brings an input back and drops it, and that log is lost | A dropped input got no mark, since an operator could resend it in the same term | It gets the mark. After an operator's resend the rover claims its row afresh, which costs it no run |
| A station takes a resend, restarts, and loses its log | Once a claimant had marked the receipt, it no longer showed who took the input first | The receipt names that term before the claimant's mark goes on |
| `dropped --resend --other`, where the other machine holds the key uncounted | That machine might keep the input on its return | It cannot, once this one has written the row since. That is now checked |

**Tests.** `one_that_nobody_resent_is_called_lost`, `a_resend_that_goes_with_its_log_…` with a restart and `the_logs_of_both_machines_tell_whether_a_dropped_input_was_counted`. `plant-bugs` no longer excuses seed 812.
