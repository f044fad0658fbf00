# A total behind a correction passed for counted

**Found by** an independent test of the clients.

| How it showed | Fix |
|---|---|
| 100 was counted. A correction of -30 and a total of 100 followed, and the total was `counted` at once. After a lost log only the correction was sent again, and the tally stayed at 70 | A total waits while any correction of its tally does |
| A rover out of reach took -50 and a total of 80, and the season closed at 100. Only the correction was listed, so 30 samples were nowhere | A total behind a dropped correction is listed, whatever the season has counted |

**Cause.** "The row has that much" stood for "a run has counted it". That holds only while nothing takes from the tally.

**Cost.** Asking after a total that has a revision reads the inputs that wait.

**Tests.** `so_does_one_that_the_tally_had_reached_…` and `a_total_behind_a_void_correction_is_listed_…`.
