//! Which epoch a station keeps beside the one in force.

use core::cmp::Reverse;

use super::Ancestors;
use crate::rekey::serial::{issued_ms_of, number_of};
use crate::{Charter, Run, Serial, Trailer, serial_of};

/// What the rules need to know of a later epoch, once its signature is checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Successor {
    /// Its name.
    pub serial: Serial,
    /// It begins no sooner.
    pub first_run: Run,
    /// The epochs that it descends from.
    pub ancestors: Ancestors,
    /// Whether it shuts out hardware that was stolen.
    pub is_theft: bool,
    /// Where in the period its runs start. A new timetable or fence moves that.
    pub shift_ns: i64,
    /// It plays one run in so many.
    pub rest: Run,
}

/// How an epoch has come to a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// From the operator or in a run, for the fleet to take or leave.
    Offer,
    /// From a station that is in it.
    Beacon,
    /// From the operator, who gives it to every station or says that the others have it.
    Visit,
}

/// How far a pending epoch has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// The station passes it on, and a rival may still take its place.
    Offered,
    /// It begins with its first run, or at once if that is past.
    Confirmed,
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
    /// The one that may follow.
    pub pending: Option<Pending>,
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
    /// A rival is confirmed, or starts with the next run.
    #[error("epoch {0} is about to begin")]
    Busy(u32),
}

impl Source {
    /// That of an epoch which has come this way.
    pub fn standing(self) -> Standing {
        match self {
            Source::Offer => Standing::Offered,
            Source::Beacon | Source::Visit => Standing::Confirmed,
        }
    }
}

impl Successor {
    /// That of an announcement.
    pub fn of(charter: &Charter, trailer: &Trailer) -> Self {
        Successor {
            serial: serial_of(charter.epoch, charter.issued_ms),
            first_run: charter.first_run,
            ancestors: trailer.ancestors.clone(),
            is_theft: trailer.is_theft,
            shift_ns: charter.shift_ns,
            rest: trailer.rest.max(1).into(),
        }
    }

    /// The greater goes first. A theft always does. Otherwise the one that is due sooner has had longer to
    /// spread, and may have begun beyond a break, so a rival that is signed when it is late cannot take its place.
    fn rank(&self) -> impl Ord {
        (self.is_theft, Reverse(self.first_run), self.serial)
    }
}

impl Holdings {
    /// Decides on a `new` epoch during `run`. If it is taken, it is the pending one from now on, with this
    /// standing, and the driver erases any other.
    pub fn admit(&self, new: &Successor, source: Source, run: Run) -> Result<Standing, Refusal> {
        let own = number_of(self.in_force);
        if number_of(new.serial) <= own {
            return Err(Refusal::Superseded(own));
        }
        let standing = source.standing();
        let follows = match source {
            Source::Offer => new.ancestors.end_in(self.in_force),
            // It takes a rival of its own epoch only to know that it is shut out.
            Source::Beacon if self.is_newcomer => true,
            Source::Beacon | Source::Visit => !new.ancestors.leave_out(self.in_force),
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
        let (other, is_confirmed) = (&held.epoch, held.standing == Standing::Confirmed);
        let (number, is_ancestor) = (number_of(other.serial), other.ancestors.have(new.serial));
        match source {
            // In its last run some stations have confirmed it, and others are about to.
            Source::Offer if is_confirmed || other.first_run == run + 1 => {
                Err(Refusal::Busy(number))
            }
            Source::Offer if new.rank() < other.rank() => Err(Refusal::Outranked(number)),
            // The station may lack those keys only because it has missed this epoch.
            Source::Visit if is_ancestor && !held.has_keys => Ok(standing),
            // A stolen operator key can sign any number, so the operator's latest word counts.
            Source::Visit
                if is_confirmed && issued_ms_of(new.serial) < issued_ms_of(other.serial) =>
            {
                Err(Refusal::Superseded(number))
            }
            Source::Beacon if is_ancestor => Err(Refusal::Superseded(number)),
            _ => Ok(standing),
        }
    }
}
