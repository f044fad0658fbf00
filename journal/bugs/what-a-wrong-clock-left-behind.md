# Going back undid a chosen list of things, and the rest kept the wrong time

**Found by** an independent test of the answers, by a model (the first three rows), and then by reading and by the random test below.

| How it showed | Cause | Fix |
|---|---|---|
| A rover told run 12 as committed, and as aborted once a backup was put back | The backup held the abort of a wrong clock | The node names the first run whose abort is taken back. No answer or export shows such an abort, and the next write erases it. A store that is put back learns of later returns from the own entry, which also notes a return that a lost store never made |
| Wrong first readings of run 400 and then 800 erased the keys up to 400 | Any later reading counted as a clock that had kept time | Only a reading that follows on from the last one counts. Another leap begins the proof again |
| A rover sat out the real run that it had seen end on a wrong clock | It remembered that the run had ended before its start | Going back forgets that |
| A store from the wrong time, put back with no own entry, delivered a withdrawn order | The order looked newer than anything that a later store could have done | Orders become due as early as inputs do |
| An order from the wrong time kept its `given`, if it had ended or came back with a backup | Only a running station's open orders were moved | All are. An open one takes its place after the others of its new run |
| An input whose answer was lost on a wrong clock waited for that run after a lost store, and counted twice after a wipe | The client's `unanswered` named a run far ahead | One that is ahead of the clock stands for run 0 |
| `result --wait` and `/v1/runs/next` waited for the wrong run, and an alarm named it | They chose the run once | They go back with the station |
| An event stream that resumed after the true time had passed the wrong one missed the runs between | Nothing in its id showed that it was from a wrong clock | An id beyond the proven time says how often the station had gone back |
| A wrong clock could expire inputs' keys within a day, at a station that had taken over a million | The day was counted by any reading | It takes a proven one |

**Should going back go?** A station could instead believe no first reading until it is proven. Then every stop of two runs would cost two more in which a rover takes no input and a relay
gives no cover, and a clock that stayed wrong would still need taking back by a new epoch. So it stays. The `go_back` of the node, the account, the saver, the head, the outbox and the daemon's state each name
every field, so a new field does not compile until someone has said what a wrong clock does to it. What cannot be undone, such as an erased key or an expired order, waits for the proof.

**Tests.** `wrong_clock_traces.rs`, and `no_key_expires_on_a_clock_that_is_not_proven`. In `wrong_clock_twins.rs` two fleets play one seeded history of inputs, orders, restarts, backups and lost stores. One rover spends its absences on wrong clocks
and its twin is off, and they must tell the same runs, sums, orders, events and exports.

**Wrong guesses.** By reading, a store that had leapt with no restart could count an input twice when put back, and af81fba changed the bound on when inputs become due. The test for that passes either way, since a start with no own entry drops that bound, so the change is undone.
The twins were first held to the same sum in every run. But an own entry may keep an uncounted input for one of them that the other's client has to send again, so those inputs are compared only at the end.

**Cost.** A station that hears no motion, is never up through two starts of a run, and is off for over a run between its starts now keeps its keys. Before, each start proved the one before.
`result --wait` with no run asks again every 5 s. It costs no air time and no sync.

**Still open.** With no own entry, a store from the wrong time that is put back after the true clock has passed that time is the same as that of a station which was off, saw the run abort, took an input, and was off again.
So it tells the abort, and lays the input on a row that may hold it already. Saving no abort until the clock is proven would cure the first, but a rover on a right clock would then forget aborts that it had told. That was not tried.
That is outside [the assumption](../../docs/promises.md#what-the-promises-assume) of a right clock.

One more cure for the input was weighed, and not built. On a right clock, a backup that lacks the row's entry has no input from after the row's run, so a start with no own entry could drop such inputs.
But a backup that is put back, takes an input, and then loses only its own entry is the same store, and would drop an input from a disk that has been sound since. An image with its own entry would still count twice.
