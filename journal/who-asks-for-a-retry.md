# Who asks for a retry

**Problem.** Posts hear whether a retry is played. Twin fleets of real processes, with most disks lost and then a few central relays down, differed in three of four pairs.
In a recovery, and in the first commit after an upgrade, a rover decides whether a run has a proposal or a report.

**The invariant.** A fixed station's plan is the same whatever rovers are on, hold or do, over the whole history. So it may not follow from a text's kind or digest,
nor from the snapshot that a relay holds later, nor from its entry as a voter.

## Every input of a plan

| Decision | Followed from | Now |
|---|---|---|
| Ask for the gather's retry | A snapshot newer than the acceptors' | No acceptor that pools had the last run's text, or a neighbour had another list's |
| Ask for the spread's | A report needed no locks, and a proposal did | Both need them |
| The same, where two texts meet | A proposal beat a report, and the greater digest won. That leaked with no disk lost | A relay follows its own acceptors' text, and until then the first that it meets |
| Launch again in the window for reports | Whether two acceptors' drafts were equal, as they are with no rovers | A digest covers its drafter's start |
| Who proposes | Frames heard in the gather, and seniority | The same. A senior must also have had the last text |
| Floods, detours, covers and calls | Fixed stations' frames in blocks of their own | The same |

We had known of the first two, and found the others by going through this list. `TextId` has lost its order, so that no relay's code can compare two by chance.
A list's tag has 6 bits, which were spare in both frames, so no run is longer. Two lists share a tag once in 64, which bears only on progress.

## The options

| Option | Verdict |
|---|---|
| Spread a report when a proposal's locks fail | It needs a second launch, with the same chances as the first. Not built |
| Of two texts, follow the list with more entries | Equal entries share a bitmap, so how many arrive depends on the snapshots. Not built |
| Follow the list with the better name | After a heal in mid-run, a minority at the centre would cost the quorum its run. Not built |
| Compare each relay's last text with the root's | A root that has restarted has none, and would bring a retry each time. Not built |
| **Compare with the neighbours in the requests.** One that has none passes on the first that it hears | Chosen |

**The cost.** A retry can now fail to come when the acceptors lack the snapshot, as when a stale relay has since heard a report. The snapshot then takes the rows' time in the quick gather,
so a large fleet should count fewer rovers in that run. If no holder is near the root, one run is lost first. A fence plays one needless retry after a blackout.
A run whose locks fail has no report, so it carries no urgent order either. Relays that have locked a report under a list of their own no longer take another list's proposal.

**What stays.** A change that waits for a recovery takes force only once rovers have been on, and posts hear that. A snapshot that has outgrown a smaller epoch's padding would also be longer on the air. We did not play that.

## The test

`twin_fleets_transmit_alike_where_a_rover_decides_…` plays none, one and all of 60 rovers through 12 runs of wipes, old images, kills, cuts, lost frames and epochs. Half of its fleets begin as after an upgrade.
Its first form drew every fault in every run. It passed 130 seeds, but two runs in three had a retry in all twins, which hid the differences. We put each old rule back by itself:

| Rule put back | First seed to fail, with every fault | With one fault a run, near the offers |
|---|---|---|
| Reports need no locks | 2 | 2 |
| Ask by the snapshot | 14 | 5 |
| The greater text wins | None in the first 14 | 0 |
| Equal drafts in the window | None in the first 14 | None in 24, so no test guards it |

CI plays seeds 0 to 7 of the second form. Seeds 0 to 123 passed once, with a retry in 780 of 1,488 runs.
Of 192 runs with a flood of 1.5 km in mid-run, the same 3 were lost before and after the change.

## A stall in `fetching-book`

With 34 of 36 relays up, two runs in a row aborted. The root said which snapshot the acceptors held, but it knew only of those on its roll.
A stale acceptor further out was the one senior that pooled, so it proposed, and nobody sent it the snapshot. Each likely proposer now lowers that word itself as the naming passes. The roll call's ages are gone.

## Calm runs

With 5% down and a tenth of all frames lost, 0 of 128 runs retried on the reference radio, and 4 of 24 on LoRa. In the two that we read, the stations at one end lacked one sum of 39 or 40,
though each had heard 60 to 150. More slots should mend that, and LoRa's limit on air has none to spare.
