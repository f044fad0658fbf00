//! What a relay takes to the acceptors, in the reports, the gather and the pool: rows, and sums of blobs. The
//! delivery takes some of those blobs out again.

use super::super::batteries;
use super::super::blob_buffer::{BlobBuffer, Way};
use super::super::gather::{Gather, Turn};
use super::context::Context;
use super::roll::Attendee;
use super::route::Route;
use crate::fence::frames::{Ask, BlobShare, Cargo, Delivery, Gathered, Lacked};
use crate::fence::timetable::{Block, POOLERS, Stage};
use crate::wire::mix::mix;

#[derive(Clone)]
pub(super) struct Gathering {
    entries: Gather,
    /// They last from run to run, so the station lends them.
    pub blobs: BlobBuffer,
    /// The frames that it has heard in the gather, which fixed stations send whatever they hold.
    frames_heard: usize,
}

impl Gathering {
    pub fn new(context: &Context) -> Gathering {
        Gathering {
            entries: Gather::of_entries(context.format()),
            blobs: BlobBuffer::new(&context.timetable),
            frames_heard: 0,
        }
    }

    pub fn entries(&self) -> &Gather {
        &self.entries
    }

    pub fn frames_heard(&self) -> usize {
        self.frames_heard
    }

    pub fn add_attendee(&mut self, context: &Context, it: Attendee) {
        if !it.has_moved {
            self.entries.add_station(it.station);
        }
        if let Some(place) =
            batteries::place(it.station, context.carryover.runs_played).filter(|_| it.battery > 0)
        {
            self.entries.add_level(place, it.battery);
        }
    }

    /// Says that the relay holds the root's announcement. A guard on a roll has no row until a listener has reported it.
    pub fn mark_own_row(&mut self, context: &Context) {
        self.entries.add_holder(None, Some(context.station));
    }

    /// Takes one from the relay's own cell, or that of the rover that is parked as this station.
    pub fn add_entry(&mut self, rover: u16, row: &[u8], is_holder: bool, ask: Option<Ask>) {
        self.entries.add(rover, row);
        self.entries.add_holder(is_holder.then_some(rover), None);
        ask.inspect(|&it| self.entries.add_ask(it));
    }

    pub fn oldest_ask(&self) -> [u8; 3] {
        self.entries.asks().map(Ask::head).max().unwrap_or_default()
    }

    /// Begins the gather's second play.
    pub fn recall(&mut self, route: Route) {
        self.entries.recall(route.distance);
    }

    pub fn frame(&self, route: Route, offset: usize) -> Gathered {
        let rows = || Cargo::Rows(self.entries.list(route.turn(offset), route.row_room()));
        Gathered {
            distance: route.front(offset),
            cargo: self.blob(route, offset).map_or_else(rows, Cargo::Blob),
        }
    }

    pub fn note_sent(&mut self, route: Route, offset: usize) {
        match self.blob(route, offset) {
            Some(blob) => self.blobs.note_sent(way(route, route.front(offset)), &blob),
            None => self.entries.note_sent(route.turn(offset), route.row_room()),
        }
    }

    pub fn hear(&mut self, route: Route, frame: Gathered) {
        self.frames_heard += usize::from(route.block.stage == Stage::Gather);
        match frame.cargo {
            Cargo::Rows(rows) => self.entries.hear(frame.distance, &rows),
            Cargo::Blob(blob) => self
                .blobs
                .hear(blob, Some(way(route, frame.distance)), false),
        }
    }

    pub fn lacked(&self, context: &Context) -> Lacked {
        Lacked {
            rows: self.entries.lacked(Lacked::row_room(context.format())),
        }
    }

    pub fn hear_lacked(&mut self, lacked: Lacked) {
        self.entries.hear_lacked(&lacked.rows);
    }

    pub fn delivery(&self, route: Route, offset: usize) -> Option<Delivery> {
        Some(Delivery {
            distance: route.distance,
            blob: self.blobs.due(Way::Outward, route.draw(offset))?,
        })
    }

    pub fn note_delivered(&mut self, route: Route, offset: usize) {
        if let Some(sent) = self.delivery(route, offset) {
            self.blobs.note_sent(Way::Outward, &sent.blob);
        }
    }

    pub fn hear_delivery(&mut self, route: Route, frame: Delivery) {
        let is_beyond = frame.distance >= route.distance;
        let way = if is_beyond { Way::Outward } else { Way::Around };
        self.blobs.hear(frame.blob, Some(way), true);
    }

    /// The sum of a blob that has this turn. What nobody else holds goes first, and then what the
    /// turn brings nearer the root. Of each, rows go before blobs, for as long as they have their time.
    fn blob(&self, route: Route, offset: usize) -> Option<BlobShare> {
        let (turn, draw, stage) = (route.turn(offset), route.draw(offset), route.block.stage);
        let is_late =
            stage == Stage::Pool || stage == Stage::Gather && route.rows_have_passed(offset);
        let (unsent, onward) = (
            Turn {
                front: u16::MAX,
                ..turn
            },
            way(route, turn.front),
        );
        let way = match () {
            () if self.entries.has_news(unsent) => return None,
            () if self.blobs.has_news(Way::Around) => Way::Around,
            () if turn.due == 0 || !is_late && self.entries.has_news(turn) => return None,
            () if self.blobs.has_news(onward) => onward,
            () if stage == Stage::Pool || is_late && draw % 2 == 0 => Way::Around,
            () => return None,
        };
        self.blobs.due(way, mix(draw, 0))
    }
}

/// Whether `offset` is in a round of the pool in which the acceptors ask: the first or the third of five.
pub(super) fn asks(block: &Block, offset: usize) -> bool {
    block.stage == Stage::Pool && [0, 2].contains(&(offset / POOLERS % 5))
}

/// Where a frame from this `distance` has taken a sum, as seen from the relay.
fn way(route: Route, distance: u16) -> Way {
    match route.block.stage == Stage::Gather && distance <= route.distance {
        true => Way::Inward,
        false => Way::Around,
    }
}
