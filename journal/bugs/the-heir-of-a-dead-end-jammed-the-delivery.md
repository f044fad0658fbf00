# The heir of a dead end jammed the delivery

**Found by** an independent test of the known bugs on real processes, as two cases.

**Seen.** With 12 of 47 relays down at one end, a theft reached the 18 furthest from them and no more, in 40 committed runs. And `fleet force` via a guard beside destroyed relays committed two runs late.

**A wrong guess.** We first blamed the mark that an announcement had been delivered, and then the delivery's lack of a retry. Removing the mark changed nothing. A retry would have used the same turns.

**Cause.** The first live listener took the turns of every dead relay in its reach, which was half of all slots. Those fall just when the next wave speaks, two reaches further in, so the relays between the two heard neither. They had the proposal only because the launch reached them. In the second case heirs took turns that a live guard shared with the dead, so that guard was never heard.

**Fix.** A station takes a dead one's turns only if it stands in nearly the same place, or some live station is nearer to that place than to itself. It takes no slot that belongs to a live station in its reach.

| Announcements of 750 bytes, one from each station | Never arrived in five runs, before | After |
|---|---|---|
| 9 km, with 12 or 16 of 68 relays down | From most stations east of the middle | None of the 17 that were played again |
| 1.6 km, with 12 to 16 of 28 down | From one guard | None |

**Left.** A guard far off the floor has about three turns in 64. On a short fence its announcement could take up to four runs. In 0.16.0 none took over two, on 20 fences of 1.6 km with 10 to 16 relays down. We did not trace which change did that, and `every_guard_of_a_remnant_spreads_an_announcement_in_two_runs` plays four of the fences.

**Tests.** `an_announcement_reaches_all_though_the_fence_has_lost_one_end` and `so_it_does_from_each_station_of_a_remnant`.
