//! Every history of a few relays that vote, checked with stateright. The core's `chain` says who is enough
//! for a proposal and a commit. `journal/relays-that-vote.md` has the rest of the rules.

mod fleet;
mod search;
mod story;

use search::{Case, Goal};
use story::Bounds;
use story::Breach::{self, *};
use story::Broken::{self, *};
use story::Fault::*;

/// Three of the four are a quorum, so any two quorums have one disk to spare.
const FOUR: Bounds = Bounds {
    relays: 0b1111,
    rovers: 0,
    has_absentee: true,
    runs: 3,
    voters: 0b1111,
    next_voters: None,
    is_converted: false,
    doomed: 0,
    come_back: false,
    failing_run: None,
    faults: &[],
    excused: &[],
    broken: None,
};

const COMMITS: Goal = |_, _| true;

/// No history has a breach, and some commit meets the `goal`. With each rule broken, one has the breach beside it.
#[track_caller]
fn check(bounds: Bounds, goal: Goal, controls: &[(Broken, Breach)]) {
    let (is_reached, states) = Case { bounds, goal }.search().expect("it is sound");
    println!("{states} states");
    assert!(is_reached, "no history reaches the goal");
    for &(rule, breach) in controls {
        breaks(
            Bounds {
                broken: Some(rule),
                ..bounds
            },
            breach,
        );
    }
}

#[track_caller]
fn breaks(bounds: Bounds, expected: Breach) {
    let Err((breach, history)) = (Case {
        bounds,
        goal: COMMITS,
    })
    .search() else {
        panic!("{:?} breaks nothing", bounds.broken);
    };
    println!("{:?} gives {breach:?} by {history:?}", bounds.broken);
    assert_eq!(breach, expected, "{:?}", bounds.broken);
}

#[test]
fn an_old_disk_is_spared() {
    let bounds = Bounds {
        relays: 0b111,
        voters: 0b111,
        faults: &[(OldDisk, 1)],
        ..FOUR
    };
    check(bounds, COMMITS, &[(NoSpareDisk, RunUndone)]);
}

#[test]
fn relays_restart_in_any_run() {
    let controls = [
        (VotesUnsaved, RunUndone),
        (EntersTwice, RunUndone),
        (EntersInRunOfStart, RunUndone),
        (BuildsOnOlderSnapshot, RunUndone),
        (SnapshotIsNotCarried, Stall),
    ];
    check(
        Bounds {
            faults: &[(Restart, 2)],
            runs: 4,
            ..FOUR
        },
        |_, it| it.run == 4,
        &controls,
    );
}

#[test]
fn one_disk_is_old_and_another_is_lost() {
    let bounds = Bounds {
        faults: &[(OldDisk, 1), (LostDisk, 1), (Restart, 1)],
        ..FOUR
    };
    check(bounds, COMMITS, &[(BehindCounts, RunUndone)]);
}

#[test]
fn two_stores_are_old() {
    check(
        Bounds {
            faults: &[(OldStore, 2)],
            ..FOUR
        },
        COMMITS,
        &[(OneFile, RunUndone)],
    );
}

#[test]
fn the_vote_moves_to_other_relays() {
    let bounds = Bounds {
        voters: 0b0011,
        next_voters: Some(0b1100),
        rovers: 0b1,
        ..FOUR
    };
    let controls = [
        (NoJointStep, TwoResults),
        (RoversAlwaysHandIn, CommitShowsRovers),
    ];
    check(bounds, |_, it| it.header.voters.epoch == 1, &controls);
    let (broken, excused) = (Some(VoteMovesUncommitted), &[CommitShowsRovers]);
    breaks(
        Bounds {
            broken,
            excused,
            ..bounds
        },
        TwoResults,
    );
}

#[test]
fn the_vote_moves_while_disks_fail() {
    let faults = &[(OldDisk, 1), (LostDisk, 1)];
    let bounds = Bounds {
        voters: 0b0111,
        next_voters: Some(0b1110),
        faults,
        ..FOUR
    };
    check(bounds, |_, it| it.header.voters.epoch == 1, &[]);
}

#[test]
fn rovers_work_in_shifts() {
    let bounds = Bounds {
        relays: 0b11,
        voters: 0b11,
        rovers: 0b11,
        failing_run: Some(2),
        runs: 4,
        ..FOUR
    };
    let controls = [
        (RoversVote, CommitShowsRovers),
        (TrustsItsEntry, WrongOutcome),
        (TellsUnsaved, WrongOutcome),
        (LongProposalIsRefused, CommitShowsRovers),
        (EmptyRunSteps, Stall),
        (TakesAnyState, WrongState),
        (NoRepeat, Stall),
        (FailureLeavesNoState, Stall),
    ];
    check(bounds, |_, it| it.members == 0b10, &controls);
    check(Bounds { runs: 1, ..bounds }, |_, it| it.members == 0, &[]);
}

#[test]
fn a_rover_comes_and_goes_among_four_relays() {
    check(
        Bounds {
            rovers: 0b1,
            ..FOUR
        },
        |_, it| it.run == 3 && it.members != 0,
        &[],
    );
}

/// Only a rover that heard the very last run can end the stall, and the commit then shows that one is there.
#[test]
fn every_disk_is_lost() {
    let bounds = Bounds {
        relays: 0b111,
        voters: 0b111,
        rovers: 0b1,
        faults: &[(LostDisk, 3)],
        excused: &[Stall, CommitShowsRovers],
        ..FOUR
    };
    check(
        bounds,
        |_, it| it.is_recovered,
        &[(AllHereAlwaysCounts, RunUndone)],
    );
    breaks(
        Bounds {
            excused: &[Stall],
            ..bounds
        },
        CommitShowsRovers,
    );
    breaks(
        Bounds {
            excused: &[CommitShowsRovers],
            ..bounds
        },
        Stall,
    );
}

/// With every rover there the fleet never stalls, and gives up only runs that nobody was told of.
#[test]
fn every_disk_is_lost_and_every_rover_comes() {
    let bounds = Bounds {
        relays: 0b111,
        voters: 0b111,
        rovers: 0b1,
        has_absentee: false,
        faults: &[(LostDisk, 3)],
        excused: &[RunUndone, CommitShowsRovers],
        ..FOUR
    };
    check(
        bounds,
        |_, it| it.is_recovered,
        &[(AllHereAlwaysCounts, ToldRunUndone)],
    );
}

/// The first commit shows that most rovers are on. One relay may be down by then.
#[test]
fn a_fleet_whose_rovers_voted_is_converted() {
    let bounds = Bounds {
        rovers: 0b111,
        is_converted: true,
        doomed: 0b1000,
        runs: 2,
        excused: &[CommitShowsRovers],
        ..FOUR
    };
    let controls = [
        (ConvertedAreBehind, Stall),
        (FirstNeedsNoRoverQuorum, RunUndone),
    ];
    check(bounds, |_, it| it.run == 2 && it.members != 0, &controls);
    breaks(
        Bounds {
            excused: &[],
            ..bounds
        },
        CommitShowsRovers,
    );
}

#[test]
fn disks_fail_after_a_conversion() {
    let faults = &[(OldDisk, 1), (LostDisk, 1)];
    let bounds = Bounds {
        rovers: 0b11,
        is_converted: true,
        has_absentee: false,
        faults,
        runs: 2,
        excused: &[CommitShowsRovers],
        ..FOUR
    };
    check(bounds, |_, it| it.run == 2 && it.members != 0, &[]);
}

/// One relay that is off and one that is behind leave no quorum, so it may stall.
#[test]
fn disks_fail_around_a_forced_change() {
    let bounds = Bounds {
        doomed: 0b1100,
        faults: &[(LostDisk, 1), (Restart, 1)],
        excused: &[Stall],
        ..FOUR
    };
    check(bounds, |_, it| it.is_forced, &[]);
}

#[test]
fn the_vote_is_forced_on_a_survivor() {
    let bounds = Bounds {
        doomed: 0b1110,
        ..FOUR
    };
    let controls = [
        (ForcesOverTheLiving, TwoResults),
        (ListsOnlyKnownRuns, RunUndone),
    ];
    check(
        bounds,
        |fleet, it| it.undoes & fleet.committed != 0,
        &controls,
    );
}

/// Relays that were only switched off must hear of the change before they hear each other.
#[test]
fn relays_come_back_after_the_vote_was_forced() {
    let bounds = Bounds {
        doomed: 0b1110,
        come_back: true,
        ..FOUR
    };
    breaks(bounds, TwoResults);
    let excused = &[TwoResults, RunUndone];
    check(
        Bounds { excused, ..bounds },
        |_, it| it.is_forced,
        &[(ForcedDoesNotOutrank, ForcedRunUndone)],
    );
}

#[test]
fn the_vote_is_forced_while_a_rival_change_moves_it() {
    let bounds = Bounds {
        relays: 0b111,
        voters: 0b011,
        next_voters: Some(0b100),
        doomed: 0b110,
        excused: &[Stall],
        ..FOUR
    };
    check(
        bounds,
        |_, it| it.is_forced,
        &[(ForcesOverTheOldQuorumOnly, TwoResults)],
    );
}
