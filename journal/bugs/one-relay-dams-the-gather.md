# One relay that failed after the naming kept every entry beyond it from the root

Found by an independent test of the fence, by a model: `one-relay-dams-the-gather`. It began as a sweep of single faults over the blocks of a run, in `simulate`.
On a straight fence of the layout `floor`, one listener was killed during the entries. The fence stayed whole through its guards and the run committed, but only 235 of the 295
rovers that were owed five runs were members. Release 0.3.0 does the same.

**Cause.** A relay's hops from the root date from the naming, and it takes nothing from a relay that is nearer. On a straight `floor` the listener behind a dead one has only
further neighbours, so all that reached it stayed there. The second attempt did not help, since the first had a quorum. Bends add links, which is why the winding floors of
the suites and the benches hardly showed it.

**Fix.** A relay that has heard no nearer one for two periods of a gather names no real root in its frames. Its neighbours already count a relay with another root as further, and take what it sends.
It no longer counts as nearer for those behind it, so they follow suit if it was their only way.

| Owed rovers that were excluded, with 5% of the relays killed at random moments | Before | After |
|---|---|---|
| Straight `floor`, 200 rovers, 100 runs | 702 of 19,477 | 0 |
| Straight `floor`, 800 rovers, 12 runs | 403 of 8,854 | 0 |
| Winding `floor`, 200 rovers, 100 runs | 3 of 19,508 | 3 |
| Straight `sides`, and winding `sides` with 10% lost, the same | 0 | 0 |

The example `phases`, with `--seed 1000 --fleets 4 --runs 12 --floor-fence --ground straight --mid-run --root`, went from 92.0% members to 99.7%. Its 97.2% of commits stayed.
`--mid-run --root --loss 0.1` gave the same shares before and after, and packed camps on a `floor` with 20% lost did to within 0.01.

**Test.** `entries_and_orders_go_round_any_relay_that_dies_after_the_naming`. Without the fix it counts 56 of 59.

**Cost.** No air time, and no frame's layout changes. Relays beside a failure carry some entries twice.

**Left.** The three on the winding floor were not diagnosed.

**Not taken.** Neither was built. To count the hops again during the gather would turn earlier frames of a nearer relay into false receipts. A third naming costs air, and leaves the gather itself open.
