# A crowd and urgent orders delayed a theft

**Found by** an independent test of the hiding, and one of the customer's day at full size.

**Seen.** Posts hear when a change begins. Base camp's own urgent orders delayed its theft by one run for each two, so posts could count them. With 130 rovers round it, most thefts were one to four runs late. And the first theft of 800 rovers with reports took four runs.

**Cause.** The announcer sent its urgent orders first, in the turns that were kept for the announcement. It contended for a reservation like any rover. And a run had time for 750 bytes, which a first theft just passed.

**Fix.** An entry says apart from its urgency that it announces. The announcer's turns carry only the announcement, and its orders compete for the other turns like anyone's. It gets its reservation in the **hail**, a contest of 12 rounds under the law of a poll, and listeners echo it first. A run carries 950 bytes.

| Other ways to a reservation | Verdict |
|---|---|
| Keep the last reservation for an announcer | The listener must still hear it among 130 |
| An ordinary contest that only announcers enter | A lone rover is heard once in nine rounds, so it takes three contests |
| Turns in the blobs that need no grant | They would be idle in every other run, for about 0.07 s |
| Give changes only to relays | A relay has fewer turns than a rover, and often needs two runs |

**Cost.** 0.04 s of air for both. The hail fails in one cell of a hundred, and the rover then contends as before. So do two announcers in one cell, which collide in it. A post on bare ground could tell that, as it can two copies of a rover. Fleets with short rows or shared blobs have no hail.

**Tests.** `a_rover_s_own_urgent_orders_neither_delay_its_announcement_nor_wait_for_it` and `a_crowd_beyond_the_class_delays_no_announcement`.
