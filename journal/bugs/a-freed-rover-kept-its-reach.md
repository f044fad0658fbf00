# A rover that had been parked was still heard for 1,500 m

**Found by** an independent test of the hiding, by a model, as `rover-that-was-parked-is-heard`. An epoch freed a parked rover, and it drove off. Posts beyond the covers then heard where it was.

**Cause.** A rover sends at its radio's full range. The stand-in's channel kept each station's range from its first scenario. In the field that range is a mast and an amplifier, and nothing told the crew to take them off.

**Fix.** The channel gives a rover a relay's reach as an epoch parks it, and takes that away as one frees it. `provision` and `fleet` name each rover that leaves the fence, and say what to take off before it drives.

**Test.** `a_rover_that_leaves_the_fence_is_heard_no_further_than_any_other`. With the old range, two posts hear it at one end of the floor.

**Cost.** None.

**Left.** A station cannot tell what antenna it has, so in the field this rests on the crew.
