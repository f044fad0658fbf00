# Voters that guessed their last vote undid committed runs

**Found by** independent tests of the core, of changes and of relays that cannot save, and by a review of the code.

**How it showed.** A run committed with a `season_sum` of 105, and a later one with 5. Receipts went from `counted` to `lost`. In each history some station still held the run.

| History | The wrong guess |
|---|---|
| Relays are backed up during a recovery, and both files are put back | The note of the earlier loss came back with them, and passed for the last vote |
| The same, after two changes | A loss from before the floor was forgotten |
| Copies of the folders start after two changes | A snapshot from before the floor was taken to mean a forced vote |
| The period grows, and relays are wiped before its first run | The run of the keys was rounded down by the new rest |
| Relays cannot rewrite their keys, go on voting, and are wiped | The run of the keys was taken for a bound |
| Backups with no log are bound | Only the log knew which folder it belonged to |
| Dead cards get folders of an epoch by hand | A folder that had never voted was taken for an id that never had |
| Seven of a bare quorum are wiped, and the eighth gets an image | One relay that was not in doubt was taken for a witness |
| Three of a bare quorum are retired by hand, and five wiped | The retired were not counted as in doubt |
| Eight relays and a rover are wiped, and the other five are off | All rovers were taken for the whole roster |
| The operator key is lost | [The relays could not open their table](a-lost-key-undid-runs.md) |

**Cause.** The last vote was inferred, and never recorded.

**Fix and cost.** [A voter's mark](../a-voter-s-mark.md).

**Tests.** `no_run_is_undone_while_one_station_holds_it_and_no_recovery_waits_for_another`, the cases of `crates/search/tests/voting`, `relays_that_have_lost_a_run_do_not_outvote_those_that_hold_it`, and `a_copied_folder_keeps_its_vote_only_if_the_operator_says_that_it_was_moved`.
