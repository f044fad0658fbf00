//! A listener's cell: its callers, its invitations, and the reservations that its echoes give.

use super::super::grant;
use super::context::Context;
use super::naming::AcceptorList;
use super::poll::Poll;
use super::reservation_table::{ReservationTable, Want};
use crate::fence::access::RelayScheduler;
use crate::fence::frames::{Call, CallRequests, Echo, Entry, Halves, Invitation, Sign};
use crate::fence::timetable::Block;
use crate::snapshot;

/// The last echoes say who has the blobs. One alone might be lost.
const GRANTING_ECHOES: usize = 2;

#[derive(Clone, Hash)]
pub(super) struct Cell {
    reservations: ReservationTable,
    poll: Poll,
    /// Of the rovers that it has heard in the contest under way, and in each of the two before.
    fewest_halves: [Halves; 3],
}

impl Cell {
    pub fn new(context: &Context) -> Cell {
        Cell {
            reservations: ReservationTable::new(context.timetable.reservations()),
            poll: Poll::default(),
            fewest_halves: [Halves::MANY; 3],
        }
    }

    /// Takes the rovers of its cell in the `run` to be there still.
    pub fn go_on_from(&mut self, run: &Cell) {
        for rover in run.reservations.rovers() {
            self.reservations.expect(rover);
            self.poll.add(rover);
        }
    }

    pub fn call_requests(context: &Context, scheduler: &RelayScheduler) -> Option<CallRequests> {
        let calls = scheduler.call_requests()?.map(|(caller, it)| Call {
            caller,
            step: it.call,
            borrowed: it.borrowed,
        });
        Some(CallRequests {
            salt: context.salt,
            calls: calls.collect(),
        })
    }

    pub fn invitation(
        context: &Context,
        acceptors: &AcceptorList,
        scheduler: &RelayScheduler,
    ) -> Invitation {
        Invitation {
            salt: context.salt,
            name: acceptors.name,
            holdings: acceptors.listed.holdings,
            borrowed: scheduler.borrowed(),
        }
    }

    pub fn admit(&mut self, context: &Context, rover: Sign, entry: &Entry) {
        let brings_snapshot = grant::of_snapshots(context.format()).contains(&entry.urgency);
        let want = Want {
            urgency: entry.urgency,
            announces: entry.announces,
            snapshot: brings_snapshot
                .then(|| snapshot::Entry::of_row(&entry.row)?.snapshot)
                .flatten(),
        };
        self.reservations.hear(rover, want);
        self.fewest_halves[0] = self.fewest_halves[0].min(entry.halves);
        self.poll.note_heard(rover);
    }

    pub fn hear_knock(&mut self, rover: Sign) {
        self.reservations.hear(rover, Want::default());
        self.poll.add(rover);
    }

    pub fn begin_echoes(&mut self, context: &Context, block: &Block) {
        if block.nth + GRANTING_ECHOES >= context.timetable.contests() {
            self.reservations.grant(context.format().grants());
        }
        self.fewest_halves = [Halves::MANY, self.fewest_halves[0], self.fewest_halves[1]];
        let calls_poll = context.timetable.calls_poll(block);
        (self.poll).choose(context.format().polled * usize::from(calls_poll));
    }

    pub fn echo(&self, context: &Context, block: &Block, oldest_ask: [u8; 3]) -> Echo {
        let has_room = (context.timetable).has_room(block.nth, self.reservations.given());
        Echo {
            oldest_ask,
            has_room,
            fewest_halves: self.fewest_halves[1].min(self.fewest_halves[2]),
            granted: self.reservations.granted().to_vec(),
            polled: self.poll.chosen().to_vec(),
            admitted: self.reservations.admissions(),
        }
    }

    pub fn note_echoed(&mut self) {
        self.reservations.note_echoed();
    }
}
