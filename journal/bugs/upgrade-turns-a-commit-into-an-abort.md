# After an upgrade a rover could save an abort over its own commit

Found by a model that did not write the code, in an independent test of the upgrade (`upgrade-turns-commit-into-abort`). A rover of 0.1.3 lost power just after a deadline. Runs have more slots in
later releases, so the clock resumed in what was now the middle of that run. The rover played it again, and told it as aborted for good.

**Cause.** Whether an earlier start may have saved a run's outcome was judged by the slot alone.

**Fix.** A start also looks in the store, and does not play a run whose outcome is there. It costs one read.

**Test.** `a_saved_outcome_stands_though_an_upgrade_has_made_its_run_longer`.
