use alloc::vec::Vec;

use super::packer::Packer;
use super::{Neighbour, Neighbours};
use crate::Slot;
use crate::basics::set::StationSet;
use crate::carrier::gossip::frames::{FrameWriter, hint};
use crate::carrier::gossip::table::Table;
use crate::wire::mix::mix;

/// A neighbour that is overdue this many entries lacks the newer ones too.
const FAR_BEHIND: usize = 8;

/// From this backlog on, the sender knows too little of what is missing, and parities do better.
/// Outside a crowd, it must be three times as long.
const CODED_BEHIND: usize = 24;

/// An entry goes in every frame for this many laps, for a station that hears but is not heard.
const BLIND_LAPS: Slot = 2;

/// The draws of a frame's seed that choose its content.
const TARGET_DRAW: u64 = 1 << 32;
const AIRING_DRAW: u64 = TARGET_DRAW + 1;

impl Neighbours {
    /// Fills the rest of a frame: news first, then what one neighbour has missed, and a sample of
    /// the known-set. Within each kind the choice is random, so that two frames seldom overlap.
    pub fn fill(&self, writer: &mut FrameWriter<'_>, table: &Table, slot: Slot, seed: u64) {
        let live: Vec<&Neighbour> = self.live(slot).collect();
        let mut everywhere = table.present().clone();
        live.iter().for_each(|it| everywhere &= &it.has);
        let wanted = table.present().without(&everywhere);
        let mut news = wanted.emptied();
        for arrival in &self.arrivals[self.spread_len..] {
            let is_blind = live.is_empty() || arrival.slot + BLIND_LAPS * self.lap > slot;
            if is_blind || wanted.contains(arrival.id) {
                news.insert(arrival.id);
            }
        }
        let unechoed = self.unechoed.and(&wanted);

        let mut packer = Packer::new(writer, table, seed);
        let room = packer.room();
        let sample_bits = (room / 6).min(self.stations.next_multiple_of(8));
        let (airing, own) = (mix(seed, AIRING_DRAW), (table.len(), hint(table.digest())));
        if airing & 1 == 0 && live.iter().any(|it| it.table.0 == own.0 && it.table != own) {
            packer.pack_any(&self.disputed, sample_bits);
        }
        let coded_behind = CODED_BEHIND * if self.is_crowded() { 1 } else { 3 };
        // The cube favours the one neighbour across a bridge over the many that are level.
        let target = pick(&live, |it| it.behind.pow(3), mix(seed, TARGET_DRAW));
        if let Some(target) = target.filter(|it| it.behind >= coded_behind) {
            packer.pack_any(&unechoed, room * 2 / 5);
            packer.pack_any(&news, room * 7 / 10);
            let lacking = target.behind + packer.left_out(&news) / 2;
            return packer.finish_coded(writer, lacking, self.stations);
        }
        packer.pack_any(&unechoed, 0);
        packer.pack_any(&news, 0);
        if let Some(target) =
            target.or_else(|| pick(&live, |it| it.overdue.len(), mix(seed, TARGET_DRAW)))
        {
            packer.pack_any(&target.missed(table), sample_bits);
        }
        let newest_first = self.arrivals.iter().rev().map(|arrival| arrival.id);
        let rest = newest_first.filter(|&id| wanted.contains(id));
        packer.pack(rest.take(wanted.len()), sample_bits);
        // Only this mends a station that is never heard, or a clone's dispute.
        if airing >> 60 == 0 {
            packer.pack_any(table.present(), sample_bits);
        }
        let is_level = live.iter().all(|it| it.table == own);
        packer.finish(
            writer,
            if is_level {
                sample_bits / 8
            } else {
                usize::MAX
            },
        );
    }

    /// Fills the rest of a frame for an unknown listener: by turns one that lacks a few entries,
    /// and one that lacks many.
    pub fn air(&self, writer: &mut FrameWriter<'_>, table: &Table, seed: u64) {
        let mut packer = Packer::new(writer, table, seed);
        if mix(seed, AIRING_DRAW) & 1 == 0 {
            return packer.finish_coded(writer, FAR_BEHIND, self.stations);
        }
        packer.pack_any(table.present(), 0);
        packer.finish(writer, usize::MAX);
    }
}

impl Neighbour {
    /// The entries that it is likely to lack.
    fn missed(&self, table: &Table) -> StationSet {
        match self.behind >= FAR_BEHIND {
            true => table.present().without(&self.has),
            false => self.overdue.clone(),
        }
    }
}

/// One of `neighbours`, in proportion to its weight.
fn pick<'a>(
    neighbours: &[&'a Neighbour],
    weight: impl Fn(&Neighbour) -> usize,
    draw: u64,
) -> Option<&'a Neighbour> {
    let total: usize = neighbours.iter().map(|it| weight(it)).sum();
    let mut rest = draw.checked_rem(total as u64)? as usize;
    neighbours.iter().copied().find(|it| {
        let weight = weight(it);
        let found = rest < weight;
        rest = rest.saturating_sub(weight);
        found
    })
}
