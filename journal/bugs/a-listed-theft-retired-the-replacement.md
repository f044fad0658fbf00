# A listed theft retired the replacement

**Found** by an independent test of the operator's tools. A theft was signed apart, and the id was given to new hardware. The next change that `provision` signed shut that out as stolen.

**Cause.** With no station, the list of thefts has the bare id, since the folder may be too old to know which hardware has it. Only a command with `--via` narrowed that to one piece of hardware.

**Fix.** `provision` notes beside the list any hardware that it makes for a listed id, and the bare id does not mean that. It also makes the check that the `fleet` commands make, and refuses if the id has hardware of which these folders know nothing.

**Test.** `hardware_that_mends_a_theft_which_was_signed_apart_stays_in_until_it_is_stolen_too`.
