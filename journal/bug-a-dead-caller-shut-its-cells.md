# A caller that died after the roll call shut its neighbours' cells

**Cause.** A listener chose its callers from the roll call, which begins 80 ms before the orders. Under the plain rule it needs both to acknowledge.

**Fix.** Every station speaks twice in the raises, so one that was silent there is the last to be asked. That leaves the 20 ms or so from the raises to the acknowledgements.

| Not taken for the rest | Why |
|---|---|
| Order another in its place | Only its acknowledgement may be lost, and two stations would then call as one, which breaks the law |
| Open with one caller, and count the dead one among the k | Lost orders would then count as failures too. Hiding comes first |

**Tests.** `a_caller_that_dies_just_after_the_roll_call_shuts_no_cell`, and `known_issue_nor_does_one_that_dies_as_it_is_ordered`.
