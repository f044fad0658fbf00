# A season's first run left rovers out

**Found by** independent tests of the known bugs, and of a day of 800 rovers. A shift that ended on a running total lost its first run of the next season. So did every rover that had missed its last commit, which was 21 and 25 of 760 in two seasons of one day.

**Cause.** [The rule](../a-season-s-first-run.md) had a rover sit out whenever its entry would drop an input, or its row was later than its last commit.

**Fix.**

| The rover | Now |
|---|---|
| Holds a total or a correction that the new season drops | Enters without it, under a new salt and term, since no row may lack an input under a name that has held it. Until the commit it puts no mark on such a correction's receipt |
| Then misses that commit and the whole season | Its log notes from which run it entered for each season, so it still knows that the total was dropped |
| Missed a commit, and had entered nothing new | Is counted, since every row that it may have written has the same tallies. The drafter's rule is gone |
| Had entered something new | Enters a claim that names no row after its last commit. So it is counted unless that entry was |

The first guess was a bit in the entry. But a claim already says which rows its values go on from.

**What cannot be fixed.** Say that a rover enters 20 more, and loses power before the decision. If that run counted it, its next entry must have 0, and otherwise 20. It cannot tell which, and a relay can neither read nor change a row. Two rows in one entry would double the contests. So that rover sits out one run if the 20 were counted.

A correction is also still in doubt if an addition that was taken out of touch would cover it. That depends on the run in which the season began. To void all such corrections would count the rover, and lose inputs that go on today.

`check` excused any rover that had not committed the old season's last run as a member. It now excuses only these two.

**Cost.** Two numbers in the log. **Tests.** The first five of `crates/search/tests/ledger/seasons.rs`.

The judge of seasons had the same excuses, and one for an added rover. It has lost them too, and the record that CI falsifies had to be played again: the old one has an added rover that is left out.
