# A gateway kept `shut-out` for good

**Found by** an independent test of recorded client histories.

**How it showed.** A rover was retired, and later given its id back. A key that had been refused meanwhile got the saved refusal for ever, though senders are told to repeat it.

**Cause.** `shut-out` was saved as a verdict on the request. It is one on the hardware, at that time.

**Fix.** A repeat opens the request again, and the station answers afresh.

**Cost.** None.

**Test.** `a_repeat_opens_a_request_again_that_was_only_shut_out`.
