# A rover that missed the motion that first counted it was excluded from the next run

It was a known issue of 0.4.0, `missed-first-motion`. It also explains the progress that `check` missed under `cluster --chaos` and `--kill-channel`: in 15 plays of 40 rovers, each of the five runs that fell short was the second or the third, by one member.

**Cause.** [Two copies of a new folder](copies-of-a-folder.md) both own their row, so a rover that had seen no book could not change the values there. One that took an input after its first run was left out until it had held a motion.

**Fix.** Such a rover names a 16-bit digest of the values that it last entered where it seemed to be heard, [and of that run](a-copy-passed-by-an-earlier-tally.md). If the row has those, it is the rover's own, by the same comparison that the rover would make on seeing it.
The digest travels as a book's lag beyond the first run, for which every entry has room already.

**Test.** `a_rover_that_misses_the_motion_that_first_counts_it_is_a_member_as_soon_as_it_is_back`, on every schedule, which failed without the fix. The copies of `crates/search/tests/hand` are still told apart.

**Cost.** No air time. A copy passes for the original by one chance in 65,536, as with a claim's salt. A rover that never holds a motion can still miss one run, if the last run that counted it is not the last in which it seemed to be heard.

**Not taken.** A salt in each row would lengthen the first motion of 800 rovers by 1,600 bytes.

**Later.** Seed 910462 of the search showed that last case: a rover that was counted in run 0 was left out of the first run after the faults. Birthmarks then took the digest's place, and cured it at no further cost.
The test is `a_rover_that_has_never_held_a_motion_is_a_member_once_the_faults_end`, whose seed fails on 0.5.0.
