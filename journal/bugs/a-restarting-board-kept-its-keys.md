# Firmware that restarted for every run, out of reach, erased no key

**Found by** reading [the fix for sleepers](a-stray-sleeper-kept-its-keys.md). A board that was started for each of runs 10 to 13 still had the keys of run 0.

**Cause.** The proof of its clock was only in memory, so each start was a first step.

**Fix.** At a deadline the rover saves a proof that is under way, with its epoch, and a start goes on with it. The record is new, and a flash without it opens as before.

**Tests.** The three of `firmware/tests/keys.rs` failed before. They look for the keys in an image of the flash.

**Cost.** One short write for each run in which the clock is not yet proven. A board whose time is wrong at two starts in a row can now erase keys that it needs, as any sleeper can.
