# Recoveries waited for every rover

**Found by** independent tests of the core, of the operator's tools and of the known issues.

**How it showed.** Every run aborted with `too-few-disks` while any one rover was off, though a station that was on held the last commit. The alarm asked for a rover that was already there.

| History | Why it waited |
|---|---|
| Relays are moved and bound, and one run passes | A moved folder was a copy, and a copy needed the snapshot of the run just before |
| Relays lose power in mid-run, and come back with whole stores and no second copy | Only the second copy proved a vote |
| Every relay is wiped in mid-run | Each may have voted in that run, for all that it knew |
| With no fence, stores are lost overnight, in a fleet that rests, or while an added rover is still off | A rover counted only the runs that it had entered since its start as free of votes |

**Fix and cost.** [A voter's mark](../a-voter-s-mark.md) names the run that is needed, and any one holder of that is enough. The alarm names it, and says what `fleet force` gives up.
A move needs one more word, `bind --moved`, since a backup looks the same.

**Tests.** `a_fence_that_loses_every_disk_at_night_waits_for_the_one_rover_that_has_its_last_run`, `lost_stores_count_wherever_one_rover_has_the_run_of_their_marks`, and two that were known issues:
`rovers_that_restart_in_the_run_that_fails_go_on_by_their_marks` and `with_no_fence_a_recovery_waits_for_no_added_rover_that_is_still_off`.

**What stays.** A quorum that was [killed on a wrong clock](a-killed-rover-forgot-its-endorsement.md) had saved nothing, so no mark says whether another holds that proposal.
