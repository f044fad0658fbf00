//! A relay that is on its own list of acceptors, from the pool to the launch.

use super::super::lock::Lock;
use super::super::spread::Text;
use super::context::Context;
use super::naming::AcceptorList;
use crate::fence::Index;
use crate::fence::access::Appointment;
use crate::fence::frames::{ACCEPTORS, Offer, Sign};
use crate::fence::timetable::{POOLERS, Stage};

/// The grades of how well an acceptor has heard. Of one grade, the earliest on the list is the proposer.
const MERITS: usize = 8;

/// The invariant: it drafts once, and launches a proposal only if most of its list has locked that.
#[derive(Clone)]
pub(super) struct Acceptor {
    pub appointment: Appointment,
    pub lock: Lock,
    merit: u16,
    draft: Option<Text>,
}

/// What the locks have come to, for one acceptor.
pub(super) struct Launch {
    pub is_proposer: bool,
    /// Its draft, if it may send that.
    pub text: Option<Text>,
}

impl Acceptor {
    /// None unless this start is on the `list`. It has heard so many frames of the gather.
    pub fn appoint(
        context: &Context,
        list: &AcceptorList,
        down: &[Index],
        frames_heard: usize,
    ) -> Option<Acceptor> {
        let acceptors = &list.listed.acceptors;
        let place = (acceptors.iter()).position(|&it| it == context.sign && !context.is_barred)?;
        let stations = context.format().stations;
        let is_up = |it: &&Sign| it.number(stations).is_some_and(|it| !down.contains(&it));
        let place_among_live = acceptors[..place].iter().filter(is_up).count();
        let heard = MERITS * frames_heard / context.timetable.slots(Stage::Gather);
        let grade = heard + MERITS / 4 * usize::from(context.carryover.is_senior);
        // Only those that pool their rows are sure to have all.
        let grade = if place_among_live < POOLERS {
            grade
        } else {
            grade / 2
        };
        Some(Acceptor {
            appointment: Appointment {
                place,
                place_among_live,
            },
            lock: Lock::new(place, acceptors.len()),
            merit: ((grade + 1) * ACCEPTORS - 1 - place) as u16,
            draft: None,
        })
    }

    pub fn offer(&mut self, draft: Text) {
        assert!(
            self.draft.is_none() && self.lock.locked().is_none(),
            "it drafts once, before it locks"
        );
        let (merit, digest) = (self.merit, self.draft.insert(draft).digest());
        self.lock.offer(Offer { merit, digest });
    }

    pub fn draft_digest(&self) -> Option<u64> {
        self.draft.as_ref().map(Text::digest)
    }

    /// None if it has made no draft.
    pub fn launch(&mut self) -> Option<Launch> {
        let draft = self.draft.take()?;
        let is_proposer = self.lock.best().is_some_and(|it| it.merit == self.merit);
        // Acceptors mostly have one draft, so their turns can make up for a dead proposer's.
        let is_chosen = self.lock.chosen() == Some(draft.digest());
        let may_send = is_chosen || is_proposer && matches!(draft, Text::Report(_));
        Some(Launch {
            is_proposer,
            text: may_send.then_some(draft),
        })
    }
}
