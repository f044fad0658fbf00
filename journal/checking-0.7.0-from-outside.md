# Checking 0.7.0 from outside

A model that had written none of the code played eight fleets of up to 40 rovers as real processes, at `218f45b`, and judged the clients' records with a checker of its own. That checker caught 22 of 22 falsified records.
The plays had cells and rovers alone, 5% and 30% struck, the real clock, lost and slow disks, cuts, orders, a new season, two epochs over the air and upgrades from 0.3.0.

| Promise | Result |
|---|---|
| 1 to 3 | No early outcome, wrong result or dropped input in 1,140 runs, of which 947 committed, with 20,323 inputs |
| Progress, with what is owed estimated by distance | All commits. All members, but 99.85% on the fence of 0.3.0 |
| 4, on cells, from taps of about 1,600 runs of each mesh | 51.0% by `audit taps` and 49.6% by the tester's classifier. A leaking control gave 97.5%. No turn or echo differed in 642,318 rows |

It found [a lost fate](bugs/an-input-of-0.3.0-is-unknown-after-a-lost-store.md) and [a false count](bugs/a-season-s-first-run-hears-no-rovers.md). Ten missed results were never learned, nine of them after all relays had restarted.
Two rules of the checker were amended after rehearsals, with no second reader. The real clock was moved to a slower radio, since on a machine with ten times its load the reference radio committed only 43% and 83% of what was owed.

It did not cover several machines, loss of unsynced data, lossy links, wrong clocks, copies, or taps across an epoch.

## The second play

The same script ran on new seeds at `9664164`: 971 runs, of which 835 committed, with 18,514 inputs. No result or tally was wrong. All owed commits were made, and at least 99.75% of the owed members counted. Taps gave 50.8%.
Most flags were the two finds above. One key was taken again after `taken-keys` could not be written and the store was wiped, which is a known issue. Three `unknown` fates, six results that were not learned, and two flags on the real clock were not traced.

## The planted bugs

`plant-bugs` was stopped before its end, and its control found [a regression](bugs/a-new-rover-with-a-birthmark-passed-for-one-without.md). One of the bugs that it reached, a new folder that passes for its copy, was not caught by the test that is named for it. Three other tests of copies fail on it, so the script now names one of those.
