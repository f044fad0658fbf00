# An undone run raised no alarm

**Found** as a known issue of 0.15.0, which [an earlier entry](../what-no-design-can-tell-apart.md) had taken to have no fix.

## No alarm once others had been counted

Images of every relay, or a forced vote beside relays that were only cut off, undo runs. A rover that had been counted in one raised an alarm only if no other had been counted since, because its own entry replaces the row that would show it.

The drafter sees that row first. It now names one run that entrants give as their last commit, and in which its table counts none of them. That is mostly a run that had excluded them. But a rover that knows it was counted there has proof, and raises the alarm.
Leaving such a rover out for a run, so that it sees its row, would have made its log go back to that row.

It costs up to three bytes, which the preface had to spare. Only one run is named, that of the most entrants, and only on a fence. Test: `a_rover_reports_a_run_that_images_of_every_relay_have_undone_overnight`.

## What was tried, and left

**An image from a clock that had passed its proof** says that runs aborted which the station has since committed. A wrong clock leaves a station alone, so we had every start forget the aborts of runs in which it had heard nobody. That cured the case.
But it also erased the reports of a rover that is out of reach and switched off between runs, and the alarm for its aborts never came (`aborts_in_a_row_are_counted_through_restarts`). Its disk shows no difference between the two, and this one is far more common.

**A disk that stalls after the vote.** The station could save a commit twice, say `aborted` if the first save is late, and after a restart say `learned` wherever the second is missing. That ends `pending`.
But a plain power cut just after the deadline would then turn a commit that was told into `learned`, unless the deadline waited for both saves. It trades a rare late answer for a common changed one, or for a longer run and twice the writes.

**An aborted run that counts** stays [impossible to prevent](followed-run-never-learned.md#such-a-run-must-be-followed). `result` now says that a later run may still build on it.
