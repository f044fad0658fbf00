//! What the log remembers of the latest orders, so that it outlives the outbox.

use crate::snapshot::orders::Moment;
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::{OrderId, Run};

/// Marks the place of an order that was withdrawn. No true place is so high.
const WITHDRAWN: u32 = 1 << 16;

/// Tells two orders with one id apart. A withdrawal keeps it in the bits above [`WITHDRAWN`], which are
/// all 0 if the order is not known.
fn mark(digest: u64) -> u32 {
    (1 + (digest % 0x7fff) as u32) * (WITHDRAWN << 1)
}

fn is_withdrawn(moment: Moment) -> bool {
    moment.place & WITHDRAWN != 0
}

impl Lineage {
    /// When the order with `id` was given, if no run after `run` was the first that could carry it. A
    /// resent one comes before any that was new to a log which `may_lack` earlier ones.
    pub(crate) fn moment(&self, id: OrderId, run: Run, is_resent: bool, may_lack: bool) -> Moment {
        let plain = |it: Moment| Moment {
            place: it.place % WITHDRAWN,
            ..it
        };
        let known = self.moments.iter().find(|it| it.0 == id && it.1.run <= run);
        let is_before =
            |it: &Moment| it.run == run && !(is_resent && it.place >= Moment::AFTER_A_LOSS);
        let earlier = self.moments.iter().map(|it| plain(it.1)).filter(is_before);
        let place = if may_lack && !is_resent {
            Moment::AFTER_A_LOSS
        } else {
            0
        };
        let next = earlier
            .map(Moment::next)
            .fold(Moment { run, place }, Moment::max);
        known.map_or(next, |it| plain(it.1))
    }

    pub(crate) fn note_order(&mut self, id: OrderId, given: Moment) {
        self.moments.retain(|it| it.0 != id);
        self.moments.push((id, given));
        let alike = (self.moments.iter().enumerate())
            .filter(|it| is_withdrawn(it.1.1) == is_withdrawn(given));
        // The withdrawal that goes was given no later than any that stays.
        let oldest = alike
            .clone()
            .min_by_key(|it| is_withdrawn(given).then_some(it.1.1.run));
        if let Some((at, _)) = oldest.filter(|_| alike.count() > MAX_WAITING) {
            self.moments.remove(at);
        }
    }

    pub(crate) fn note_withdrawal(&mut self, id: OrderId, run: Run, digest: Option<u64>) {
        let mut given = self.moment(id, run, false, false);
        given.place |= WITHDRAWN | digest.map(mark).or(self.mark_of(id)).unwrap_or(0);
        self.note_order(id, given);
    }

    /// Whether the order that was withdrawn under `id` is known to have had another `digest`.
    pub(crate) fn withdrew_another(&self, id: OrderId, digest: Option<u64>) -> bool {
        (self.mark_of(id).zip(digest)).is_some_and(|(kept, digest)| kept != mark(digest))
    }

    fn mark_of(&self, id: OrderId) -> Option<u32> {
        let place = self.moments.iter().find(|it| it.0 == id)?.1.place;
        Some(place - place % (WITHDRAWN << 1)).filter(|&it| it != 0)
    }

    pub(crate) fn was_withdrawn(&self, id: OrderId) -> bool {
        self.moments
            .iter()
            .any(|it| it.0 == id && is_withdrawn(it.1))
    }

    /// Whether it may have had to forget the withdrawal of an order that was given for `run`.
    pub(crate) fn may_have_withdrawn(&self, id: OrderId, run: Run) -> bool {
        let later = self
            .moments
            .iter()
            .filter(|it| is_withdrawn(it.1) && it.1.run >= run);
        later.count() >= MAX_WAITING && self.moments.iter().all(|it| it.0 != id)
    }
}
