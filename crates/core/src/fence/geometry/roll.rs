//! Whom a listener counts on, and what they would answer on flat ground.

use alloc::vec::Vec;

use super::{Answer, Cell, Fence, Index};

/// The most stations on a listener's roll. To know of fewer than cover is always safe.
pub const ROLL: usize = 28;

/// A station that was sounded may answer from beyond its reach. One from further than this says too
/// little of the ground round the listener.
const LUCK: f64 = 1.3;

/// A station is remote if it is so many times as far as from another open listener: with listeners that
/// muffle, and with plain ones, which need every cover.
pub const REMOTE: [f64; 2] = [1.35, 2.0];

/// The stations that stand by, beyond the callers that are needed.
pub const SPARE_CALLERS: usize = 3;

impl Fence {
    /// The stations that `listener` asks to answer, in a block where the listeners `open` are open.
    /// The nearest come first. None is one that another open cell may ask to call.
    pub fn roll(&self, listener: Index, open: &[Index]) -> Vec<Index> {
        let reach_m = self.design.reach_m;
        let mut near = Vec::from_iter(self.near(listener, open));
        for &other in open {
            if other != listener && self.apart_m(other, listener) <= 2.0 * LUCK * reach_m {
                let taken = self.standby(other, open);
                near.retain(|it| !taken.contains(&it.1));
            }
        }
        // Then come those whose covers end closest.
        let standby = self.standby(listener, open);
        near.retain(|it| standby.contains(&it.1) || !self.is_remote(it.1, listener, open));
        for (key, station) in &mut near {
            let path_m = self.path_m(*station, listener);
            let nearest_m = open.iter().map(|&it| self.path_m(*station, it));
            if standby.contains(station) {
                *key -= LUCK * reach_m;
            } else {
                *key *= 1.0 - 0.99 * nearest_m.fold(path_m, f64::min) / path_m;
            }
        }
        near.sort_by(|a, b| a.0.total_cmp(&b.0));
        // On ground that was not sounded, one that is just out of reach must measure too if it covers so far.
        let may_jam = |&it: &Index| {
            self.soundings.is_empty()
                && (reach_m.next_up()..LUCK * reach_m).contains(&self.apart_m(it, listener))
                && !self.is_remote(it, listener, open)
        };
        let beyond = (0..self.stations.len() as Index).filter(may_jam);
        let near = near.iter().map(|it| it.1);
        near.chain(beyond).take(ROLL).collect()
    }

    /// Whether another of the `open` listeners is so much nearer `station` that its cover is of little use
    /// to this one. Its answers would be among the loudest, and take the most slots.
    fn is_remote(&self, station: Index, listener: Index, open: &[Index]) -> bool {
        let ratio = REMOTE[usize::from(self.design.muffle == 0)];
        !self.design.powers_add
            && [Fence::apart_m, Fence::path_m].iter().all(|way_m| {
                let own_m = way_m(self, station, listener);
                open.iter()
                    .any(|&it| ratio * way_m(self, station, it) < own_m)
            })
    }

    /// What `station` answers `listener`, if the ground is flat and the survey exact.
    pub fn answer_on_flat_ground(
        &self,
        station: Index,
        listener: Index,
        open: &[Index],
    ) -> Option<Answer> {
        let ladder = self.design.ladder();
        let sent_at = ladder.reaching(self.apart_m(station, listener))?;
        let others = open.iter().filter(|&&it| it != listener);
        let others_m = others.fold(f64::INFINITY, |least, &it| {
            least.min(self.apart_m(station, it))
        });
        let others = [ladder.short_of(others_m)].into_iter();
        (self.design).answer(sent_at, ladder.shifted(sent_at, -1), others)
    }

    /// The cell of `listener` with such answers, by which a fence is judged before it is laid.
    pub fn cell_on_flat_ground(&self, listener: Index, open: &[Index]) -> Cell {
        self.cell(listener, open, |station| {
            self.answer_on_flat_ground(station, listener, open)
        })
    }

    /// The stations that `listener` may ask to call: the nearest, and some to spare.
    pub fn standby(&self, listener: Index, open: &[Index]) -> Vec<Index> {
        if self.design.callers == 0 {
            return Vec::new();
        }
        let mut near = Vec::from_iter(self.near(listener, open));
        near.sort_by(|a, b| a.0.total_cmp(&b.0));
        let wanted = usize::from(self.design.callers) + SPARE_CALLERS;
        let (nearest, others) = near.split_at(wanted.min(near.len()));
        // At the end of a row one rockfall could take them all, so one stands by on the other side too.
        let is_opposite = |other: &&(f64, Index)| {
            let way = self.offset(other.1, listener);
            other.0 < 2.5 * self.design.range_m
                && nearest
                    .iter()
                    .all(|it| self.offset(it.1, listener).dot(way) < 0.0)
        };
        let all = nearest.iter().chain(others.iter().find(is_opposite));
        all.map(|it| it.1).collect()
    }

    /// The stations that might answer `listener`, each with its distance. The survey cannot tell
    /// on which side a very near one stands.
    fn near(&self, listener: Index, open: &[Index]) -> impl Iterator<Item = (f64, Index)> {
        let (least_m, most_m) = (3.0 * self.design.error_m(), LUCK * self.design.reach_m);
        (0..self.stations.len() as Index).filter_map(move |station| {
            let at = self.offset(station, listener);
            let is_near = (least_m * least_m..=most_m * most_m).contains(&at.dot(at));
            let is_heard = is_near && self.path_m(station, listener) <= self.design.reach_m;
            (is_heard && !open.contains(&station)).then(|| (at.length(), station))
        })
    }

    fn apart_m(&self, a: Index, b: Index) -> f64 {
        self.offset(a, b).length()
    }
}
