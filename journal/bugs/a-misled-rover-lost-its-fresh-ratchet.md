# A misled rover was not given its fresh ratchet

**Found by** an independent test of the fixes to the keys. A rover had erased its keys on a wrong clock. `rekey --catch-up` said that the new epoch was installed, but the rover stayed out. That happened if the epoch was made before the clock was mended, or if the rover had overheard it first.

**Cause.** Only the time of the file of keys told a misled station from [a stray](a-stray-rover-opened-earlier-runs.md), and each run of the wrong clock rewrites that file. Only `rekey` made that check, so an overheard announcement was installed with keys at the wrong time, and cannot be opened twice.

**Fix.** A station also counts as misled if its keys are past the epoch's first run and its radio is behind what it has seen. One function now decides for every way in which an announcement arrives. A misled station leaves an overheard one alone, and its alarm names the command and the file.

**Cost.** That evidence needs a station that runs on the mended clock. A stopped one still has only its file's time.

**Tests.** `a_misled_rover_that_overhears_an_epoch_waits_for_its_ratchet`, in `tests/epochs/wrong_clock.rs`.

## A slow clock passed for a mended one

**Found by** an independent test of that fix. A stray rover was truly at run 14, and its radio was wrongly at run 0. `rekey --catch-up` gave it the keys of run 3.

**Cause.** A radio that is behind shows that one of two times is wrong, and not which. A rover that was misled to run 14 and is now right at run 0 has the same files and the same readings.

**Fix.** That evidence is gone again. Only an epoch that was made after the keys were written brings them back. With an older one, a station whose clock is behind refuses, and names both ways on: mend the clock, or make another epoch. If its computer had dated the keys ahead, the refusal dates them to the present, so that the next epoch serves.
A test then failed once under load. By reading, its rover was killed between the two copies of its keys, and its next start dated them anew. Such a write now keeps the date, and the test always tears a copy.
We weighed marking keys that had leapt further than the computer's clock bore out. A computer with no clock of its own makes such a leap at every start.

**Cost.** An epoch that was made before the clock was mended no longer serves, so the crew may need a second one.

**Tests.** `a_clock_that_is_wrongly_behind_brings_no_old_key_back` and `an_epoch_that_was_made_before_the_clock_was_mended_is_refused_and_the_next_serves` failed without the fix. The second replaces the test of the evidence that is gone.

## A mended rover missed a sooner epoch

**Found by** an independent test of the fixes to the keys. The rover was mended with an epoch for run 60, which was then brought forward to run 9. It played that with wrong keys.

**Cause.** Its only ratchet was at run 60, and keys that wait for their first run never counted as misled.

**Fix.** An epoch that is installed with a fresh ratchet is marked. While it waits, one that starts sooner needs a fresh ratchet too, and is not taken from the air. Without the mark, a sound station that has just entered an epoch could be given earlier keys.

**Cost.** None, but the rover needs its second visit.

**Test.** `a_mended_rover_follows_an_epoch_that_starts_before_the_one_that_mended_it`. Its first form failed for a mistake of its own, so only the finder's case was seen to fail without the fix.
