# A correction that its addition covered was refused, and one that it did not was counted

**Found by** the gateway's own suite, once, on a loaded machine. The second was found by an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| An addition and its correction waited at the gateway through a season's start. The correction ended `superseded` | The gateway saw the station for a moment in its old epoch, so the addition went as a new input and was taken at once. The correction got the date of that moment, and was put off until the rover had recovered. By then its date was from before the season's first commit | The gateway notes the season in which the cover was sent. It holds the correction while the station recovers, and dates it then if that is still the season |
| A correction of season 0 was delayed into season 1, and took 40 from a new addition of 70 | Any open addition ahead of it passed for its cover | An addition covers it only if it is not known to be from after the correction's date |

The first looked like a race in the test, which slept for 2 s. Starting the station with no radio holds it in the old epoch, and the test then failed every time.

**Cost.** A covered correction can count one run after its addition.

**Tests.** `test_a_correction_keeps_its_cover_behind_…` and `test_a_delayed_correction_takes_nothing_from_…`.
