# A misled rover was not given its fresh ratchet

**Found by** an independent test of the fixes to the keys. A rover had erased its keys on a wrong clock. `rekey --catch-up` said that the new epoch was installed, but the rover stayed out. That happened if the epoch was made before the clock was mended, or if the rover had overheard it first.

**Cause.** Only the time of the file of keys told a misled station from [a stray](bug-a-stray-rover-opened-earlier-runs.md), and each run of the wrong clock rewrites that file. Only `rekey` made that check, so an overheard announcement was installed with keys at the wrong time, and cannot be opened twice.

**Fix.** A station also counts as misled if its keys are past the epoch's first run and its radio is behind what it has seen. One function now decides for every way in which an announcement arrives. A misled station leaves an overheard one alone, and its alarm names the command and the file.

**Cost.** That evidence needs a station that runs on the mended clock. A stopped one still has only its file's time.

**Tests.** `a_rover_comes_back_with_an_epoch_that_was_made_before_its_clock_was_mended` and `a_misled_rover_that_overhears_an_epoch_waits_for_its_ratchet`, in `tests/epochs/wrong_clock.rs`.
