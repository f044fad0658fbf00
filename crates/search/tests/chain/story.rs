//! The bounds of one check: the epochs that the operator wants, and what may go wrong.

use quiet_mesh_core::StationId;

/// A set of machines, by their places in [`Story::machines`].
pub type Set = u8;

pub fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..Set::BITS as usize).filter(move |it| set >> it & 1 == 1)
}

pub fn set_of(members: impl Iterator<Item = usize>) -> Set {
    members.fold(0, |set, it| set | 1 << it)
}

pub fn subsets(set: Set) -> impl Iterator<Item = Set> + Clone {
    (0..=set).filter(move |it| it & !set == 0)
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Each epoch's rovers, a letter for each machine. `D` is other hardware for the id of `d`. Marks:
    /// `+` a period of two ticks, `*` a new season, `!` a new era, `~` made by an earlier release,
    /// and `?` made with every earlier epoch ruled out.
    pub epochs: &'static [&'static str],
    pub ticks: i128,
    /// The ticks from the making of an epoch to its start that the operator may choose.
    pub leads: &'static [i128],
    /// Whether a station may hear of an epoch before its start. That only makes it change over in time,
    /// as it does if it hears at the start.
    pub hears_early: bool,
    /// Stores that are lost or put back, and known to be.
    pub lost_stores: u8,
    /// Whether their marks may go with them.
    pub loses_marks: bool,
    /// Whole machines that are put back, unnoticed.
    pub images: u8,
    /// If set, nothing fails, and every machine that is on is given each epoch. The machines that it names
    /// stay in their crates for any time.
    pub calm: Option<&'static str>,
    pub broken: Option<Broken>,
}

/// A rule that is left out, or an assumption that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    NoOldQuorum,
    NewVotersNeedNotVote,
    VotersMoveUnproven,
    SecondChangeAtOnce,
    VotersMoveAtOnce,
    VotersMoveAtABareQuorum,
    NewHardwareHasOldVotes,
    ReturningHardwareHasAllVotes,
    NoSnapshotMeansOwnVoters,
    BehindRoversCount,
    UnmarkedRoversCount,
    MarksGoBackWithStores,
    EntriesAreForgotten,
    EndorsementsAreForgotten,
    ErasAreEqual,
    SeasonsFall,
    AnyRosterMayFollow,
    ReleasedEpochsNeedOwnQuorum,
    LaterEpochSupersedes,
    BeaconKeepsTheEpochsCalendar,
    BeaconNonceIsTheRun,
    NumberGivenTwice,
}

/// [`Bounds`], with its letters read.
#[derive(Debug)]
pub struct Story {
    pub bounds: Bounds,
    /// Those that are in the same epochs stand together.
    pub machines: Vec<char>,
    /// For each machine, the epochs that it is in, and a bit for its crate.
    pub kinds: Vec<u32>,
    pub rosters: Vec<Set>,
}

impl Story {
    pub fn new(bounds: Bounds) -> Self {
        let texts = || bounds.epochs.iter().chain(&bounds.calm);
        let kind =
            |it: char| texts().fold(0, |kind, text| kind << 1 | u32::from(text.contains(it)));
        let mut machines = Vec::from_iter(
            bounds
                .epochs
                .concat()
                .chars()
                .filter(|it| it.is_alphabetic()),
        );
        machines.sort_by_key(|&it| (!kind(it), it));
        machines.dedup();
        let mut story = Story {
            bounds,
            kinds: machines.iter().map(|&it| kind(it)).collect(),
            machines,
            rosters: Vec::new(),
        };
        story.rosters = bounds.epochs.iter().map(|it| story.set(it)).collect();
        story
    }

    pub fn set(&self, letters: &str) -> Set {
        set_of((0..self.machines.len()).filter(|&it| letters.contains(self.machines[it])))
    }

    pub fn id(&self, machine: usize) -> StationId {
        self.machines[machine].to_ascii_lowercase() as StationId - StationId::from(b'a')
    }

    pub fn ids(&self, set: Set) -> impl Iterator<Item = StationId> + Clone {
        members(set).map(|it| self.id(it))
    }

    pub fn is_marked(&self, epoch: usize, mark: char) -> bool {
        self.bounds.epochs[epoch].contains(mark)
    }

    pub fn era(&self, epoch: usize) -> usize {
        (0..=epoch).filter(|&it| self.is_marked(it, '!')).count()
    }

    pub fn breaks(&self, rule: Broken) -> bool {
        self.bounds.broken == Some(rule)
    }
}
