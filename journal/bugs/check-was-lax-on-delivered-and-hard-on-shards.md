# `check` was lax on `delivered`, and hard on shards

**Found by** a second reader of the changed tests, and by a play of 10,000 rovers on eight machines.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| It passed a `delivered` that was told before the addressee had learned the result | An excuse for records that show only when a rover was asked. The search, which alone records orders, notes the moment of learning | The addressee must have learned it by the answer | A story in `verdicts` that passed now fails |
| It took the count of an order to all under the roster of an aborted run | It allowed any run up to the answer | Only a run that was decided, or that a decided one built on | `the_roster_of_a_run_that_came_to_nothing_…` |
| It reported 51 false breaches of promise 1 | An outcome was timed by the latest clock of any shard | It is timed by the clock of the station's own | `a_late_outcome_is_judged_by_the_clock_of_its_own_shard` |
| It owed a rover nothing in its first run after a missed change, and a relay in its first six | The player's excuse outlived the beacon that brings the change | The excuse is gone | The clusters of `tests/epochs` |

**Cost.** A history in which a station must search for runs that a change has moved can now fail on progress, as it should.
