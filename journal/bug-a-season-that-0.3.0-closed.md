# An input of a season that 0.3.0 closed was called `counted` by a run of the next

**Found by** a model that saw it once, and then by reading the code.

**How it showed.** A rover was counted in a season's last run, missed that commit, and entered the next season under 0.3.0. After an upgrade, its input's fate named a run whose sum lacked it.

**Cause.** The outcomes of format 5 do not say which run last counted the rover in the old season.

**Fix.** Where such an outcome began the rover's season, the fate goes by the results that it has learned. It names a run that had the rover as a member, or the next season's if every run between excluded it. Otherwise it is `unknown`.

**Test.** `an_input_of_a_season_that_format_5_closed_is_not_called_counted_in_the_next`, which fails without the fix.

**Cost.** Such an input can be `unknown` on a sound disk. Once one more season has begun, the store no longer knows where that one did, and the fate names the later run again.
