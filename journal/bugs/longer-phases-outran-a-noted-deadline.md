# Longer phases outran the deadline that 0.5.0 had noted

**Found by** a second reading of [the first fix](longer-phases-overlapped-the-next-epoch.md), by a model, before any release had it. It was shown in the timing alone, and not with processes.

**Cause.** That fix let a run grow by two silences, and took the second from the start of the next epoch's run. But that epoch may have a smaller `save_ms`, or no fence and so no silence.
Rosters and the history also keep the length that 0.5.0 noted for a run, and an epoch that is interleaved with such a run may transmit from its very end.

**Fix.** A run gets the longer phases only if its frames end by the old deadline. Every noted length then still covers the air, whatever comes next.

**Test.** `the_frames_of_longer_phases_end_by_the_deadline_of_an_earlier_release`.

**Cost.** More fleets keep the lengths of 0.5.0, and so its limits on poor links and long results. At the default `save_ms`, 800 rovers on `lr2021` are among them.
