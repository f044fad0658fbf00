//! Every history of a few real nodes within stated bounds, checked with stateright.
//!
//! The quick cases run with the other tests. `.ci/steps/model-check` runs the deep ones, which take
//! minutes on a small machine.

mod air;
mod bounds;
mod fleet;
mod history;
mod host;

use bounds::{Bounds, Budget, Talks, UNLIMITED};
use history::Sight::*;

const NO_FAULTS: Budget = Budget {
    talks: UNLIMITED,
    adds: 0,
    restarts: 0,
    disk_losses: 0,
    stalls: 0,
    orders: 0,
    swaps: 0,
};

/// One run of four rovers: the fewest that have two different quorums.
const ONE_RUN: Bounds = Bounds {
    rovers: 4,
    runs: 1,
    talks: Talks::Pairs,
    frail: 4,
    budget: NO_FAULTS,
    sights: &[Commit, Abort, CommitBesideAbort],
};

/// X takes an input and loses its disk.
const RECOVERY: Bounds = Bounds {
    runs: 2,
    talks: Talks::Few,
    frail: 1,
    budget: Budget {
        talks: 2,
        adds: 1,
        disk_losses: 1,
        ..NO_FAULTS
    },
    sights: &[
        Commit,
        Abort,
        CommitBesideAbort,
        RecoveryFromTheMesh,
        InputLostWithADisk,
    ],
    ..ONE_RUN
};

/// A root and two deputies, and two changes of who hears whom.
const FENCE: Bounds = Bounds {
    talks: Talks::Fence {
        relays: 3,
        has_copy: false,
    },
    frail: 1,
    budget: Budget {
        talks: 2,
        ..NO_FAULTS
    },
    ..ONE_RUN
};

#[test]
fn a_fence_with_one_cut() {
    let budget = Budget {
        talks: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds { budget, ..FENCE });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_fence_with_a_cut_and_a_restart() {
    let budget = Budget {
        talks: 1,
        restarts: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds { budget, ..FENCE });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_fence_with_two_cuts_and_a_copy() {
    let talks = Talks::Fence {
        relays: 3,
        has_copy: true,
    };
    Bounds::check(Bounds {
        talks,
        sights: &[Commit, Abort],
        ..FENCE
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_fence_over_two_runs_with_an_order_and_a_lost_disk() {
    let budget = Budget {
        talks: 1,
        orders: 1,
        disk_losses: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        runs: 2,
        budget,
        sights: &[CommitBesideAbort, Delivery],
        ..FENCE
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_an_order_and_a_state_through_a_lost_disk() {
    let budget = Budget {
        adds: 0,
        orders: 1,
        ..RECOVERY.budget
    };
    Bounds::check(Bounds {
        budget,
        sights: &[CommitBesideAbort, Delivery],
        ..RECOVERY
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_a_change_of_roster_and_a_lost_disk() {
    let budget = Budget {
        talks: 1,
        swaps: 1,
        disk_losses: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        rovers: 5,
        talks: Talks::Groups,
        frail: 3,
        budget,
        sights: &[CommitBesideAbort, CommitOfANewRoster],
        ..RECOVERY
    });
}

#[test]
fn three_rovers_in_every_order_of_messages() {
    Bounds::check(Bounds {
        rovers: 3,
        frail: 0,
        ..ONE_RUN
    });
}

#[test]
fn four_rovers_with_a_restart() {
    let budget = Budget {
        talks: 2,
        restarts: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        talks: Talks::Groups,
        frail: 1,
        budget,
        ..ONE_RUN
    });
}

#[test]
fn four_rovers_with_two_proposals() {
    let budget = Budget {
        talks: 4,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        talks: Talks::Few,
        budget,
        sights: &[Commit, Abort, TwoProposals],
        ..ONE_RUN
    });
}

#[test]
fn a_recovery_within_one_run() {
    let sights = &[Commit, Abort, RecoveryFromTheMesh];
    Bounds::check(Bounds {
        runs: 1,
        sights,
        ..RECOVERY
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_four_rovers_in_every_order_of_seven_messages() {
    let budget = Budget {
        talks: 7,
        ..NO_FAULTS
    };
    Bounds::check(Bounds { budget, ..ONE_RUN });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_three_rovers_in_every_order_with_a_wipe_and_a_stalled_disk() {
    let budget = Budget {
        disk_losses: 1,
        stalls: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        rovers: 3,
        frail: 2,
        budget,
        ..ONE_RUN
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_four_rovers_with_three_restarts() {
    let budget = Budget {
        talks: 3,
        restarts: 3,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        talks: Talks::Few,
        budget,
        ..ONE_RUN
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_four_or_five_rovers_in_any_groups() {
    for (rovers, talks) in [(4, 5), (5, 4)] {
        let budget = Budget { talks, ..NO_FAULTS };
        Bounds::check(Bounds {
            rovers,
            talks: Talks::Groups,
            budget,
            ..ONE_RUN
        });
    }
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_two_proposals_and_a_lost_disk_before_the_next_run() {
    let budget = Budget {
        talks: 3,
        disk_losses: 1,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        budget,
        sights: &[Commit, CommitBesideAbort, TwoProposals],
        ..RECOVERY
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_two_voters_that_restart_before_the_next_run() {
    let budget = Budget {
        talks: 2,
        restarts: 2,
        ..NO_FAULTS
    };
    Bounds::check(Bounds {
        runs: 2,
        talks: Talks::Few,
        frail: 3,
        budget,
        ..ONE_RUN
    });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_recovery_with_two_inputs() {
    let budget = Budget {
        adds: 2,
        ..RECOVERY.budget
    };
    Bounds::check(Bounds { budget, ..RECOVERY });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_recovery_with_a_restart() {
    let budget = Budget {
        restarts: 1,
        ..RECOVERY.budget
    };
    Bounds::check(Bounds { budget, ..RECOVERY });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_recovery_with_a_stalled_disk() {
    let budget = Budget {
        stalls: 1,
        ..RECOVERY.budget
    };
    Bounds::check(Bounds { budget, ..RECOVERY });
}

#[test]
#[ignore = "run by .ci/steps/model-check"]
fn deep_recovery_over_three_runs() {
    Bounds::check(Bounds {
        runs: 3,
        ..RECOVERY
    });
}
