# A resent correction took from a later total

**Found by** an independent test of the core, and by a test of its leads.

**How it showed.** A correction of -900 was lost with a log, or dropped by replaced hardware. Its writer went on to a true total of 1,200, which was counted. `submit --wait` or `dropped --resend` then sent the correction again, and the fleet counted 300.

**Cause.** Only readings kept their order. A correction was taken whenever it fitted.

**Fix.** The log notes when each tally last had a total, and a gap's row says whether it may have had one. A correction that is not known to be later is refused as `superseded`, and `dropped --resend` leaves it listed.

**Cost.** If the wrong total was lost too and its writer repeats it first, the correction must be made again under a new key.

**Tests.** `a_lost_correction_takes_nothing_from_a_total_that_has_overtaken_it` and `a_correction_that_replaced_hardware_has_dropped_takes_…`.
