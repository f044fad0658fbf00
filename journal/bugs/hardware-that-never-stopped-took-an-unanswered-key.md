# Hardware that came back with no restart took a key that its replacement had counted

**Found by** an independent test of the ledger's fixes, by a model, as `unrestarted-original-takes-an-unanswered-key`. Release 0.6.0 has it too.

**How it showed.** A rover was out of reach, and was replaced. The replacement counted a 5 whose answer was lost. After a take-back the client repeated the key with `unanswered`, and the original took it afresh.

**Cause.** Only a start or a long pause moved the run from which a process is sure to have had every input.

**Fix.** That run also moves when a recovery shows that other hardware was counted, and when a rover begins an epoch after two runs with no commit. The repeat gets `unsettled`, and then `unknown`.

**Test.** `hardware_that_never_stopped_takes_no_key_that_its_replacement_may_have_counted`, which fails without the fix.

**Cost.** Any rover that begins an epoch while it is out of reach answers `unsettled` to an unanswered input from before that epoch, as after a restart.

## What stays open

Until it begins the epoch that takes it back, the original is like any rover that is out of reach, and takes the key.
The cure is for every such rover to answer `unsettled`, which holds up its clients until it is back. That was not built.
The test is `known_issue_hardware_that_has_heard_of_no_epoch_takes_no_key_that_its_replacement_counted`.
