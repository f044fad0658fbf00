# One correction blocked `dropped --resend`

**Found by** an independent test of the fates of inputs. Returned hardware listed a correction that the tally no longer covered. The command tried it for 30 s and exited 2, and sent no later input.

**Cause.** The station says `busy` to such a correction, since its input may yet come again. But the command sends in the log's order, so that input had had its turn.

**Fix.** The correction stays listed, its key is named, and the command goes on.

**Test.** `a_dropped_correction_that_nothing_covers_holds_up_no_later_input`.

**Cost.** None.
