//! Which epoch a station keeps beside the one in force.

use super::Ancestors;
use crate::basics::serial::{issued_ms_of, number_of};
use crate::{Charter, Run, Serial, Trailer, serial_of};

/// A change can take force for so many runs after it was due, which is three hours at the usual period.
pub const RUNS_OF_GRACE: Run = 18;

/// What the rules need to know of a later epoch, once its signature is checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Successor {
    /// Its name.
    pub serial: Serial,
    /// It begins no sooner.
    pub not_before: Run,
    /// No proposal after this run is the first to name it, so it lapses if none has by then. A theft never does.
    pub last_run: Option<Run>,
    /// The epochs that it descends from.
    pub ancestors: Ancestors,
    /// Whether it shuts out hardware that was stolen.
    pub is_theft: bool,
    /// Whether it takes force with no commit, since the operator has given the vote to those who are left.
    pub is_forced: bool,
    /// Whether it has no fence.
    pub is_unfenced: bool,
    /// Its season.
    pub season: u32,
    /// It plays one run in so many.
    pub rest: Run,
}

/// How an epoch has come to a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// From the operator or in a run, for the fleet to take or leave.
    Offer,
    /// From a station that knows it to be committed.
    Beacon,
    /// From the operator, who gives it to every station or says that the others have it.
    Visit,
}

/// How far a pending epoch has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// The station passes it on, and a rival may still take its place.
    Offered,
    /// A run has committed it, or the operator says that it needs none.
    Committed,
}

/// The epoch that a station holds beside the one in force.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pending {
    /// Which it is.
    pub epoch: Successor,
    /// How far it has got.
    pub standing: Standing,
    /// A station that has none is silent once the epoch has begun.
    pub has_keys: bool,
}

/// What a station keeps through a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings {
    /// The epoch that it plays.
    pub in_force: Serial,
    /// Whether its hardware came with that epoch, which the fleet may never have begun.
    pub is_newcomer: bool,
    /// Whether that epoch went by hand, and so began by the clock, and the station has held no proposal of it.
    pub is_unproven: bool,
    /// The one that may follow.
    pub pending: Option<Pending>,
    /// The one that its last proposal names.
    pub named: Option<Serial>,
}

/// Why a station does not take an epoch. Each has the number of the epoch that stands in the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The station has this epoch behind it, or one of the same number.
    #[error("it does not come after epoch {0}, which this station has")]
    Superseded(u32),
    /// It was made for a fleet that is in another epoch.
    #[error("it does not follow from epoch {0}, which this station is in")]
    OtherParent(u32),
    /// A rival goes first.
    #[error("epoch {0} is to follow the one in force, and goes first")]
    Outranked(u32),
}

impl Successor {
    /// That of an announcement.
    pub fn of(charter: &Charter, trailer: &Trailer) -> Self {
        // Up to 0.15.0 no last run was signed.
        let rest = Run::from(trailer.rest.max(1));
        let grace = RUNS_OF_GRACE * rest;
        let may_lapse = !trailer.is_theft && !trailer.is_forced;
        Successor {
            serial: serial_of(charter.epoch, charter.issued_ms),
            not_before: charter.not_before,
            last_run: (trailer.last_run).or(may_lapse.then_some(charter.not_before + grace)),
            ancestors: trailer.ancestors.clone(),
            is_theft: trailer.is_theft,
            is_forced: trailer.is_forced,
            is_unfenced: charter.class.fence.is_none(),
            season: charter.season,
            rest,
        }
    }

    /// The last run that may name it, and commit without beginning it, where the `parent` has that season and rest.
    /// Later ones wait for its holders.
    ///
    /// No run does so with a theft, so any commit that names one shows that the thief is in no later run. A new
    /// season or period was signed for a time. Any other change is as good late, and so stops no bare quorum.
    pub fn deferred_through(&self, parent: (u32, Run)) -> Option<Run> {
        let is_timely = (self.season, self.rest) != parent;
        let last_run = self.last_run.filter(|_| is_timely);
        (!self.is_theft).then_some(last_run.unwrap_or(Run::MAX))
    }

    /// The greater goes first.
    fn rank(&self) -> (bool, bool, Serial) {
        (self.is_forced, self.is_theft, self.serial)
    }

    /// Its standing, when it has just come from that `source`.
    pub fn standing(&self, source: Source) -> Standing {
        match source {
            Source::Offer if !self.is_forced => Standing::Offered,
            _ => Standing::Committed,
        }
    }
}

impl Holdings {
    /// Decides on a `new` epoch. If it is taken, it is the pending one from now on, with this standing,
    /// and the driver erases any other.
    pub fn admit(&self, new: &Successor, source: Source) -> Result<Standing, Refusal> {
        let (own, standing) = (number_of(self.in_force), new.standing(source));
        if number_of(new.serial) <= own {
            return Err(Refusal::Superseded(own));
        }
        let follows = match source {
            // It takes a rival of its own epoch only to know that it is shut out.
            Source::Beacon if self.is_newcomer => true,
            // The fleet may have gone on without that round, and nothing is undone by leaving it.
            Source::Visit if self.is_unproven => true,
            _ if standing == Standing::Offered => new.ancestors.end_in(self.in_force),
            _ => !new.ancestors.leave_out(self.in_force),
        };
        let held = self.pending.as_ref();
        if let Some(same) = held.filter(|it| it.epoch.serial == new.serial) {
            return Ok(standing.max(same.standing));
        }
        if !follows {
            return Err(Refusal::OtherParent(own));
        }
        let Some(held) = held else {
            return Ok(standing);
        };
        let (other, is_committed) = (&held.epoch, held.standing == Standing::Committed);
        let (number, is_ancestor) = (number_of(other.serial), other.ancestors.have(new.serial));
        let rank = |it: &Successor| (self.named == Some(it.serial), it.rank());
        match source {
            _ if standing == Standing::Offered && (is_committed || rank(new) < rank(other)) => {
                Err(Refusal::Outranked(number))
            }
            // The station may lack those keys only because it has missed this epoch.
            Source::Visit if is_ancestor && !held.has_keys => Ok(standing),
            // A stolen operator key can sign any number, so the operator's latest word counts.
            Source::Visit
                if is_committed && issued_ms_of(new.serial) < issued_ms_of(other.serial) =>
            {
                Err(Refusal::Superseded(number))
            }
            Source::Beacon if is_ancestor => Err(Refusal::Superseded(number)),
            Source::Offer | Source::Beacon
                if other.is_forced
                    && new.rank() < other.rank()
                    && !new.ancestors.have(other.serial) =>
            {
                Err(Refusal::Outranked(number))
            }
            _ => Ok(standing),
        }
    }
}
