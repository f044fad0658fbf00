# A theft was refused beside a waiting epoch, lost it, or brought it forward

**Found by** an independent test of the operator's tools, with three cases and three leads in `finds/depot`, and by the fault test of a season.

A theft cancels the epochs that wait, and makes them again. The command judged the whole fleet by what one station held, and by the folders that were left.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated or second theft was refused, because it "would start a new season". So was a theft after a begun season had been taken back | Its season had to equal that of the highest epoch at the station, which could be the cancelled one | It is refused only for a later season that the station has in no epoch, and that is a draft or has missed its time |
| The station of `--via` died after it had passed on the theft, and before the season that was made again. The repeat exited 0, and the season never began | A station that held the theft was taken to hold the rest | The repeat hands over the rest. If the season's time has gone by, it begins as soon as it can |
| A season that had just been given to one station was cancelled by a theft at another | The second station had not heard of it, so it passed for a draft | `rekey` notes in the history that an announcement has been given out |
| An added rover, which a take-back was to remove at run 500, was shut out by a theft at run 15 | The folder of the epoch in force had been erased for the take-back, so the theft went on from an older one | Each announced epoch has a duplicate in `duplicates`, until the fleet has left it. The theft goes on from that, and can name a rover that only that epoch has |
| A theft failed after it had written its epochs, since a waiting epoch shut out the station of `--via` | Only the theft's own roster was checked for that station | It is refused before it writes |
| After the operator's folders had moved, an epoch inside a season's folder was called gone | Only the named folder was searched for epochs | An epoch is also sought where it would have moved with a folder that it was made in or beside |

A theft could not be rebuilt from the station's roster and the history. Those lack the leaves of the key tree, the grants and the scenario. To refuse it would have made the operator choose between the thief and the planned take-back.
That refusal is left only where 0.11.0 or an earlier release made the erased epoch.

**Tests.** `tests/epochs/repeats.rs`, the last tests of `stolen.rs`, and `folders_that_have_moved_together_find_each_other` in `old_folders.rs`.

**Cost.** A duplicate takes as much disk as the epoch's scenario, roster and fence. On `apertures` it has the ground secret, as the folder around it has.

## The wait

`fleet stolen --wait` returned once the theft had committed, though only the station of `--via` might have the season that it had made again. The developers found that by reading.
It now also waits until that station has heard another to have the epoch, and fails after six runs. An epoch with a longer period [got its mark later](a-theft-did-not-wait-at-some-stations.md).

**Test.** `a_theft_waits_until_the_fleet_has_the_season_that_it_made_again`, which fails without the fix.

**Cost.** The command may return some runs later.
