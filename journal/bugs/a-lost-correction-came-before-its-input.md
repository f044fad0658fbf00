# A lost correction that came again before its input was refused for good

An independent test of the clients, by a model, found it (`lost-correction-refused-before-its-input`). +4000 and -3960 were lost with one store, and both clients sent them again. The correction came first and got `underflow`, so the 4000 counted.

A correction that replaces a lost one, and does not fit, now gets `busy` for a day from its first run. If its input never comes again, its client waits that long for the refusal.
The test is `a_lost_correction_waits_for_the_lost_input_that_it_corrects`.

The limit of a day [has since gone](a-lost-correction-waited-only-a-day.md).

**Cost.** Such a correction waits, where it was refused at once.
