# A lost correction was refused for good if its rover had been off for a day

**Found by** an independent test of the answers, by a model, as `lost-correction-refused-after-a-day-off`.

**How it showed.** +4000 and -3960 were lost with a store, which was replaced 25 hours later. The correction came again first and got `underflow`. The 4000 then counted.

**Cause.** [The wait for its input](a-lost-correction-came-before-its-input.md) lasted a day from the correction's first run. No start of that day is sound, since the input's client may be away for any time.

**Fix.** The limit is gone. Such a correction gets `busy` until it fits, or until its season ends.

**Test.** `a_lost_correction_waits_for_its_input_however_long_the_rover_was_off`, which fails without the fix.

**Cost.** A client whose correction can never fit waits until its own timeout.
