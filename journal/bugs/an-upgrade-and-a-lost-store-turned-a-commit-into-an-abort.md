# An upgrade and a lost store turned a commit into an abort

**Found by** an independent test of the operator's tools, by a model, as `upgrade-with-lost-state-turns-commit-into-abort`. A rover committed run 3 under 0.3.0, and was upgraded and started with no `state`. It then said `aborted`.

**Cause.** The old deadline lay inside the new, longer run. [The earlier fix](upgrade-turns-a-commit-into-an-abort.md) learned from the store that the run had ended, so it failed with no store, or with a backup.

**Fix.** A rover that has run before, and has no own entry of this format, cannot rule that out. If it starts in the middle of a run, it saves no abort for that run, and says `no-record`. It still commits if it hears the decision.

**Test.** `a_saved_outcome_stands_though_an_upgrade_has_made_its_run_longer` now also loses the store. It was seen to fail without the fix.

**Cost.** From an upgrade, or the loss of its own entry, until it has recovered, a rover says `no-record` for a run that it joins half way and does not commit.

## A second start in that run

**Found by** an independent test of that fix, by a model, as `upgrade-lost-state-second-start-says-aborted`. The first start writes an own entry of this format at once, so a second start said `aborted` again.

**Fix.** The ledger and the own entry keep the doubt until the rover has recovered. They already had a note with that lifetime, so no format changes.

**Test.** The same test starts the rover again, with the new store and without it. It was seen to fail without the fix.
