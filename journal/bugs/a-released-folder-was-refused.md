# A folder that 0.4.0 had planned was refused for a stray end

**Found by** an independent test of the readers, by a model, before any release had the bug.

**How it showed.** `plan` of 0.4.0 joined a dense line to a straight reach of 2 km, and saved them with no fence. The new reader refused that folder.

**Cause.** The [new rule on a stray last point](feet-and-split-cells.md) was applied to saved folders too. [Its first repair](new-rules-of-the-readers-overshot.md) changed only what `plan` writes from now on.

**Fix.** The rule spares a folder whose `scenario.toml` has a `version`. Every release writes that key, and people need not. The long step still gets its warning.

**Test.** `a_folder_that_a_release_saved_with_a_long_reach_at_its_end_is_read`, which was written first and failed.

**Cost.** A stray last point that is typed into a saved folder gets only the warning, as in 0.4.0.
