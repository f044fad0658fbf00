//! What may happen in one case, and what would be wrong.

/// Relays or rovers, a bit each.
pub type Set = u8;

pub fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |it| set >> it & 1 == 1)
}

pub fn subsets(set: Set) -> impl Iterator<Item = Set> + Clone {
    (0..=set).filter(move |it| it & !set == 0)
}

/// Any station may miss any frame, so every cut is among the histories of every case.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub relays: Set,
    pub rovers: Set,
    /// Whether the roster has one more rover, which never comes.
    pub has_absentee: bool,
    pub runs: u8,
    /// Those that vote at first, and those to which an ordinary change may move the vote.
    pub voters: Set,
    pub next_voters: Option<Set>,
    /// Whether rovers voted until now.
    pub is_converted: bool,
    /// The relays that may be lost together, after which the vote may be forced on the others.
    pub doomed: Set,
    /// Whether those may come back, knowing nothing of that.
    pub come_back: bool,
    /// The run in which an algorithm fails.
    pub failing_run: Option<u8>,
    /// At most so many of each.
    pub faults: &'static [(Fault, u8)],
    /// Whether a relay may also die after it has saved a proposal, and before it has marked that.
    pub dies_between_syncs: bool,
    /// What the case is known not to give.
    pub excused: &'static [Breach],
    pub broken: Option<Broken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    Restart,
    /// Both files are gone. The mark stays.
    LostDisk,
    /// The store is put back by one save, but not the second file.
    OldStore,
    /// Both are put back, to any earlier save. The mark stays.
    OldFiles,
    /// The same with no mark, as on a new card.
    Restored,
    /// The whole disk is put back to any earlier save, so nothing shows it. The bound holds between two commits.
    OldDisk,
    /// A rover loses its snapshot.
    RoversDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    TwoResults,
    /// A commit does not build on an earlier one, and no forced change lists that. Where the bounds let a relay
    /// lose its snapshot, it may pass over idle runs. So those cases need a rover.
    RunUndone,
    /// The same for a commit of the forced voters.
    ForcedRunUndone,
    /// A rover tells another outcome than the proposal's, or than it has told before.
    WrongOutcome,
    /// A result rests on the state of another history.
    WrongState,
    /// The same relays commit with some rovers, and not with others.
    CommitShowsRovers,
    /// Three calm runs do not count a rover, though a quorum has marks and somebody there holds what those name.
    Stall,
}

/// A rule that is left out, after the number that the journal gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    // 1
    NoSpareDisk,
    NoJointStep,
    VoteMovesUncommitted,
    // 2
    VotesUnsaved,
    OneFile,
    BehindCounts,
    UnmarkedCounts,
    VotesUnmarked,
    MarksLackAncestors,
    MarksUnsaved,
    NoWholeRoster,
    EntersTwice,
    EntersInRunOfStart,
    // 3
    RoversVote,
    TrustsItsEntry,
    TellsUnsaved,
    // 4
    LongProposalIsRefused,
    EmptyRunSteps,
    // 5
    BuildsOnOlderSnapshot,
    SnapshotIsNotCarried,
    // 6
    TakesAnyState,
    NoRepeat,
    FailureLeavesNoState,
    // 11
    ConvertedAreBehind,
    FirstNeedsNoRoverQuorum,
    // Forcing
    ForcesOverTheLiving,
    ForcedDoesNotOutrank,
    ListsOnlyKnownRuns,
    // Release 0.15.0.
    AnyRelayIsAWitness,
    RoversAloneAreTheRoster,
    // The design as it was first written. The check found these wanting.
    AllHereAlwaysCounts,
    RoversAlwaysHandIn,
    ForcesOverTheOldQuorumOnly,
}
