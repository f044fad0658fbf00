# One relay that was down silenced rovers on the quorum's side

**Found by** an independent test of the air, by a model, as `guards-beyond-a-break-are-unknown`. `plan --fence floor` had laid two stretches of floor, and one guard was down. Four rovers that were owed every run were excluded from all.

**Cause.** That guard alone joined the eastern stretch's first listener to the rest. A row drops a place that is too near another relay, which can leave its neighbours out of range of each other, and `plan` asked only that the fence be in one piece.
The ends of a line of guards between two stretches could hang on one relay too. The listener's cell needed the covers of relays beyond the break. Those were up, but no roll call brought word of them, so the gate stayed shut.

**Fix.** `plan` finds each relay whose failure alone would break the fence, and adds a guard that joins the two parts, wherever one can stand. The gate is as it was. A fence that stands already is changed only by `plan --fence`, and
its [`status`](../../docs/stations.md#the-fence) names such relays as `weak`.

**Tests.** `no_one_relay_joins_two_parts_of_a_fence` and `one_relay_that_is_down_hides_no_live_guard_from_a_rover`. Both were seen to fail without the fix.

**Cost.** A guard and its spares for each such place.

## What is left

Several failures can still break a fence, and [the promise](../../docs/promises.md#progress) then owes a run to a rover whose cell needs a live guard beyond the break.

No rover can meet that safely. Take two runs that differ only in whether those guards are up. No frame of theirs reaches the rover or any relay on its side, so the rover hears the same in both, and does the same. In one of them, speaking bares it.
Only a narrower promise would close the gap, and we have left the promise and `check` as they were. `known_issue_a_rover_speaks_under_live_guards_beyond_a_break` shows it.

The same happens where a loop or a hairpin joins the guard only the long way round. Word would have had to travel 8 to 27 hops in the cases that we traced, and a roll call has 8 periods and tells only of relays within 940 m.
To carry it, each of a run's three roll calls would have to last a crossing and name every relay. That was not built.
