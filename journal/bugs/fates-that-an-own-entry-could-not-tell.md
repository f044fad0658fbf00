# After a lost store, one void correction made every earlier fate unknown

**Found by** reading the code.

**Cause.** The own entry lists inputs as spans of serials, which cannot leave one out. So when a season made a correction void, it forgot them all. It also did not know which inputs were corrections.

**Fix.** The ledger lists the numbers of up to 64 corrections that may yet be void, and of the last 64 that are. An outcome names those that it made void.

**What is left.** Each start draws its own session, so each start that took an input needs a span, and the list is part of every write. It keeps 64. Inputs before those are judged by the row's term, and can be `unknown`.
Merging old spans would call an input `counted` that an unnoticed rollback took.

The list used to forget the last run of the span that it dropped, and with it any of the 64 that shared that run. A span now stays while it shares one. That is `a_lost_store_leaves_the_fates_of_the_last_64_starts_…`, which failed before.

**Tests.** `a_lost_store_leaves_a_void_correction_lost_and_every_other_input_counted`, and `the_seasons_add_up_to_the_inputs_that_are_called_counted`, which used to leave out corrections where it lost stores.
Both fail without the fix. `known_issue_a_lost_store_leaves_the_fate_of_an_input_from_many_starts_ago` is the rest.

**Cost.** About 12 bytes in each write for each such correction.

## Keys that no store took

An independent test of the clients, by a model, found two cases. In `key-never-taken-called-counted`, a key that was never sent was `counted` after a lost store, since the row's term vouched for any input of that run.
Where the own entry has outlived the store, such a key is now `unknown`. The test is `a_key_that_no_store_took_is_not_called_counted_after_a_lost_store`.

The other case has [its own entry](an-untaken-input-was-unknown.md).

## No list of a fixed size is enough

Two starts from one image of a folder differ only in what they draw, and the inputs of only one may be held. So a station must keep some of each start's random bits to tell its inputs from those of such a sibling, and the own entry is written whole with every write.
Only a file that grows can do that. `taken-keys` is one, but it says what was taken, and not what was held or in which season. Appending each span that the list forgets would need those too, and was not built.
