# A relay with a poor antenna kept the entries beyond it from the root

Found in 0.4.0 by an independent test of the air, by a model: `one-weak-relay-excludes-the-far-side`. On a straight `floor`, one listener lost 70% of what it sent, or of what it heard. In one run of seven a third of the rovers were excluded.

**Cause.** It was the only nearer relay for those behind it. They were [stranded](one-relay-dams-the-gather.md) only between two of its frames, or never if it was heard well, so the relays that led round it dropped what they sent.

**Fix.** A stranded relay stays so until it has heard a nearer one in four periods running. A relay that lost over half of the roll call is stranded throughout, so nobody counts on it.

**Test.** `entries_go_round_a_listener_that_sends_or_hears_badly`, which missed 48 memberships without the fix, and 28 with its first half alone.

**Cost.** No air time. Where links are poor, more relays carry entries that others carry too.

**Left.** To see what that costs we played the example `phases` with `--seed 1000 --fleets 2 --runs 4 --floor-fence --ground straight --down 0.02`. With `--loss 0.1` every rover committed. With `--loss 0.2` only 72% did,
as against 62% in 0.4.0, nearly all for too few votes. That is open, and no longer phases were tried.

**It came back** when the roll call changed and the test drew other losses: one run missed 19 members. The relay had heard 12 frames from three neighbours and none from the fourth, and took that for half.
It now counts every neighbour that it knows to be up. The test is unchanged, and failed before this.
