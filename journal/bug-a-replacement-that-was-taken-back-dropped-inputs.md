# A rover whose replacement is taken back drops its uncounted inputs

Found by an independent test of epochs, by a model: taken-back-replace-drops-inputs. It is open.

**How it shows.** A rover takes an input of 500 out of range, and is given up for lost. New hardware takes its id and becomes a member. The rover turns up, and the operator takes that epoch back.
It is a member again without the 500, calls the input `unknown`, and raises the alarm of a wiped disk.

**Cause.** The row has moved past the rover's last entry. Recovery takes it for the work of a copy or of a later store, either of which may have entered the input, and so keeps only later inputs.

**Why nothing that is kept today can mend it.** Take a tally of 10, and a last entry of 510 in a run whose end the rover did not hear. In one history that run counted it, and the new hardware added nothing. In another it did not,
and the new hardware added 500. The rover's disk and the row are the same in both, and the right sums are 510 and 1,010. Even `lost` would be false in the first. That run's result would tell, but it can be learned for only 32 runs.

**What a fix needs.** Each row would have to keep the last run that counted the id's earlier hardware, and a claim would have to say that it comes from other hardware. That is a column in every book and motion. We did not build it.

**Test.** `known_issue_a_rover_whose_replacement_is_taken_back_keeps_its_uncounted_input`.
