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
use crate::fence::timetable::{CYCLE, POOLERS, Stage};
use crate::snapshot::hash;

/// The grades of how well an acceptor has heard. Of one grade, the earliest on the list is the proposer.
const MERITS: usize = 8;

/// The invariant: it locks once, and has a text followed only if most of its list has locked that.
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
    /// One for each attempt, after its digest, which a lock and a vote name.
    drafts: Vec<(u64, Text)>,
    has_drafted: bool,
}

impl Acceptor {
    /// None unless this start is on the `list`, or forwards. It has heard so many frames of the gather and of the
    /// voters' entries. One that `lags` behind an announcement could name no change, so it has the least merit.
    pub fn appoint(
        context: &Context,
        list: &AcceptorList,
        down: &[Index],
        watch: &Hearsay,
        (frames_heard, is_retry): ([usize; 2], bool),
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
        // In a retry every station passes offers and locks on.
        let first = (speakers.iter().position(is_own))
            .or(is_retry.then_some(speakers.len()))
            .filter(|_| !context.is_barred)?;
        let place_among_live = BTreeSet::from_iter(speakers[..first].iter().flatten()).len();
        // The rows go to the lead, so that proposes unless it has heard less than the waves bring from one side.
        // A detour brings far less.
        let share = |(stage, frames_heard): (Stage, usize)| {
            let mut blocks = context.timetable.blocks().iter();
            let slots = blocks
                .find(|it| it.stage == stage && it.is_retry == is_retry)?
                .slots;
            let due = match is_retry {
                true => slots / (2 * MERITS),
                false => slots * layout.shape().pace / (2 * CYCLE),
            };
            Some(MERITS * frames_heard / due.max(1))
        };
        let crossings = [Stage::Gather, Stage::VoterEntries]
            .into_iter()
            .zip(frames_heard);
        let heard = crossings.filter_map(share).fold(MERITS, usize::min);
        // The detour round a flooded root leads to the first that is up. So that one proposes, and has the pool.
        let is_rootless = has_gap && !is_up(&list.root) && list.listed.lead == 0;
        let is_first = stations.iter().flatten().find(|it| is_up(it)) == Some(&context.station);
        let grade = heard * usize::from(!is_rootless)
            + MERITS / 2 * usize::from(context.carryover.is_senior() && list.listed.has_senior);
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
                place_among_live: match first < speakers.len() {
                    true => place_among_live,
                    false => usize::MAX,
                },
            },
            lock: match place {
                Some(place) => Lock::new(place, acceptors.len()),
                None => Lock::of_forwarder(acceptors.len()),
            },
            merit: place.map(|place| ((grade + 1) * ACCEPTORS - 1 - place) as u16),
            drafts: Vec::new(),
            has_drafted: false,
        })
    }

    /// The same in the retry of a run in which it was the `earlier`.
    pub fn after(self, earlier: Option<Acceptor>) -> Acceptor {
        match earlier {
            Some(Acceptor { lock, drafts, .. }) => Acceptor {
                lock,
                drafts,
                ..self
            },
            None => self,
        }
    }

    /// Begins a block of offers.
    pub fn offer(&mut self, context: &Context, draft: impl FnOnce() -> Text) {
        self.lock.forget_offers();
        let Some(merit) = self.merit else { return };
        if !core::mem::replace(&mut self.has_drafted, true) {
            let text = draft();
            // Whether a second is the same as the first depends on the rovers, so that must not show.
            let digest = hash(&(context.sign, self.drafts.len(), &text));
            self.drafts.push((digest, text));
        }
        let digest = self.draft_digest().expect("it has just drafted");
        self.lock.offer(Offer {
            merit,
            digest,
            backers: 0,
        });
    }

    /// That of its latest.
    pub fn draft_digest(&self) -> Option<u64> {
        self.drafts.last().map(|it| it.0)
    }

    fn own(&self, digest: Option<u64>) -> Option<&(u64, Text)> {
        self.drafts.iter().find(|it| Some(it.0) == digest)
    }

    pub fn is_chosen(&self) -> bool {
        self.own(self.lock.chosen()).is_some()
    }

    /// Readies the `spread` for a launch. Returns whether this is the proposer.
    pub fn launch(&self, context: &Context, spread: &mut Spread) -> bool {
        assert!(
            !context.is_barred,
            "an earlier start may have locked another draft"
        );
        let own = self.own((self.lock.chosen()).or(self.lock.best().map(|it| it.digest)));
        own.inspect(|it| spread.hold_draft((it.0, &it.1), &context.timetable));
        self.lock.chosen().inspect(|&it| spread.choose(it));
        own.is_some()
    }
}
