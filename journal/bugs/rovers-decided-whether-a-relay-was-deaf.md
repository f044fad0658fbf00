# Rovers decided whether a relay was deaf

**Found by** [seeded twins](../seeded-twins.md), in one history of 500. No command had been given.

**Symptom.** A relay was cut off for a roll call, and back in reach late in that run. In the next, six listeners invited at another power in the twin that had rovers on.

**Cause.** A relay that hears nothing in a roll call says so in the next, and its neighbours allow for that. Any frame that opened later in the run cleared the flag. But a frame that carries a proposal in one twin can be filler in the other, and filler does not open.

**Wrong guess.** Leaving out the rovers' own frames changed nothing.

**Fix.** Only the stages in which fixed stations find out about each other clear the flag.

**Not played.** `RunReport::was_alone` still counts every frame, and a station that awaits an epoch goes by it.

**Test.** `rovers_do_not_decide_whether_a_relay_is_deaf` in `crates/search`, which failed before.
