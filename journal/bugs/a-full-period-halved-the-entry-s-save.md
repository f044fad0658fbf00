# A run that filled its period gave the entry half the time of any other save

**Found by** an independent test of the ledger, by a model. A card with syncs of 0.4 `save_ms`, which 0.4.0 had counted, was left out of every run of 0.5.0.

**Cause.** Release 0.5.0 [saves the entry too](inputs-that-cancel-hid-an-old-image.md). Where three whole saves would have changed the period, it kept the silences of 0.4.0, whose first was half as long as the others.

**Fix.** The three saves share those silences evenly, with whatever else the period has left. Each gets at least five sixths of `save_ms`, so no card that 0.5.0 counted is lost.

**Test.** `a_run_that_fills_its_period_shares_its_silence_evenly_among_the_three_saves`. It was an expected failure before the fix.

**Cost.** Such a run ends as the next begins. Its deadline is up to half of `save_ms` later.

**What stays open.** A card that needs from five sixths of `save_ms` to all of it for a save can still be left out. Its three saves follow each other, and can take longer than the whole period, so no
timetable of that period counts it in every run. It is `known_issue_a_run_that_fills_its_period_…`.

**Not taken.** A second period would count that card. But it would halve the runs of every such fleet, make its [numbers leap](an-upgraded-fence-did-not-start.md) and expire its orders, whatever its cards.
