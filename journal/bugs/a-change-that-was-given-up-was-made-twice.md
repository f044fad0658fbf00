# A change that was given up was made twice

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** A rival displaced a waiting `fleet season` at its station. The season committed elsewhere all the same, and the command closed a second. A theft erased the spare of the epoch that then won.

**Cause.** One station's choice was taken for the fleet's.

**Fix.** A command remembers the epochs that it has told of, and is done once any of them is in force. Folders are erased only once a commit or the clock has beaten their epoch.

**Test.** `stolen::a_change_that_its_station_gave_up_and_that_commits_after_all_is_not_made_again`, in `tests/epochs`.
