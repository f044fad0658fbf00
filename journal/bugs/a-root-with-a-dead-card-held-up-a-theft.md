# A root with a dead card held up a theft

**Found by** an independent test of relays that cannot save.

**Seen.** The relay at the fence's centre ran on with its card gone or hung. Every run committed, and no change ever began.

**Cause.** Only the proposer names a change, and only one that its driver has installed. The root heard best, so it proposed in every run.

**Fix.** A relay **lags** if its last run brought an announcement that goes before its own. It then counts as a weak root, and has the least merit as a proposer. For that, an announcement's rank on the air is now the rank by which stations keep one: committed, then a theft, then the newest.

We did not put the change's name into the voters' entries, so that any proposer could name it. That adds 64 bits to each entry for the sake of one broken relay.

**Cost.** In such a run the root is further from the centre. Posts can hear that, a run before they would hear the change. [That is mended since](a-hung-card-foretold-a-theft.md).

**Test.** `a_root_that_lags_behind_an_announcement_leaves_the_proposal_to_another`.
