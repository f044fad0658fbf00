# Hardware that came back was taken for new, and put off inputs that were settled

**Found by** an independent test of the ledger's fixes, by a model, as `put-off-after-a-take-back-counts-twice` and `put-off-revives-a-lost-input`. No release has it.

**How it showed.** After a take-back, a rover that had lost its store called a counted input `lost`. In the other case a machine that had never been counted added an input that another had called `lost`. Each counted twice.

**Cause.** It came with [the fix for a postponed replacement](a-postponed-replacement-dropped-its-inputs.md). The book overwrote a note under which the row had not been written. So if the note of the hardware's own joining was gone, that of its return looked like it.

**Fix.** No note is overwritten, so a return always follows the note of later hardware. A rover whose own entry shows a recovery is never new.

**Test.** `hardware_whose_handover_is_forgotten_is_not_taken_for_new_after_a_take_back`, which fails without the fix.

**Cost.** About 12 bytes in each motion for a replacement that was never counted.
