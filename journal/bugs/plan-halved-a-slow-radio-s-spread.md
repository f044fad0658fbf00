# `plan` understated a rover's listening on a slow radio

**Found by** the test that holds `plan` to `simulate`. For 200 rovers on `sx1262-sf5`, the table of radios gave 5.94 s a run for 7.15 s.

**Cause.** A row for another radio gives a station the same share of each phase. Fast radios have come to play the spread twice, and a rover sleeps through the second. So it was taken to listen to half of a slow radio's only spread: 65 slots for 131.

**Fix.** A rover's listening is stretched from the first spread to the first.

**Test.** `each_radio_s_figures_…` has that radio again.

**Cost.** None.
