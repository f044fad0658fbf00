# A resend across a season ended `unknown`

**Found by** reading. An input is first sent in one season, and taken again in the next. Its rover restarts, is counted, and loses its log.

**Cause.** The receipt showed that the row had the input. But `counted` must name a run of the season that counted it, and by its first sending that could have been the earlier one. Only the term that took the resend ruled that out, and the restart ended that term.

**Fix.** While such an input is pending, its receipt notes the log's season. No earlier season can then have counted it.

**Cost.** 12 characters in those receipts.

**Test.** `a_resend_across_a_season_stays_counted_through_a_restart_and_a_lost_log`.
