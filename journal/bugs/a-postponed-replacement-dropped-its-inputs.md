# New hardware whose epoch was put off dropped the inputs on its sound disk

**Found by** an independent test of the operator's tools, by a model, as `postponed-replacement-drops-inputs`.

**How it showed.** `rekey` refused a `--replace` as too soon, and a later epoch superseded it. The new machine began the first epoch alone, and acknowledged a 5 while the old one was still counted. When it joined, it dropped the 5 and called it `unknown`.

**Cause.** A recovery takes the row to hold every input up to the row's run. Here the row was the work of earlier hardware, which never had the 5.

**Fix.** The book's note of the row shows that no run has counted the new hardware yet. Its inputs then become due after the row's run, and its fates go by that.

**Test.** `new_hardware_keeps_what_it_took_while_the_earlier_was_still_counted`, which fails without the fix.

**Cost.** One byte in each write, and about 10 for each start that took an input before the hardware's first recovery. Such an input counts from a later run than its acknowledgement named.
A reading among them takes the place of the earlier hardware's, since a row does not say when that was given.

**Not taken.** Refusing input until the later epoch is no cure, since a machine that was not given that epoch cannot know of it.

## What is left

A second independent test, by a model, showed that this fix can count an input twice, which 0.6.0 did not. The spare takes the input, the earlier hardware is put back, and the client asks that. It says `lost`, since it cannot tell the spare's input from one that an image of its own disk has lost. The spare still adds the input when it joins.

[Hardware that has heard of the coming epoch says `unknown` instead](the-original-called-a-spare-s-input-lost.md). Hardware that has not still says `lost`.
The cure for that is for the spare to drop such inputs and call them `lost`. That was not built. It loses every input that a spare takes early, where this bug also needs the machines swapped back and the other one asked. So the fix stays.
The test is `known_issue_an_input_of_a_spare_that_the_original_calls_lost_does_not_count`.
