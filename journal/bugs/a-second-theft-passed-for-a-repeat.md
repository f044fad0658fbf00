# A second theft passed for a repeat

**Found by** an independent test of the operator's tools, with three cases in `finds/depot`. [The fix that made commands repeatable](a-fleet-command-was-no-transaction.md) made the first two.

| How it showed | Cause | Fix |
|---|---|---|
| A relay's spare was started from a copy of its folder, worked for four runs, and was stolen. `fleet stolen` exited 0 and made no epoch | The rover of `--via` had been off for those runs. A run that it had no result of counted as a run without the spare | The rover must have the result of every run since, up to its clock, and each must lack the spare |
| The spare got its folder from a later epoch by hand, and was stolen before its first run. Again no epoch was made | Only the first theft's folder was looked at | It is no repeat if any later epoch on record, erased or not, made a folder for that id |
| `fleet move --wait` was killed in its wait. Its repeat passed for the move's second step, and dropped the ground on which every rover stood | A move counted as finished once it had printed its steps | It counts as finished only when it ends well |

`replace` follows the rule of a theft. `add` does not, since its harm lies the other way: in doubt it must not add the same rovers twice.

One case has no proof either way. A copy of a new folder that is stolen before it has been in a run leaves the operator's folders and every station just as a plain repeat finds them. So the manual says to move folders, and the repeat says to erase the folder if a copy is lost.

**Tests.** `tests/epochs/repeats.rs`.

**Cost.** After an aborted or missed run, a repeat of `replace` or of a relay's theft makes a second epoch, and the first one's folder is of no use.
