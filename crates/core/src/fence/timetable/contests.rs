//! The blocks in which rovers hand in their rows: how many there are, of which kinds, and under which laws.
//!
//! A cell hears a rover that it does not know of once in about seven slots, and one that it can name once in under
//! three. The run's rows are hardly longer than a name, so they go in the contests themselves. The window's are
//! long, and the run has just shown who is in each cell. So there each listener **polls** those that it knows, and
//! any other **knocks** with a frame that has only its name.

use super::law::Law;
use super::load::{LEAST_CROWD, Load};
use super::shape::Shape;
use crate::wire::SHORT_TAG_LEN;

/// The rounds of a contest between two echoes.
pub(crate) const ROUNDS: usize = 16;

/// Every fence allows for two contests of this length.
const QUICK_CONTEST_NS: u64 = 220_000_000;

/// A camp has two cells, or one and a half beside a listener that is down. A fleet of more camps than this counts
/// on that. In any other, one cell has time for a whole crowd.
const FEW_CAMPS: f64 = 13.0;

/// A cell has time for so many frames beyond its share of a crowd.
const SPARE_FRAMES: f64 = 4.0;

/// The rovers of a crowd that speak at the ceiling. With fewer the callers take their rounds, and
/// with more the law wastes rounds on collisions.
const SPEAKERS: f64 = 3.0;

/// Which contest is the [hail](Contest::Hail), and its rounds. A lone rover is heard in 99 of 100.
const HAIL: usize = 1;
const HAIL_ROUNDS: usize = 12;

/// Who may speak in one contest, and what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contest {
    /// Any rover offers its row.
    Open,
    /// Only one with an announcement for the fence does. Posts hear when a change takes force, so no crowd may keep
    /// that rover from a reservation.
    Hail,
    /// Any rover that no listener knows of gives its name.
    Knocks,
    /// Those that the last echo has named send their rows, each in its own turns.
    Poll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Contests {
    rovers: u32,
    callers: u32,
    /// The rovers in one cell that the ceiling allows for.
    contenders: usize,
    /// The contests that any rover may enter, and the rounds of each.
    open: usize,
    rounds: usize,
    has_hail: bool,
    /// The same for the polls.
    polls: usize,
    poll_rounds: usize,
}

impl Contests {
    pub fn new(shape: Shape, load: Load, reservations: usize) -> Contests {
        let mut it = Contests {
            rovers: load.rovers as u32,
            callers: shape.callers as u32,
            contenders: reservations,
            open: 0,
            rounds: ROUNDS.saturating_sub(load.fewer_rounds.into()).max(1),
            has_hail: load.has_hail(),
            polls: 0,
            poll_rounds: 0,
        };
        let crowd = reservations.max(LEAST_CROWD) as f64;
        let camps = load.rovers as f64 / crowd;
        // A fence with no callers lends nothing.
        let cells = (camps / FEW_CAMPS).clamp(1.0, if shape.callers > 1 { 1.5 } else { 1.0 });
        if load.is_window {
            let slots = (crowd + margin(crowd, camps)) * Law::poll(it.callers).slots_a_frame();
            let slots = libm::ceil(slots) as usize;
            // Long frames must not make an invitation last longer than a fence allows.
            let round_ns = |len| shape.colours as u64 * load.radio.slot_ns(len + SHORT_TAG_LEN);
            let most_ns = (ROUNDS as u64 * round_ns(16)).max(QUICK_CONTEST_NS);
            let most = ((most_ns / round_ns(load.longest_row + 8)) as usize).clamp(1, ROUNDS);
            it.polls = slots.div_ceil(most);
            it.poll_rounds = slots.div_ceil(it.polls);
            // Half of a camp knocks if one of its listeners has died since the run. A fleet of few has time for a whole one.
            let share = 1.0 / (2.0 * cells - 1.0);
            it.contenders = libm::ceil(share * reservations as f64) as usize;
            it.open = it.enough_for(share * crowd / cells + margin(share * crowd, camps));
        } else {
            let [least, most] = [cells, 1.0].map(|cells| {
                it.enough_for((crowd / cells).max(LEAST_CROWD as f64) + margin(crowd, camps))
            });
            it.open = most.min(least + usize::from(load.more_contests));
        }
        it
    }

    /// The open contests in which a cell hears so many `frames`.
    fn enough_for(&self, frames: f64) -> usize {
        let slots = frames * self.law_at(0.5).slots_a_frame();
        libm::ceil(slots / self.rounds as f64) as usize
    }

    pub fn count(&self) -> usize {
        self.open + usize::from(self.has_hail) + self.polls
    }

    pub fn kind(&self, nth: usize) -> Contest {
        match self.polls {
            0 if self.has_hail && nth == HAIL => Contest::Hail,
            0 => Contest::Open,
            _ if self.knocks_before(nth + 1) > self.knocks_before(nth) => Contest::Knocks,
            _ => Contest::Poll,
        }
    }

    /// A listener may die at any time, so they are spread among the polls. The last quarter of those are left for
    /// the last to knock.
    fn knocks_before(&self, nth: usize) -> usize {
        let span = self.count() - self.polls.div_ceil(4);
        (nth * self.open).div_ceil(span).min(self.open)
    }

    pub fn rounds(&self, nth: usize) -> usize {
        match self.kind(nth) {
            Contest::Open | Contest::Knocks => self.rounds,
            Contest::Hail => self.rounds.min(HAIL_ROUNDS),
            Contest::Poll => self.poll_rounds,
        }
    }

    /// The rovers that an echo names for a poll. That is twice its usual turns, since a listener may borrow as many.
    pub fn polled(&self) -> usize {
        let turns = self.poll_rounds as f64 / Law::poll(self.callers).slots_a_frame();
        2 * libm::ceil(turns) as usize
    }

    /// The ceiling rises as a full crowd would dwindle.
    pub fn law(&self, nth: usize) -> Law {
        let left = |done: usize, of: usize| 1.0 - (done as f64 + 0.5) / of as f64;
        match self.kind(nth) {
            Contest::Open => self.law_at(left(nth, self.count())),
            Contest::Knocks => self.law_at(left(self.knocks_before(nth), self.open)),
            Contest::Hail | Contest::Poll => Law::poll(self.callers),
        }
    }

    /// With this share of the contenders `left`.
    fn law_at(&self, left: f64) -> Law {
        let ceiling = (SPEAKERS / (left * self.contenders as f64)).min(1.0);
        Law::contest(self.rovers, self.callers, ceiling)
    }
}

/// The spare turns of a cell with a full crowd. A fleet of a few camps may need every rover of one that
/// has a single cell. Many camps average out, and most of them share themselves between two.
fn margin(crowd: f64, camps: f64) -> f64 {
    SPARE_FRAMES + (7.0 - camps / 2.0).clamp(0.55, 3.0) * libm::sqrt(crowd)
}
