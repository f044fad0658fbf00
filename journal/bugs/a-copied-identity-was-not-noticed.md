# A copy of a folder with no store counted toward a quorum beside its original

An independent test of the ledger, by a model, found it by reading the code, and showed it on real processes.
Two of 8 rovers were copied without their stores, and the fleet was split. Each side committed run 2, with sums of 100 and 7 (`copied-identity-two-results`).

The folder's name was kept in the store alone, so such a copy passed for a rover that had lost its card. The name is now in the ledger and the own entry, and its own record is gone.
It costs a rover whose `identity` was moved as its store was lost its place in quorums, until it has held a motion. The test is `a_copy_of_an_identity_with_no_store_is_known_for_a_copy_too`.
