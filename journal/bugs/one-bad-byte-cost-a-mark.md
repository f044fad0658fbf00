# One bad byte cost a mark

**Found by** an independent test of voters' marks.

**Seen.** One byte went bad in the older page of each relay's mark. Every store was whole, and runs waited for every rover.

**Cause.** Nothing showed that the bad page was the older. It might have held a later vote, and the store might have been a backup.

**Fix.** Each slot has two copies, on pages of their own, and one sync covers both. A vote follows that sync, so either copy shows whether its slot has been voted on. Writing one mark to both slots would not do, since a power cut could then tear all that there is.

The same test noted that a mark named no fleet or station. `bind --moved` would vouch for another station's. Each copy now has its owner.

**Cost.** The file is 16 kB, and each vote writes 8 kB of it.

**Tests.** `no_bad_page_costs_a_mark`, `a_mark_that_lacks_a_slot_counts_only_where_the_store_has_a_later_one` and `another_station_s_mark_does_not_count_though_the_folder_is_said_to_be_moved`.
