# A receipt outgrew a request

**Found by** an independent test of the core and the clients. A rover that sleeps between runs was out of reach for about 300 runs. The input counted in the end, but `submit`, Python and the gateway had got HTTP 431.

**Cause.** Each start marked the receipt with its salt, and no mark ever went.

**Fix.** Beyond 32 salts, a receipt keeps those of the log's 16 latest starts. It keeps 32 terms, and the first that held the input.

**Cost.** If the row was written by a start whose mark is gone, and the log is lost before any commit, the fate is `unknown`.

**Test.** `a_receipt_stays_short_and_good_through_hundreds_of_starts`.
