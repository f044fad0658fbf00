# A store that is lost after its hardware came back leaves counted inputs `unknown`

**Found by** an independent test of the ledger's fixes, by a model. It is open, and no fix has been tried.

**How it showed.** A real rover took 10 and 500, was replaced, came back, and had both counted. It then lost only `store.redb`, and called both `unknown`. With its store it called both `counted`. The promise is that the files beside the identity tell the fates of its last 64 starts.

**Cause.** When `Ledger::settle` takes in the other machine's row, it calls `forget_before` on the holdings, since it cannot list that machine's inputs. That also forgets its own, so the own entry no longer vouches for any input from before the return.

**Test.** `known_issue_a_store_that_is_lost_after_the_return_leaves_earlier_inputs_counted`.

**Cost.** A client cannot learn that its input was counted. The sum stays right, and no client sends an `unknown` input again.
