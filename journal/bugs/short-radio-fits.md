# `fits_radio` was true for a radio that reaches half of the range

**Found by** an earlier trial of `plan`, by a model.

**How it showed.** A radio that reaches 133 m of 250 fitted, and `provision` took its fleet without a word.

**Cause.** `fits_radio` was only whether a run fits the period.

**Fix.** It also needs the reach, where that is known. `provision` warns. It does not refuse, since the reach is a model of flat ground and the range may have been measured.

**Test.** `a_radio_that_falls_short_of_the_range_does_not_fit`.

**Cost.** Nothing. A script that reads `fits_radio` now gets false for such a radio.
