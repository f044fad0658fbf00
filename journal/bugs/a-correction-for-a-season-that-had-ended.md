# A correction was acknowledged for a season that no further run would count

**Found by** reading [the promises that 0.4.0 weakened](../tests-that-changed-in-0.4.0.md#promises-that-became-weaker).

**How it showed.** With no fault, a correction that came during a season's last run was acknowledged, and was then `lost`.

**Cause.** Corrections waited once the new epoch had begun. The first run of this one was the new season's already.

**Fix.** A station that holds the coming epoch answers `busy` if the correction's first run is in it. A repeat still gets its first answer.

**Test.** `a_correction_is_not_acknowledged_for_the_first_run_of_a_coming_season`, which fails without the fix.

**What cannot be fixed.** Let a rover acknowledge -40, and drive out of reach until the season has closed. Every result of the old season is final without it. In the new one the tally is 0, and no row holds less. So:

| The station could | But then |
|---|---|
| Say `counted` | No result has it, which is the bug of 0.3.0 |
| Take it from the new season | It eats inputs that it does not correct |
| Have the closing run count it | That run cannot hear the rover, and cannot wait for it |
| Acknowledge no correction before a run has counted it | Each would take a period, and the same case would end in the same fate, with no receipt |
| Give the fate another name | Nothing else would change, and earlier clients could not read it |

So it stays `lost`, with an alarm, and `known_issue_a_correction_whose_season_closes_while_its_rover_is_away_is_counted` is expected to fail.

**An unanswered input whose key has expired** stays `unknown`. The promise of a sound disk is about acknowledged inputs, whose numbers never expire. This one has only its key. A disk that tells it from one that
never came must keep something of every key for ever, and a store that never forgets a key fills any card.

**Cost.** A correction in a season's last run gets `busy`, where it used to be taken.
