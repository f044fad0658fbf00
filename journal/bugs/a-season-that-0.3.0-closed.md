# An input of a season that 0.3.0 closed was called `counted` by a run of the next

**Found by** a model that saw it once, and then by reading the code.

**How it showed.** A rover was counted in a season's last run, missed that commit, and entered the next season under 0.3.0. After an upgrade, its input's fate named a run whose sum lacked it.

**Cause.** The outcomes of format 5 do not say which run last counted the rover in the old season.

**Fix.** Where such an outcome began the rover's season, the fate goes by the results that it has learned. It names a run that had the rover as a member, or the next season's if every run between excluded it. Otherwise it is `unknown`.

The store knows where only its latest season began, so once one more had begun, the fate named the later run again. Now any commit of format 5 from before the latest season may have begun one, and the fate names a run that had the rover as a member, if it has learned of one.
That is true whether or not a season began there.
Format 5 also noted the season's own first run, which a rover that was off has no record of. So the fate looks for the rover's first commit from there.

**Test.** `an_input_of_a_season_that_format_5_closed_is_not_called_counted_in_the_next`, which fails without the fix.

**Cost.** Such an input can be `unknown` on a sound disk. Another of that time can be `counted` by an earlier run than before, which has it too.

## What stays open

A rover may never have learned the result. It then has the same outcomes whether the missed run counted the input in the old season, or excluded the rover so that the input went into the new one. Only the tally differs, and format 5 kept no list of the inputs in that.
So the fate is `unknown`, and after one more season it names the later run. We could call that `unknown` too, but not without every input of 0.3.0 that met a missed run and then an exclusion, as after any restart. Nearly all of those are rightly `counted`.
The test is `known_issue_an_input_of_a_season_that_format_5_closed_…`.
