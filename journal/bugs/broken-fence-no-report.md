# A fence that was built in pieces got no report

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `broken-survey-gives-no-json`, the error listed ten errands and said that `--json` lists all. With `--json` it said the same.

**Cause.** The report needs a fleet that can play, and the errands were only the context of that error.

**Fix.** `plan` prints the errands and the cause, and says that no floor is served. It writes no folder.

**Test.** `a_fence_that_is_built_in_pieces_still_gets_its_errands`.

**Option not taken.** A whole report for the fence as it would be once mended would say "It serves all of the floor" of one that serves none.

**Cost.** Nothing.
