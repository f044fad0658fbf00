# `counted` was said with no proof

**Found by** the search, and by an independent test of the fates of inputs.

| How it showed | Cause | Fix |
|---|---|---|
| A copy of a folder took an input out of reach. The original lost its log, and called it `counted` | A receipt with no term was taken for that of the row's writer, if its run fitted | That guess is gone |
| At a replacement, `submit --receipt` with another amount or the next key exited 0 | A receipt had no amount, and its key went before the one that was given | A receipt has a digest of its field and change. Any mismatch is `key-reused` |
| `dropped --resend --other` dismissed +500, because the other log had +7 under its key | Only keys were compared | The digest is compared there, and wherever a fate looks up a key |

**Cost.** An input that is taken between a start and its first commit is `unknown` after a lost log, unless its client has asked since that commit. Clients that wait do ask. Keeping the claim's salt in the row for the whole term would restore the answer, but an empty salt is what tells an owner's entry from a claim, in the book and on the air, so that was not tried. A receipt of 0.10.0 has no digest, so only its key is checked.

**Tests.** In `crates/search/tests/ledger`: `limits.rs`, `a_receipt_stands_for_no_other_key_field_or_amount_at_a_log_that_never_had_it`, `another_amount_under_its_key_does_not_make_a_lost_input_counted` and `the_logs_of_both_machines_tell_whether_a_dropped_input_was_counted`. The search no longer drops a copy's `counted`.
