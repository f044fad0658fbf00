//! Every history of a few real nodes within stated bounds, checked with stateright.
//!
//! The quick cases run with the other tests. Of the deep ones, which take minutes, CI plays those on
//! the fence, and `.ci/deep model` plays all.

mod air;
mod bounds;
mod fleet;
mod history;
mod host;

use bounds::{Bounds, Talks::*, UNLIMITED};
use history::Sight::*;

/// One run of four rovers: the fewest that have two different quorums.
const ONE_RUN: Bounds = Bounds {
    rovers: 4,
    runs: 1,
    air: Pairs,
    frail: 4,
    talks: UNLIMITED,
    adds: 0,
    restarts: 0,
    disk_losses: 0,
    stalls: 0,
    relay_losses: 0,
    relay_stalls: 0,
    lapses: 0,
    is_coarse: false,
    are_cuts_one_way: None,
    orders: 0,
    swaps: 0,
    sights: &[Commit, Abort, CommitBesideAbort],
};

/// X takes an input and loses its disk.
const RECOVERY: Bounds = Bounds {
    runs: 2,
    air: Few,
    frail: 1,
    talks: 2,
    adds: 1,
    disk_losses: 1,
    sights: &[
        Commit,
        Abort,
        CommitBesideAbort,
        RecoveryFromTheMesh,
        InputLostWithADisk,
    ],
    ..ONE_RUN
};

/// The shortest fence, and one change of who hears whom.
const FENCE: Bounds = Bounds {
    air: Fence { has_copy: false },
    frail: 1,
    talks: 1,
    ..ONE_RUN
};

const TWO_FENCED_RUNS: Bounds = Bounds {
    runs: 2,
    orders: 1,
    disk_losses: 1,
    is_coarse: true,
    sights: &[CommitBesideAbort, Delivery],
    ..FENCE
};

/// A test for each row: the bounds that it starts from, and what it changes in them.
macro_rules! cases {
    (#[$mark:meta] $($name:ident: $base:ident { $($bound:ident: $value:expr),* })*) => {$(
        #[test]
        #[$mark]
        fn $name() {
            Bounds { $($bound: $value,)* ..$base }.check();
        }
    )*};
}

cases! {
    #[cfg(test)]
    a_fence_with_one_cut: FENCE {}
    acceptors_that_sleep_through_a_gather: FENCE { talks: 0, lapses: 2, restarts: 1, sights: &[Commit, Abort] }
    relays_that_lose_their_disks: FENCE { runs: 2, talks: 0, relay_losses: 1, is_coarse: true, sights: &[Commit, Abort] }
    three_rovers_in_every_order_of_messages: ONE_RUN { rovers: 3, frail: 0 }
    four_rovers_with_a_restart: ONE_RUN { air: Groups, frail: 1, talks: 2, restarts: 1 }
    four_rovers_with_two_nominations: ONE_RUN {
        air: Few, talks: 4, sights: &[Commit, Abort, TwoNominations]
    }
    a_recovery_within_one_run: RECOVERY { runs: 1, sights: &[Commit, Abort, RecoveryFromTheMesh] }
    three_rovers_with_a_disk_put_back: RECOVERY { rovers: 3, adds: 0, sights: &[Commit, Abort] }
}

cases! {
    #[ignore = "deep: run by .ci/steps/model-check or .ci/deep"]
    deep_fence_with_a_cut_a_restart_and_acceptors_that_sleep: FENCE {
        restarts: 1, lapses: 1, is_coarse: true
    }
    deep_fence_with_two_cuts_and_a_copy: FENCE {
        air: Fence { has_copy: true }, talks: 2, is_coarse: true, sights: &[Commit, Abort]
    }
    deep_fence_over_two_runs_with_an_order_and_a_lost_disk: TWO_FENCED_RUNS { are_cuts_one_way: Some(false) }
    deep_fence_over_two_runs_with_a_one_way_cut: TWO_FENCED_RUNS { are_cuts_one_way: Some(true) }
    deep_fence_with_relays_whose_disks_stall_and_are_lost: FENCE {
        runs: 2, talks: 0, relay_stalls: 1, relay_losses: 1, is_coarse: true, sights: &[Commit, Abort]
    }
    deep_an_order_and_a_state_through_a_lost_disk: RECOVERY {
        adds: 0, orders: 1, sights: &[CommitBesideAbort, Delivery]
    }
    deep_a_change_of_roster_and_a_lost_disk: RECOVERY {
        rovers: 5, air: Groups, frail: 3, talks: 2, adds: 0, swaps: 1,
        sights: &[CommitBesideAbort, CommitOfANewRoster]
    }
    deep_four_rovers_in_every_order_of_eight_messages: ONE_RUN { talks: 8 }
    deep_three_rovers_in_every_order_with_a_wipe_and_a_stalled_disk: ONE_RUN {
        rovers: 3, frail: 2, disk_losses: 1, stalls: 1
    }
    deep_four_rovers_with_three_restarts: ONE_RUN { air: Few, talks: 3, restarts: 3 }
    deep_four_rovers_in_any_groups: ONE_RUN { air: Groups, talks: 5 }
    deep_five_rovers_in_any_groups: ONE_RUN { rovers: 5, air: Groups, talks: 4 }
    deep_two_nominations_and_a_lost_disk_before_the_next_run: RECOVERY {
        talks: 3, adds: 0, sights: &[Commit, CommitBesideAbort, TwoNominations]
    }
    deep_two_voters_that_restart_before_the_next_run: ONE_RUN {
        runs: 2, air: Few, frail: 3, talks: 2, restarts: 2
    }
    deep_recovery_with_two_inputs: RECOVERY { adds: 2 }
    deep_recovery_with_a_restart: RECOVERY { restarts: 1 }
    deep_recovery_with_a_stalled_disk: RECOVERY { stalls: 1 }
    deep_recovery_over_three_runs: RECOVERY { runs: 3 }
}

cases! {
    #[ignore = "takes 3 to over 20 minutes: run by .ci/deep"]
    slow_fence_with_a_cut_and_relays_that_lose_their_disks: FENCE { runs: 2, relay_losses: 1, is_coarse: true }
    slow_fence_with_a_cut_and_a_restart_before_any_block: FENCE { restarts: 1 }
}
