# Noticing a relay that was moved

**Problem.** A relay compared each path with its own first measurement, and wanted a quarter of them to change by 1 dB. So a move before that measurement never showed, and one of under 50 m seldom did.

**Choice.** Three things were added, in bits that the roll call and the verdicts had to spare.

| Addition | Shows |
|---|---|
| Paths are also compared with the survey or the soundings, if most listeners nearby say that theirs agree with those | An early move. Without that word, rough ground looks like one |
| A fit by least squares of a drift and a new place, without the two oddest paths | A small move, whose changes are each too small but point one way |
| Each answer says by how many steps its path has changed, where one bit said "over 1 dB" | A listener's small move across the floor |

We moved 11 listeners and 7 guards of 134 relays at once, in all directions, with a tenth of the frames lost and every survey 4.9 m out. Each entry is the listeners / guards that say so after 6 runs, and after 24.

| Moved | 15 m | 25 m | 50 m | 100 m |
|---|---|---|---|---|
| Before the first run | 1 / 0, 4 / 0 | 6 / 0, 8 / 0 | 7 / 2, 11 / 5 | 8 / 3, 9 / 5 |
| After 12 runs | 3 / 0, 5 / 0 | 8 / 0, 9 / 0 | 10 / 2, 10 / 2 | 9 / 4, 11 / 5 |
| Before the first run, sounded under 15% shadowing of places, with an exact survey | 2 / 2, 8 / 4 | 6 / 4, 11 / 6 | 4 / 3, 10 / 6 | 9 / 3, 11 / 7 |

No other relay was named in any of those runs, nor with 40% of the frames lost. On ground with 15% shadowing that was not sounded, 0.5% were while the fence settled.
Two listeners that had moved 100 m cleared themselves again. So one that has moved now stays so while the answers' changes are far apart. The table is from before that.

## What failed

| Attempt | Outcome |
|---|---|
| A search over places, under a loss that forgives outliers | 0.6% of unmoved relays were named in a run, 1.5% on rough ground, and only 6 listeners of 11 at 50 m. The survey's error passed for a move. It was not committed |
| Every gauge counts | Under a drift of 1 dB, half of the relays were named. A path near the end of the reach stops being measured, and stands still while the others drift. Now only paths count whose listener heard the station in that run |
| First measurements always count | One relay of 70 was named for most of a day. Its gauges had closed at different times while its power fell. Now they count only where the paths are not as stated |

Our own trials had no drift. The audit's test of it found the last two.

## Limits

A step is 1.8% of a path, or 14 m of a guard's. So half of the listeners miss a move of 15 m, and half of the guards one of 50 m. A guard that moves straight away from the floor changes all its paths alike, as drift does.
Such a guard is at worst one of the k that may fail. A gauge has one probe a run, so it takes several runs to notice. A fix from the relay's own receiver is quicker, and [came later](bugs/a-moved-relay-was-trusted.md).
