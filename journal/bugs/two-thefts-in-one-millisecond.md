# Two thefts in one millisecond

**Found by** the search of the commands, `tests/epochs/rivals.rs`, which failed once on a busy machine.

**Seen.** Two copies of the operator's folder each reported a theft via one relay. Both commands said "Epoch 1 is in force" and exited 0, and one thief stayed in.

**Cause.** Rivals of one number differ only by the millisecond in which they were made. [The earlier fix](rivals-shared-a-name.md) added chance only where the computer's date was behind. The logs do not show the two names, but a command says that only if the station plays an epoch of its own name. Commands that a script starts together, or that wait for the same run, do meet in one millisecond. The station then took the second for the first, and put it in its place.

**Fix.** Commands on one computer read the time in turn, a millisecond apart. A station refuses other keys under the name of an epoch that it has waiting.

| Option | Why not |
|---|---|
| Random low bits in each name | A name has 44 bits, and the date needs 41. The newer of two rivals goes first, also on the air, and that would become a lottery |
| A lock in the folder of `--via` | Commands can go via different stations |

**Left.** Two computers can still sign rivals of one number in the same millisecond. By our reading, only the one that a quorum holds is named. Stations that hold the other begin that, commit nothing, and its command fails.

**Test.** `rivals_that_are_made_at_once_have_different_names`.
