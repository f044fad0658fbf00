# A lost operator key undid runs

**Found by** an independent test of changes of the fleet.

**How it showed.** After the epoch by hand that the manual prescribes, `season_sum` fell from 510 to 10, though all 13 relays held the last run. With nothing else lost, runs aborted until every rover was on.

**Cause.** An epoch carries the old row key under the new one, and `provision` derived the old one from the operator key. Without that the relays could not use their table, and the fleet went on from the rovers' copies.

| Option | Verdict |
|---|---|
| Demand `--without-old-quorum` | Honest, but it gives up runs that need not be lost |
| Each rover makes the link itself, as it is rekeyed | New hardware and later epochs would lack it |
| **`provision` reads the old row key from any rover's folder** | Chosen. The round visits every rover anyway. With none it refuses, and names the way on |

**Cost.** With a lost key the operator needs `--via` a rover, or one rover's folder at hand.

**Test.** `a_lost_operator_key_costs_no_run_that_only_the_relays_hold`.
