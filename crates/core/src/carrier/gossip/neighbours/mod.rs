//! Chooses the entries that go in each frame, from what the neighbours' frames have shown.

mod fill;
mod packer;

use alloc::vec::Vec;

use crate::basics::set::StationSet;
use crate::carrier::gossip::frames::{CallSign, Sample, hint};
use crate::carrier::gossip::table::Table;
use crate::{Fleet, Slot, StationId};

/// An entry this many laps old, and half a lap for each neighbour, has reached every neighbour that
/// is going to get it unasked.
const SPREAD_LAPS: Slot = 10;

/// With fewer neighbours than this, each is heard often.
const CROWD: usize = 16;

/// A deaf neighbour counts in one lap of this many, since it may yet hear again.
const DEAF_LAPS: Slot = 8;

/// What one neighbour is known to hold.
#[derive(Clone)]
pub(crate) struct Neighbour {
    pub heard_at: Slot,
    first_heard_at: Slot,
    /// Its table's size and hint.
    pub table: (usize, u32),
    /// The hint of the table, if it was this station's too when it was last heard.
    in_step_at: Option<u32>,
    has: StationSet,
    /// Entries that it lacked well after this station had them.
    overdue: StationSet,
    /// About how many such entries there were when it was last heard.
    behind: usize,
    /// The entries that came from it.
    gave: StationSet,
}

#[derive(Clone)]
struct Arrival {
    id: StationId,
    slot: Slot,
    /// The table's hint just after.
    hint: u32,
}

#[derive(Clone)]
pub(crate) struct Neighbours {
    stations: usize,
    lap: Slot,
    most_neighbours: usize,
    /// The call sign of each of `known`, kept apart to be searched quickly.
    signs: Vec<CallSign>,
    known: Vec<Neighbour>,
    arrivals: Vec<Arrival>,
    /// The first so many arrivals have had time to spread, and are in `spread`.
    spread_len: usize,
    spread: StationSet,
    /// Stations for which two different entries have been seen. Known-sets do not show those.
    disputed: StationSet,
    /// Entries that have been seen at no neighbour but the one that they came from.
    unechoed: StationSet,
}

impl Neighbours {
    pub fn new(fleet: &Fleet) -> Self {
        let stations = fleet.class().stations;
        Neighbours {
            stations,
            lap: fleet.timing().lap_slots,
            most_neighbours: 2 * fleet.class().max_degree.clamp(16, 128),
            signs: Vec::new(),
            known: Vec::new(),
            arrivals: Vec::new(),
            spread_len: 0,
            spread: StationSet::new(stations),
            disputed: StationSet::new(stations),
            unechoed: StationSet::new(stations),
        }
    }

    /// How long a silent neighbour still counts. Each of k is heard about once in k laps.
    pub fn memory(&self) -> Slot {
        (4 * self.signs.len() as Slot + 8) * self.lap
    }

    /// The neighbours that have been heard lately. One that has long had no entry but its own is deaf,
    /// and would take most frames to the end of the run.
    pub fn live(&self, slot: Slot) -> impl Iterator<Item = &Neighbour> {
        let is_lately = move |at: Slot| at + self.memory() > slot;
        let tries_the_deaf = (slot / self.lap).is_multiple_of(DEAF_LAPS);
        self.known.iter().filter(move |it| {
            let is_deaf = it.table.0 <= 1 && !is_lately(it.first_heard_at);
            is_lately(it.heard_at) && (tries_the_deaf || !is_deaf)
        })
    }

    /// The neighbours heard in this run.
    pub fn degree(&self) -> usize {
        self.known.len()
    }

    pub fn is_crowded(&self) -> bool {
        self.degree() >= CROWD
    }

    /// Notes a frame from `sign`, and returns the neighbour's place for the calls below.
    pub fn heard(&mut self, sign: CallSign, slot: Slot) -> usize {
        let spread_slots = (SPREAD_LAPS + self.degree() as Slot / 2) * self.lap;
        while let Some(arrival) = self.arrivals.get(self.spread_len)
            && arrival.slot + spread_slots < slot
        {
            self.spread.insert(arrival.id);
            self.spread_len += 1;
        }
        let place = self.signs.iter().position(|&known| known == sign);
        let index = place.unwrap_or_else(|| {
            let stalest = (0..self.signs.len()).min_by_key(|&index| self.known[index].heard_at);
            if let Some(stalest) = stalest.filter(|_| self.signs.len() == self.most_neighbours) {
                self.signs.swap_remove(stalest);
                self.known.swap_remove(stalest);
            }
            self.signs.push(sign);
            self.known.push(Neighbour {
                heard_at: slot,
                first_heard_at: slot,
                table: (0, 0),
                in_step_at: None,
                has: StationSet::new(self.stations),
                overdue: StationSet::new(self.stations),
                behind: 0,
                gave: StationSet::new(self.stations),
            });
            self.known.len() - 1
        });
        self.known[index].heard_at = slot;
        index
    }

    /// Notes the size and hint of a neighbour's table. If this station's was once the same, that
    /// says all that the neighbour holds.
    pub fn note_table(&mut self, neighbour: usize, theirs: (usize, u32), table: &Table) {
        let neighbour = &mut self.known[neighbour];
        neighbour.table = theirs;
        let (len, their_hint) = theirs;
        let is_ours = theirs == (table.len(), hint(table.digest()));
        if core::mem::replace(&mut neighbour.in_step_at, is_ours.then_some(their_hint))
            == Some(their_hint)
            && is_ours
        {
            return;
        }
        let newer = table.len().saturating_sub(len);
        let split = self.arrivals.len().saturating_sub(newer);
        let (older, newer) = self.arrivals.split_at(split);
        let our_hint = match newer {
            [] => Some(hint(table.digest())),
            _ => older.last().map(|arrival| arrival.hint),
        };
        if our_hint == Some(their_hint) {
            neighbour.has.0.clone_from(&table.present().0);
            neighbour.overdue.0.clear();
            for arrival in newer {
                neighbour.has.remove(arrival.id);
                if self.spread.contains(arrival.id) {
                    neighbour.overdue.insert(arrival.id);
                }
            }
            neighbour.behind = neighbour.overdue.len();
            self.unechoed -= &neighbour.has.without(&neighbour.gave);
        }
        let spread = table
            .len()
            .saturating_sub(self.arrivals.len() - self.spread_len);
        neighbour.behind = neighbour.behind.max(spread.saturating_sub(len));
    }

    pub fn note_sample(&mut self, neighbour: usize, sample: &Sample, table: &Table) {
        let neighbour = &mut self.known[neighbour];
        let mut ours = self.spread.and(table.present());
        let spread = ours.len();
        ours &= &sample.asked;
        let asked_of = ours.len();
        ours -= &sample.held;
        neighbour.has -= &sample.asked;
        neighbour.has |= &sample.held;
        neighbour.overdue -= &sample.asked;
        neighbour.overdue |= &ours;
        self.unechoed -= &sample.held.without(&neighbour.gave);
        let estimate = ours.len() * spread / asked_of.max(1);
        // A small sample can miss a backlog, so an estimate falls gradually.
        neighbour.behind = estimate.max((estimate + neighbour.behind) * 2 / 5);
    }

    #[inline]
    pub fn note_entry(&mut self, neighbour: usize, id: StationId) {
        let neighbour = &mut self.known[neighbour];
        neighbour.has.insert(id);
        neighbour.overdue.remove(id);
        if !neighbour.gave.contains(id) {
            self.unechoed.remove(id);
        }
    }

    pub fn note_source(&mut self, neighbour: usize, id: StationId) {
        self.known[neighbour].gave.insert(id);
    }

    /// Notes an entry that has just gone into `table`.
    pub fn arrived(&mut self, id: StationId, slot: Slot, table: &Table) {
        self.unechoed.insert(id);
        // Twice the roster is room for every entry and an update of each.
        if self.arrivals.len() < 2 * self.stations {
            let hint = hint(table.digest());
            self.arrivals.push(Arrival { id, slot, hint });
        }
    }

    /// Notes that some neighbour holds another entry for `id` than this station does.
    pub fn dispute(&mut self, id: StationId) {
        self.disputed.insert(id);
        for neighbour in &mut self.known {
            neighbour.has.remove(id);
            neighbour.in_step_at = None;
        }
    }
}
