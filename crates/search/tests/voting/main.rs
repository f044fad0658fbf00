//! Every history of a few relays that vote, checked with stateright. The core's `chain` says who is enough
//! for a proposal and a commit. `journal/relays-that-vote.md` has the rest of the rules.

mod fleet;
mod search;
mod story;

use search::{Case, Goal};
use story::Bounds;
use story::Breach::{self, *};
use story::Broken::*;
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
    dies_between_syncs: false,
    excused: &[],
    broken: None,
};

const COMMITS: Goal = |_, _| true;

/// A test for each row: what it changes in [`FOUR`], and a goal that some commit meets, in histories that have no
/// breach. Then come its controls, each with the breach that it must give: broken rules, and other bounds.
macro_rules! cases {
    ($($(#[$doc:meta])* $name:ident { $($bound:ident: $value:expr),* } reaches $goal:expr,
        [$($rule:ident => $breach:ident),*] $({ $($other:ident: $other_value:expr),* } => $other_breach:ident)*;
    )*) => {$(
        $(#[$doc])*
        #[test]
        fn $name() {
            let bounds = Bounds { $($bound: $value,)* ..FOUR };
            let (is_reached, states) = Case { bounds, goal: $goal }.search().expect("it is sound");
            println!("{states} states");
            assert!(is_reached, "no history reaches the goal");
            $(breaks(Bounds { broken: Some($rule), ..bounds }, $breach);)*
            $(breaks(Bounds { $($other: $other_value,)* ..bounds }, $other_breach);)*
        }
    )*};
}

#[test]
#[ignore = "deep"]
fn deep_any_disks_are_lost_beside_an_old_one() {
    let bounds = Bounds {
        rovers: 0b1,
        faults: &[(OldDisk, 1), (LostDisk, 4)],
        excused: &[CommitShowsRovers],
        ..FOUR
    };
    let goal: Goal = |_, it| it.is_recovered;
    assert!(Case { bounds, goal }.search().expect("it is sound").0);
}

#[track_caller]
fn breaks(bounds: Bounds, expected: Breach) {
    let goal = COMMITS;
    let Err((breach, history)) = Case { bounds, goal }.search() else {
        panic!("{:?} breaks nothing", bounds.broken);
    };
    println!("{:?} gives {breach:?} by {history:?}", bounds.broken);
    assert_eq!(breach, expected, "{:?}", bounds.broken);
}

cases! {
    an_old_disk_is_spared { relays: 0b111, voters: 0b111, faults: &[(OldDisk, 1)] }
        reaches COMMITS, [NoSpareDisk => RunUndone];

    relays_restart_in_any_run { faults: &[(Restart, 2)], runs: 4 } reaches |_, it| it.run == 4, [
        VotesUnsaved => RunUndone,
        EntersTwice => RunUndone,
        EntersInRunOfStart => RunUndone,
        BuildsOnOlderSnapshot => RunUndone,
        SnapshotIsNotCarried => Stall
    ];

    one_disk_is_old_and_another_is_lost {
        rovers: 0b1, faults: &[(OldDisk, 1), (LostDisk, 1), (Restart, 1)], excused: &[CommitShowsRovers]
    } reaches COMMITS, [BehindCounts => RunUndone]
        { broken: Some(MarksLackAncestors), faults: &[(OldDisk, 1), (LostDisk, 1)] } => RunUndone
        { excused: &[] } => CommitShowsRovers;

    /// One rover is off for good, and may be the only holder of the last commit.
    any_disks_are_lost_beside_an_old_one {
        rovers: 0b1, faults: &[(OldDisk, 1), (LostDisk, 4)], runs: 2, excused: &[CommitShowsRovers]
    } reaches |_, it| it.is_recovered, [
        AnyRelayIsAWitness => RunUndone,
        AllHereAlwaysCounts => RunUndone,
        VotesUnmarked => RunUndone
    ] { excused: &[] } => CommitShowsRovers;

    any_files_are_put_back_with_marks_or_none {
        rovers: 0b1, faults: &[(OldFiles, 3), (Restored, 3)], runs: 2, excused: &[CommitShowsRovers]
    } reaches |_, it| it.is_recovered, [BehindCounts => RunUndone, UnmarkedCounts => RunUndone];

    relays_die_between_their_syncs {
        rovers: 0b1, faults: &[(LostDisk, 2)], dies_between_syncs: true, runs: 2, excused: &[CommitShowsRovers]
    } reaches COMMITS, [];

    /// With no file lost, no run needs a rover.
    a_mark_never_names_what_is_not_saved { rovers: 0b1, faults: &[(Restart, 1)], dies_between_syncs: true, runs: 1 }
        reaches COMMITS, [] { broken: Some(MarksUnsaved), excused: &[CommitShowsRovers] } => Stall;

    two_stores_are_old { faults: &[(OldStore, 2)] } reaches COMMITS, [OneFile => RunUndone];

    the_vote_moves_to_other_relays { voters: 0b0011, next_voters: Some(0b1100), rovers: 0b1 }
        reaches |_, it| it.header.voters.epoch == 1,
        [NoJointStep => TwoResults, RoversAlwaysHandIn => CommitShowsRovers]
        { broken: Some(VoteMovesUncommitted), excused: &[CommitShowsRovers] } => TwoResults;

    the_vote_moves_while_disks_fail {
        voters: 0b0111, next_voters: Some(0b1110), rovers: 0b1, faults: &[(OldDisk, 1), (LostDisk, 1)], runs: 2,
        excused: &[CommitShowsRovers]
    } reaches |_, it| it.header.voters.epoch == 1, [];

    #[ignore = "deep"]
    deep_the_vote_moves_while_disks_fail_for_three_runs {
        voters: 0b0111, next_voters: Some(0b1110), rovers: 0b1, faults: &[(OldDisk, 1), (LostDisk, 1)],
        excused: &[CommitShowsRovers]
    } reaches |_, it| it.header.voters.epoch == 1, [];

    rovers_work_in_shifts { relays: 0b11, voters: 0b11, rovers: 0b11, failing_run: Some(2), runs: 4 }
        reaches |_, it| it.members == 0b10, [
            RoversVote => CommitShowsRovers,
            TrustsItsEntry => WrongOutcome,
            TellsUnsaved => WrongOutcome,
            LongProposalIsRefused => CommitShowsRovers,
            EmptyRunSteps => Stall,
            TakesAnyState => WrongState,
            NoRepeat => Stall,
            FailureLeavesNoState => Stall
        ];

    a_first_run_has_no_members { relays: 0b11, voters: 0b11, rovers: 0b11, failing_run: Some(2), runs: 1 }
        reaches |_, it| it.members == 0, [];

    a_rover_comes_and_goes_among_four_relays { rovers: 0b1 } reaches |_, it| it.run == 3 && it.members != 0, [];

    /// With the whole roster there the fleet never stalls, whatever is lost, as long as someone has the last commit.
    every_station_comes {
        rovers: 0b1, has_absentee: false, faults: &[(Restored, 4), (LostDisk, 2), (RoversDisk, 1)], runs: 2,
        excused: &[CommitShowsRovers]
    } reaches |_, it| it.is_recovered, [RoversAloneAreTheRoster => RunUndone, NoWholeRoster => Stall];

    /// The first commit shows that most rovers are on. One relay may be down by then.
    a_fleet_whose_rovers_voted_is_converted {
        rovers: 0b111, is_converted: true, doomed: 0b1000, runs: 2, excused: &[CommitShowsRovers]
    } reaches |_, it| it.run == 2 && it.members != 0,
        [ConvertedAreBehind => Stall, FirstNeedsNoRoverQuorum => RunUndone]
        { excused: &[] } => CommitShowsRovers;

    disks_fail_after_a_conversion {
        rovers: 0b11, is_converted: true, has_absentee: false, faults: &[(OldDisk, 1), (LostDisk, 1)], runs: 2,
        excused: &[CommitShowsRovers]
    } reaches |_, it| it.run == 2 && it.members != 0, [];

    /// One relay that is off and one that is behind leave no quorum, so it may stall.
    disks_fail_around_a_forced_change {
        doomed: 0b1100, rovers: 0b1, faults: &[(LostDisk, 1), (Restart, 1)], excused: &[Stall, CommitShowsRovers]
    } reaches |_, it| it.is_forced, [];

    the_vote_is_forced_on_a_survivor { doomed: 0b1110 } reaches |fleet, it| it.undoes & fleet.committed != 0,
        [ForcesOverTheLiving => TwoResults, ListsOnlyKnownRuns => RunUndone];

    /// Relays that were only switched off must hear of the change before they hear each other.
    relays_come_back_after_the_vote_was_forced { doomed: 0b1110, come_back: true, excused: &[TwoResults, RunUndone] }
        reaches |_, it| it.is_forced, [ForcedDoesNotOutrank => ForcedRunUndone]
        { excused: &[] } => TwoResults;

    the_vote_is_forced_while_a_rival_change_moves_it {
        relays: 0b111, voters: 0b011, next_voters: Some(0b100), doomed: 0b110, excused: &[Stall]
    } reaches |_, it| it.is_forced, [ForcesOverTheOldQuorumOnly => TwoResults];
}
