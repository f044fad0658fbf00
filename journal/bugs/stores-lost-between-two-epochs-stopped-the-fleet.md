# Stores that were lost between two epochs stopped the fleet

**Found by** an independent test of changes of a running fleet. Two of five rovers lost their stores between an epoch's last run and the next one's first, while an added rover was in its crate. Every run aborted with `too-few-disks`, though three rovers held the run before. A run later, the same loss cost nothing.

**Cause.** A rover whose store is lost counts toward a quorum if the drafter holds the book of the run just before it came back, since it can have voted for no newer one. Only a book of the same epoch was accepted for that. So the fleet waited for every rover, the crated one too.

## The rule

Let F be the epoch's first run. The book of run F − 1 is now accepted from an earlier epoch too. In exchange, a rover with a lost store says that it has been idle since F only if it has the mark `identity/epoch-E/in-time`. With no mark it enters run F as a copy does, and counts its idle runs from F + 1, which is all that the old rule made use of.

A station writes the mark when it takes up the epoch as its next, if its disk is sound, if it has been in no run from F on, and if its present epoch ends by F.

**Proof.** It is enough to show that a counted rover with a lost store has voted in no run after the base. The usual argument then holds: a newer committed run has a quorum, which meets this motion's, in a rover that holds that run and would have named it.

Let the base be run F − 1, and the run under way R. The rover counts only if its idle runs reach back to F, so it has the mark.

1. Before the mark, it was in no run from F on. A sound disk showed that.
2. After the mark it plays the earlier epoch only until the new one starts, which is below F. If another epoch comes between, the mark names the wrong one, and is judged anew there.
3. In the new epoch, this start has entered every run from F to R − 1 and held no motion.

So it has voted in none after F − 1.

## What failed

**The same calendar.** The first idea was to have the operator sign that two epochs share their periods. That is unsafe, since a new epoch's runs may lie later in the period. Four rovers that have not heard of it commit run F in the old epoch. Three of them then get it and lose their stores, and enter the new run F beside a rover that holds F − 1. Run F would have two results. Only the rover itself can rule that out.

**Waiting for the voters alone.** If a run goes by before the rovers are back, the fleet still waits for all, and for a crated rover too. No station can tell these two histories apart:

| | The run that went by | Now |
|---|---|---|
| 1 | Aborted. The added rover is in its crate | Four of five voters have lost their stores. The fifth, which was out of reach, has the run before |
| 2 | Committed by those four and by the added rover, which was on and is now off | The same |

Going on would undo a run that the added rover has committed and still holds. With two lost stores the second history needs two more that were put back unnoticed, so a finer rule could count those. It needs the number of the old voters, which a book does not have, and was not built. The operator switches that rover on, or retires it.

**Cost.** One small file for each epoch at each rover. A rover that got the epoch late, or whose store was lost already when it did, waits as before. So does the firmware, which keeps no such mark.

**Tests.** `stores_that_are_lost_between_two_epochs_stop_no_run` and the one after it, in `tests/epochs/restore.rs`. The model check `stores_are_lost_at_a_change_on_a_false_word` finds no breach under the rule, and finds one if late rovers vouch too.

That check first gave two false breaches. To save states, the model forgot a rover's last run once no epoch could have that number again, though an epoch that is made later on a false word can. A station never forgets it, and now the model keeps it too while such an epoch may come.
