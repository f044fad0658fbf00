# A card that 0.3.0 tolerated missed its vote in 0.4.0

**Found by** reading the cost of [the second sync](a-damaged-last-commit.md).

**Cause.** `save_ms` was the time for a save, and a save went from one sync to two. So the default of 500 allowed 250 ms a sync.

**Fix.** `save_ms` is the time for a sync, and each of a run's three saves gets twice that. No roster, announcement or scenario changes, so existing fleets have it with the upgrade. A run's number follows
from how many periods it takes, so a class whose longer run would take one more keeps shorter silences.

| Option | Verdict |
|---|---|
| A default of 1,000 | Not built. Rosters and generated scenarios state 500, so no existing fleet would gain |
| Vote after the first sync | Not built. A vote would rest on a commit that a restart cannot tell from a torn one |

**Test.** `a_save_gets_the_time_of_two_syncs_unless_that_would_change_the_period`.

**What is left.** A fence whose run is within half of `save_ms` of filling its period gives the entry only that half. An independent test of the ledger, by a model, saw a card with syncs of 0.4 `save_ms` left out of every run
there, which 0.4.0 had counted. [That was mended later](a-full-period-halved-the-entry-s-save.md).

**Cost.** On a fence the silences take 3 s, not 1.25, and no more air time. With no fence the saves' slots are on the air, so a run takes up to 1.5 s more of it.
