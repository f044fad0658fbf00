# Two rovers that were parked together were taken for kilometres

**Found by** a trial of `plan`, by a model, which saw it refuse its own output once. I reproduced the refusal with a fleet of three, two of them 0.2 m apart, and not the trial itself.

**Cause.** Positions are refused if most are under 0.3 m from another. Among two or three, one pair is most.

**Fix.** It takes three such stations. One pair gets the warning about units.

**Test.** `two_rovers_that_are_parked_together_are_no_sign_of_kilometres`, which was written first and failed.

**Cost.** A fleet of two in kilometres under `x_m` gets only that warning.
