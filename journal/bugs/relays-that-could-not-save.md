# Relays that could not save went unseen, and held up changes

**Found by** an independent test of relays whose cards fill, hang or drop out.

| How it showed | Cause | Fix |
|---|---|---|
| With 7 of 15 cards full every run aborted, `status` said "15 of 15", and `fleet force` gave the vote to all 15 | Both went by the roll call, which such a relay answers | A run with too few relays lists every voter that did not enter. Before that, an alarm counts them |
| With the root's card gone, runs counted a stolen rover for good | Only the proposer names a change, and the root could not take the announcement | It leaves the proposal to another relay |
| Relays voted for a change that was only in memory, and after a restart were an epoch behind the rovers | They said that they held it once they had its keys | They say so only once it is saved |

**Cost.** A relay that restarts in a run with too few relays is listed as down for that run.

**Tests.** `a_relay_enters_and_votes_only_for_what_it_has_saved` and `no_relay_whose_files_are_gone_holds_up_a_theft`.
