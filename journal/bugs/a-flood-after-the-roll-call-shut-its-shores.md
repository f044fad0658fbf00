# A flood after the roll call shut the cells on its shores

**Found by** a sweep of floods and breaks over every block of a run. It was the only moment at which they cost the run over 3% of the owed rovers. The window for reports has the same moment.

**Cause.** A listener works out its raise from those that answered the roll call, and opens only on the covers that are then promised. It asked again if a promise was short, but not if one was missing, since frames are lost.

**Fix.** It also asks again if four listeners side by side have answered and promised nothing in the first block of raises. Lost frames seldom make such a row.

| A flood of 1,300 m, with 400 rovers and a tenth of all frames lost | Members before | After |
|---|---|---|
| As the verdicts begin | 93.1% | 99.85% |
| As one of the three blocks of raises begins | 97.75% | 99.98% |
| No flood, with 5% down and a fifth of all frames lost | 99.37% | 99.37% |

**Cost.** No air. **Test.** `nor_does_one_between_the_roll_call_and_the_raises`.
