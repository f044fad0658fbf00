# The fleet of 96 on one machine

It had missed 99% of commits and members over eight machines since 0.2.0. For 0.5.0 a model played it as [eight nodes on one](fault-tests-on-earlier-fences.md#eight-nodes-on-one-machine), twice with one seed.

| Play | Commits | Members | What the missing members were |
|---|---|---|---|
| First | 2,589 of 2,589 | 2,286 of 2,327 | 21 had no whole cell. 17 stood by relays that had missed an epoch, and 3 recovered a run late |
| Second | 2,646 of 2,646 | 2,362 of 2,390 | All 28 had no whole cell |

We told which had a cell by giving `simulate` the same places, with the relays down that the judge had as down.

The judge holds that a station which has missed an epoch is not on the air, but it knew that only from a status, and the driver asked a relay for one only after a fault. The logs showed six relays in the old epoch that it had counted as up.
The driver now asks each relay in every run. The judge's rule on who is served is as it was, so the play still fails.

A play on the real clock was stopped, since the machine was far too busy to keep it. Four times in the second play a station ended with status 0 that the driver had not stopped. We did not find who had, and the driver started each again.

With [closer rows](bugs/coarse-steps-left-no-spare-guard.md), spares, and [orders beside announcements](bugs/orders-waited-for-an-announcement.md), one later play with the same seed passed both judges: 2,555 of 2,555 commits, and 2,301 of 2,301 members.
