# A season on real processes

**The problem.** CI passed a release in which over a hundred cases failed. Most lay where two features meet, or in code that the search never plays: the `fleet` commands, the clients' retries, the gateway and restores.

**The change.** `python3 -m faults season` plays all of those at once. [The manual](../docs/fault-tests.md#a-season) says what it does and checks.
