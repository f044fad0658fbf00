# A motion that just fitted with no claim granted none, run after run

Found at 89fbf0b by a model that did not write the code, in an independent test of algorithms, orders and rovers alone (`claim-put-off-for-good`). With tallies at their full width, the
13th rover to be switched on committed 60 runs and was a member of none.

**Cause.** The drafter halved the claims down to none and took the first draft that fitted. It tried a longer motion only if even that failed. It also always granted the lowest ids.

**Fix.** Claims may always add an eighth of the room to what the rest takes, at least one is granted, and those that wait are chosen by lot. We did not give them all the room that they ask for: when 800 restart,
their salts add 1,600 bytes, and a motion that never gets through a thin fence would be drafted again in every run.

**Test.** `claims_are_granted_however_little_room_the_rest_leaves`. It costs no air time, but such a motion uses some of the spread's slack.
