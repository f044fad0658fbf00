# `audit` panicked on a fleet that had changed

**Found by** an independent test of a season's field work, by a model. After `fleet add` and a `fleet move` that retired a relay, `audit` stopped on `number < self.rovers`.

**Cause.** The audit's model gave a rover the count of ids before it that are not in the fence. A retired relay is one of those, but a run has no room for it. Stations count only the rovers on the roster.

**Fix.** The model counts as they do. `plan` and `simulate` play the stations' own code, and did not have the fault.

**Test.** `a_changed_fleet_gets_a_verdict_and_a_plan`.
