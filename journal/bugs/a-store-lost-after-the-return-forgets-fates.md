# A store that was lost after its hardware came back left counted inputs `unknown`

**Found by** an independent test of the ledger's fixes, by a model.

**How it showed.** A real rover took 10 and 500, was replaced, came back, and had both counted. It then lost only `store.redb`, and called both `unknown`. With its store it called both `counted`. The promise is that the files beside the identity tell the fates of its last 64 starts.

**Cause.** When `Ledger::settle` took in the other machine's row, it called `forget_before` on the holdings, since it cannot list that machine's inputs. That also forgot its own, so the own entry no longer vouched for any input from before the return.

**Fix.** The ledger keeps its list, and notes the last run that counted other hardware. Up to that run the list speaks only for the rover's own sessions.

**Tests.** `a_store_that_is_lost_after_the_return_leaves_each_fate_as_it_was` and `hardware_that_never_stopped_tells_its_inputs_apart_with_no_store`. Both fail without the fix.

**Cost.** One byte in each write, or a few more after a return, and store format 9.
