//! Chooses the entries that go in each frame, from what the neighbours' frames have shown.

use crate::entry::Entry;
use crate::frame::{FrameWriter, Report, hint};
use crate::set::StationSet;
use crate::table::Table;
use crate::{Fleet, Slot, StationId};

/// An entry this many laps old has reached every neighbour that is going to get it unasked.
const SPREAD_LAPS: Slot = 10;

/// A neighbour that is overdue this many entries lacks the newer ones too.
const FAR_BEHIND: usize = 8;

/// What one neighbour is known to hold.
#[derive(Clone)]
pub(crate) struct Neighbour {
    id: StationId,
    pub heard_at: Slot,
    /// Its table's size and hint, or none if it has said only that it lacks a proposed table.
    pub table: Option<(usize, u32)>,
    has: StationSet,
    /// Entries that it lacked well after this station had them.
    overdue: StationSet,
}

#[derive(Clone)]
struct Arrival {
    id: StationId,
    slot: Slot,
    /// The table's hint just after.
    hint: u32,
}

#[derive(Clone)]
pub(crate) struct Gossip {
    stations: usize,
    lap: Slot,
    most_neighbours: usize,
    neighbours: Vec<Neighbour>,
    arrivals: Vec<Arrival>,
    /// The first so many arrivals have had time to spread, and are in `spread`.
    spread_len: usize,
    spread: StationSet,
    /// Stations for which two different entries have been seen. Known-sets do not show those.
    disputed: StationSet,
}

impl Gossip {
    pub fn new(fleet: &Fleet) -> Self {
        let stations = fleet.class().stations;
        Gossip {
            stations,
            lap: fleet.timing().lap_slots,
            most_neighbours: 2 * fleet.class().max_degree.clamp(16, 128),
            neighbours: Vec::new(),
            arrivals: Vec::new(),
            spread_len: 0,
            spread: StationSet::new(stations),
            disputed: StationSet::new(stations),
        }
    }

    /// The neighbours that have been heard lately. Each of k is heard about once in k laps.
    pub fn live(&self, slot: Slot) -> impl Iterator<Item = &Neighbour> {
        let patience = (4 * self.neighbours.len() as Slot + 8) * self.lap;
        let neighbours = self.neighbours.iter();
        neighbours.filter(move |neighbour| neighbour.heard_at + patience > slot)
    }

    pub fn is_known_elsewhere(&self, id: StationId) -> bool {
        self.neighbours.iter().any(|it| it.has.contains(id))
    }

    /// Notes a frame from `id`, and returns the neighbour's place for the calls below.
    pub fn heard(&mut self, id: StationId, slot: Slot) -> usize {
        while let Some(arrival) = self.arrivals.get(self.spread_len)
            && arrival.slot + SPREAD_LAPS * self.lap < slot
        {
            self.spread.insert(arrival.id);
            self.spread_len += 1;
        }
        let known = self.neighbours.iter().position(|it| it.id == id);
        let index = known.unwrap_or_else(|| {
            if self.neighbours.len() == self.most_neighbours {
                self.neighbours
                    .sort_by_key(|it| std::cmp::Reverse(it.heard_at));
                self.neighbours.pop();
            }
            self.neighbours.push(Neighbour {
                id,
                heard_at: slot,
                table: None,
                has: StationSet::new(self.stations),
                overdue: StationSet::new(self.stations),
            });
            self.neighbours.len() - 1
        });
        self.neighbours[index].heard_at = slot;
        index
    }

    /// Notes the size and hint of a neighbour's table. If this station's was once the same, that
    /// says all that the neighbour holds.
    pub fn note_table(&mut self, neighbour: usize, theirs: Option<(usize, u32)>, table: &Table) {
        let neighbour = &mut self.neighbours[neighbour];
        let before = std::mem::replace(&mut neighbour.table, theirs);
        let Some((len, their_hint)) = theirs else {
            return;
        };
        let newer = table.len().saturating_sub(len);
        let split = self.arrivals.len().saturating_sub(newer);
        let (older, newer) = self.arrivals.split_at(split);
        let our_hint = match newer {
            [] => Some(hint(table.digest())),
            _ => older.last().map(|arrival| arrival.hint),
        };
        if our_hint == Some(their_hint) {
            neighbour.has.words.copy_from_slice(&table.present().words);
            neighbour.overdue.words.fill(0);
            for arrival in newer {
                neighbour.has.remove(arrival.id);
                if self.spread.contains(arrival.id) {
                    neighbour.overdue.insert(arrival.id);
                }
            }
        } else if before.is_some_and(|(before, _)| len < before / 2) {
            // It has restarted.
            neighbour.has.words.fill(0);
            neighbour.overdue.words.copy_from_slice(&self.spread.words);
        }
    }

    /// Notes word `index` of a neighbour's known-set.
    pub fn note_word(&mut self, neighbour: usize, index: usize, word: u64) {
        let neighbour = &mut self.neighbours[neighbour];
        neighbour.has.words[index] = word;
        neighbour.overdue.words[index] = self.spread.words[index] & !word;
    }

    #[inline]
    pub fn note_entry(&mut self, neighbour: usize, id: StationId) {
        let neighbour = &mut self.neighbours[neighbour];
        neighbour.has.insert(id);
        neighbour.overdue.remove(id);
    }

    /// Notes an entry that has just gone into `table`.
    pub fn arrived(&mut self, id: StationId, slot: Slot, table: &Table) {
        // Twice the roster is room for every entry and an update of each.
        if self.arrivals.len() < 2 * self.stations {
            let hint = hint(table.digest());
            self.arrivals.push(Arrival { id, slot, hint });
        }
    }

    /// Notes that some neighbour holds another entry for `id` than this station does.
    pub fn dispute(&mut self, id: StationId) {
        self.disputed.insert(id);
        for neighbour in &mut self.neighbours {
            neighbour.has.remove(id);
        }
    }

    /// Fills the rest of a frame: news first, then what one neighbour has missed.
    pub fn fill(
        &self,
        writer: &mut FrameWriter<'_>,
        table: &Table,
        report: Report,
        slot: Slot,
        draws: [u64; 3],
    ) {
        let mut wanted = StationSet::new(self.stations);
        let mut behind = Vec::new();
        let mut differs = false;
        for neighbour in self.live(slot) {
            wanted.merge(&neighbour.has, |wanted, has| wanted | !has);
            behind.push((neighbour.overdue.len(), neighbour));
            differs |= neighbour
                .table
                .is_some_and(|(len, hint)| len >= report.len && hint != report.hint);
        }
        // A station may be heard by one that it does not hear.
        for arrival in &self.arrivals[self.spread_len..] {
            if behind.is_empty() || arrival.slot + 2 * self.lap > slot {
                wanted.insert(arrival.id);
            }
        }
        wanted.merge(table.present(), |wanted, present| wanted & present);
        let room = writer.bits.room();
        let mut packer = Packer {
            writer,
            table,
            unsent: table.present().clone(),
        };
        let news = || {
            let newest_first = self.arrivals.iter().rev().map(|arrival| arrival.id);
            newest_first.filter(|&id| wanted.contains(id))
        };
        if let Some((overdue, neighbour)) = pick(&behind, draws[0]) {
            packer.pack(news().take(self.arrivals.len() - self.spread_len), room / 2);
            let mut missed = neighbour.overdue.clone();
            if overdue >= FAR_BEHIND {
                missed.merge(&neighbour.has, |_, has| !has);
                missed.merge(table.present(), |missed, present| missed & present);
            }
            packer.pack(missed.iter_from(draws[1]), 0);
        }
        packer.pack(news().take(wanted.len()), 0);
        if differs {
            packer.pack(self.disputed.iter_from(draws[1]), 0);
            let flagged = table.flagged_from((draws[2] % self.stations as u64) as StationId);
            packer.pack(flagged, 0);
        }
        if draws[2] >> 61 == 0 {
            packer.pack(table.present().iter_from(draws[1]), 0);
        }
    }
}

/// One of `weighted`, in proportion to its weight.
fn pick<T: Copy>(weighted: &[(usize, T)], draw: u64) -> Option<(usize, T)> {
    let total: usize = weighted.iter().map(|&(weight, _)| weight).sum();
    let mut rest = draw.checked_rem(total as u64)? as usize;
    let chosen = weighted.iter().find(|&&(weight, _)| {
        let found = rest < weight;
        rest = rest.saturating_sub(weight);
        found
    });
    chosen.copied()
}

struct Packer<'a, 'frame> {
    writer: &'a mut FrameWriter<'frame>,
    table: &'a Table,
    unsent: StationSet,
}

impl Packer<'_, '_> {
    /// Adds entries until one does not fit, or only `reserve` bits are left.
    fn pack(&mut self, ids: impl Iterator<Item = StationId>, reserve: usize) {
        for id in ids {
            if !self.unsent.contains(id) {
                continue;
            }
            let fits =
                |entry: Entry| self.writer.bits.room() > reserve && self.writer.entry(id, &entry);
            if !self.table.get(id).is_some_and(fits) {
                return;
            }
            self.unsent.remove(id);
        }
    }
}
