# Spares had no vote during a move

**Found by** an independent test of other tests' leads.

**How it showed.** A move's 26 new relays were still in their crates. Three of the 13 old ones were replaced, and three others failed. Runs aborted with 10 of 13 up, and a fourth `replace` was refused.

**Cause.** The vote could pass only to all of an epoch's voters, and waited for the crates. So each replacement took one from the old voters, and left their quorum as it was.

| Option | Verdict |
|---|---|
| A spare takes its id's place among the old voters | The announcement would need each id's first epoch, beside its hardware's |
| The operator takes the crates' vote away | It needs another change once they stand |
| **Voters may leave out one earlier batch** | Chosen. It is an ordinary joint step, taken only if it adds to the margin, and fits in bits that a stored header had to spare |

**Cost.** One more joint step for each such replacement. Only the largest batch is left out, so two moves in crates at once still hold spares back.

**Test.** `spares_get_the_vote_while_the_crates_of_a_move_stay_shut`. The model of the chain plays the same rule with rovers.
