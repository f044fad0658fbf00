# Two corrections shared one cover, and a third was refused wrongly

**Found by** an independent test of the known bugs, and one of the core.

**How it showed.** As a season ended, a rover held an uncounted 5, and two corrections of -5 waited. Both were taken, and the new season's 50 samples became 45. In the same gap, a correction of the new season's first total was refused for good, against the old season's tally.

**Cause.** Such a correction was told to wait, and its date said how much it might take later. Each date had the whole amount, and none knew of totals.

**Fix.** The log takes the correction at once if what goes on into the season covers it, by the same trial that makes the season's first entry. The first commit makes it void if the old season had counted its cover after all. The covers in dates are gone, and an addition that would overflow only the old tally waits.

**Cost.** A correction that is dated in that gap, and first arrives after it, is refused. Its sender makes it again.

**Tests.** `a_correction_is_taken_before_a_season_s_first_commit_only_if_…` and `a_season_s_first_total_can_be_corrected_before_its_first_commit`.
