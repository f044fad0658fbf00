# An input that a season's first commit had counted ended `unknown`

**Found by** seed 788 of `search --machines --stations 4 --runs 16`, on 0.15.0 too.

**How it showed.** A rover that had been off took an input, was counted in the new season's first commit, and was put back from an image. The receipt showed that the row's writer had held the input, yet the fate was `unknown`.

**Cause.** The four images of that seed were beside the point. The rover's clock was not proven, so the input had a sure run in the old season and the clock's run in the new. The check that no earlier season had counted it went by the sure run alone.

**Fix.** It believes the clock's run unless a row has been early, as every other check does.

**Cost.** None.

**Test.** `an_input_that_a_season_s_first_commit_counts_from_an_unproven_clock_…`.
