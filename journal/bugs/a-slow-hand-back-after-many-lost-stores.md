# A fleet that has lost most stores stalls if its book takes over a run to hand back

Found by an independent test of leads that earlier tests had left, by a model. The rule is unchanged, but the thin fence sizes its parcels so that one cell brings the whole book in a run. It now takes a second fault in that very run.

**How it showed.** 60 rovers with 15 wide fields stood in one camp, on a fence with no spares, and two of the three listeners near them were down. Between two runs, one rover was
switched off, 40 lost their stores, and the relays restarted. The next run aborted with `fetching-book`, and every later one with `too-few-disks`
(`slow-hand-back-stalls-after-lost-stores`). Every run commits if the relays do not restart, or if the camp has all three cells. It also did with one cell, 40 rovers and spares.

**Cause.** Rovers that are [behind](../../docs/internals/recovery.md#many-lost-disks) count only if the drafter has the book of the run just before. By the time that the root has the
whole book, that book is two runs old, and nothing shows the root that no other side of a cut has committed the run between.

**Why it is open.** The rule cannot simply allow an older book: the rovers that are behind may have voted for that run and lost their stores since, so a committed run could be undone.
A safe cure has each such entry say in which run its rover started, and counts it if the book is of that run or a later one. That changes the entries and the rule that
`agreement` rests on, and has not been tried. Nothing is lost meanwhile: the alarm names the rover, and runs go on once it is back or retired.

**Fixed later, on a fence.** A rover that is behind says in how many runs in a row its start has entered, in this epoch. It voted in none of them, so it counts if the book is of the run before those, or later.
That is the old rule as it stood in the first of those runs, and nothing has changed at the rover since. Runs are counted, and the start's run is not named, so that a wrong clock cannot lengthen them. The number takes the place of the values, which do not count.
A rover that starts in the middle of the run that fails may have voted in it, and still waits. So do rovers with no fence, whose entries have no room.

**Tests.** `a_fleet_that_has_lost_most_stores_goes_on_however_many_runs_then_fail`, `but_not_past_a_run_that_those_stores_may_have_held` and `a_camp_that_has_lost_most_stores_goes_on_though_the_relays_restart`.

**With no fence too.** "No room" was a wrong guess. A rover that is behind always makes a claim, and the claim's basis is of no use, since its values cannot count. One of its counts of 6 bits carried the idle runs at first, so a fleet stopped after 64 failed runs. The 16 bits of an earlier start's salt now do, which is as many as on a fence, at no cost. The test's 64 and 300 runs were not played without that. `ledger/timing.rs` has the tests.

**Why the rest stays.** Rovers that restart with no store in the middle of run R may have voted in it. The rover that is away may have been the only other voter, and have committed R. That history and the one in which R failed leave the same disks at all who are present. So it is an expected failure: `known_issue_so_do_rovers_that_restart_in_the_run_that_fails`.
