//! A relay that is on its own list of acceptors, or forwards for one that is down, from the pool to the launch.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use super::super::lock::Lock;
use super::super::spread::{Spread, Text};
use super::context::Context;
use super::hearsay::Hearsay;
use super::naming::AcceptorList;
use crate::fence::Index;
use crate::fence::access::Appointment;
use crate::fence::frames::{ACCEPTORS, Offer};
use crate::fence::timetable::{POOLERS, Stage};
use crate::snapshot::hash;

/// The grades of how well an acceptor has heard. Of one grade, the earliest on the list is the proposer.
const MERITS: usize = 8;

/// The invariant: it drafts once, and has a text followed only if most of its list has locked that.
///
/// No acceptor's draft stands in for another's. Whether two are equal would depend on the rovers.
#[derive(Clone)]
pub(super) struct Acceptor {
    pub appointment: Appointment,
    pub lock: Lock,
    /// Whether it asks for the rows that it lacks.
    pub asks: bool,
    /// None for a forwarder, which neither drafts nor locks.
    merit: Option<u16>,
    /// After its digest, which a lock and a vote name.
    draft: Option<(u64, Text)>,
}

impl Acceptor {
    /// None unless this start is on the `list`, or forwards for one that is `down`. It has heard so many
    /// frames of the gather, with its retry if it `has_retried`. One that `lags` behind an announcement could
    /// name no change, so it has the least merit.
    pub fn appoint(
        context: &Context,
        list: &AcceptorList,
        down: &[Index],
        watch: &Hearsay,
        (frames_heard, has_retried): (usize, bool),
        lags: bool,
    ) -> Option<Acceptor> {
        let (layout, acceptors) = (&context.layout, &list.listed.acceptors);
        let stations = list.stations(context);
        // One that is only said to be down would be jammed by a forwarder.
        let is_heard = |it: &Index| *it == context.station || watch.has_word_of(*it);
        let is_gone = |it: &Index| down.contains(it) && !is_heard(it);
        let has_gap = stations.iter().flatten().filter(|it| is_gone(it)).count() > 1;
        // Nobody lists a guard that has died beside a flood.
        let is_missed = |it: &Index| layout.links(context.station).contains(it) && !is_heard(it);
        let is_up = |it: &Index| !(is_gone(it) || has_gap && is_missed(it));
        // A flood leaves the acceptors of its two shores out of each other's reach. So the nearest station
        // to each that is down forwards in its slots.
        let speaker = |station: Index| {
            let others = layout.links(station).iter().copied().filter(|_| has_gap);
            let live = others.chain([station]).filter(is_up);
            live.min_by_key(|&it| (layout.apart_m(it, station).to_bits(), it != station))
        };
        let speakers = Vec::from_iter(stations.iter().map(|&it| speaker(it?)));
        let is_own = |it: &Option<Index>| *it == Some(context.station);
        let first = speakers
            .iter()
            .position(is_own)
            .filter(|_| !context.is_barred)?;
        let place_among_live = BTreeSet::from_iter(speakers[..first].iter().flatten()).len();
        let blocks = context.timetable.blocks().iter();
        let played = blocks.filter(|it| it.stage == Stage::Gather && (has_retried || !it.is_retry));
        let slots: usize = played.map(|it| it.slots).sum();
        // Any detour leads to the root and from it. So after a retry that proposes, unless it has heard next to nothing.
        let heard = match has_retried {
            true => MERITS * usize::from(2 * MERITS * frames_heard >= slots),
            false => MERITS * frames_heard / slots,
        };
        // The detour round a flooded root leads to the first that is up. So that one proposes, and has the pool.
        let is_rootless = has_gap && !is_up(&list.root);
        let is_first = stations.iter().flatten().find(|it| is_up(it)) == Some(&context.station);
        let grade = heard * usize::from(!is_rootless)
            + MERITS / 2 * usize::from(context.carryover.is_senior());
        // Only those that pool their rows are sure to have all.
        let grade = if place_among_live < POOLERS {
            grade
        } else {
            grade / 2
        };
        let grade = if lags { 0 } else { grade + 1 };
        let place = acceptors.iter().position(|&it| it == context.sign);
        Some(Acceptor {
            asks: is_first || !is_rootless,
            appointment: Appointment {
                places: (speakers.iter()).rfold(0, |bits, it| bits << 1 | u16::from(is_own(it))),
                place_among_live,
            },
            lock: match place {
                Some(place) => Lock::new(place, acceptors.len()),
                None => Lock::of_forwarder(acceptors.len()),
            },
            merit: place.map(|place| ((grade + 1) * ACCEPTORS - 1 - place) as u16),
            draft: None,
        })
    }

    /// Begins a block of offers.
    pub fn offer(&mut self, context: &Context, draft: impl FnOnce() -> Text) {
        self.lock.forget_offers();
        if let Some(merit) = self.merit {
            let signed = |text: Text| (hash(&(context.sign, &text)), text);
            let digest = self.draft.get_or_insert_with(|| signed(draft())).0;
            self.lock.offer(Offer { merit, digest });
        }
    }

    pub fn draft_digest(&self) -> Option<u64> {
        self.draft.as_ref().map(|it| it.0)
    }

    /// Readies the `spread` for a launch. Returns whether this is the proposer.
    pub fn launch(&self, context: &Context, spread: &mut Spread) -> bool {
        assert!(
            !context.is_barred,
            "an earlier start may have locked another draft"
        );
        let is_best = self.lock.best().map(|it| it.merit) == self.merit;
        let own = self.draft.as_ref().filter(|_| is_best);
        own.inspect(|it| spread.hold_draft((it.0, &it.1), &context.timetable));
        self.lock.chosen().inspect(|&it| spread.choose(it));
        own.is_some()
    }
}
