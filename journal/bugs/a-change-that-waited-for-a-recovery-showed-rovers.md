# A change that waited for a recovery showed rovers

**Found by.** An independent test of the hiding.

**Seen.** After lost disks, an upgrade, a rebinding or a lost key, posts heard a change begin only in the fleet whose rovers were on.

**Cause.** The first commit after those needs a rover, and the change was handed in regardless.

**Fix.** On a fence the commands refuse unless the last run committed. A quorum has then saved a proposal, and needs no rover. A rover's theft is exempt, since posts notice nothing of it.

**Cost.** One aborted run refuses a change. Disks that are lost after the signing can still delay it, until it lapses.

**Test.** `stolen::a_fence_that_cannot_commit_takes_no_change_that_posts_would_notice`, in `tests/epochs`.
