//! What a relay takes to the acceptors, in the reports, the gather and the pool: rows, and sums of blobs. The
//! delivery takes some of those blobs out again.

use super::super::batteries;
use super::super::blob_buffer::{BlobBuffer, Lane, Way};
use super::super::gather::{Gather, Turn};
use super::context::Context;
use super::roll::Attendee;
use super::route::Route;
use crate::fence::frames::{Ask, BlobShare, Cargo, Delivery, Gathered, Kind, Lacked};
use crate::fence::timetable::Stage;
use crate::wire::mix::mix;

#[derive(Clone)]
pub(super) struct Gathering {
    rows: Gather,
    /// They last from run to run, so the station lends them.
    pub blobs: BlobBuffer,
    /// The frames that it has heard in the gather, which fixed stations send whatever they hold.
    frames_heard: usize,
}

impl Gathering {
    pub fn new(context: &Context) -> Gathering {
        Gathering {
            rows: Gather::new(context.format(), context.run),
            blobs: BlobBuffer::new(&context.timetable),
            frames_heard: 0,
        }
    }

    pub fn rows(&self) -> &Gather {
        &self.rows
    }

    pub fn frames_heard(&self) -> usize {
        self.frames_heard
    }

    pub fn add_attendee(&mut self, context: &Context, it: Attendee) {
        if !it.is_faulty {
            self.rows.add_station(it.station);
        }
        if let Some(place) =
            batteries::place(it.station, context.carryover.runs_played).filter(|_| it.battery > 0)
        {
            self.rows.add_level(place, it.battery);
        }
    }

    /// Takes one from the relay's own cell, or that of the rover that is parked as this station.
    pub fn add_entry(&mut self, rover: u16, row: &[u8], is_holder: bool, ask: Option<Ask>) {
        self.rows.add(rover, row);
        if is_holder {
            self.rows.add_holder(rover);
        }
        ask.inspect(|&it| self.rows.add_ask(it));
    }

    pub fn oldest_ask(&self) -> [u8; 3] {
        self.rows.asks().map(Ask::head).max().unwrap_or_default()
    }

    /// Begins the gather's retry.
    pub fn recall(&mut self, route: Route) {
        self.rows.recall(route.distance);
        self.frames_heard = 0;
    }

    pub fn forget_holders(&mut self) {
        self.rows.forget_holders();
    }

    pub fn frame(&self, route: Route, offset: usize) -> Gathered {
        let rows = || Cargo::Rows(self.rows.list(route.turn(offset), route.row_room()));
        Gathered {
            distance: route.front(offset),
            cargo: self.blob(route, offset).map_or_else(rows, Cargo::Blob),
        }
    }

    pub fn note_sent(&mut self, route: Route, offset: usize) {
        match self.blob(route, offset) {
            Some(blob) => self.blobs.note_sent(way(route, route.front(offset)), &blob),
            None => self.rows.note_sent(route.turn(offset), route.row_room()),
        }
    }

    pub fn hear(&mut self, route: Route, frame: &Gathered) {
        self.frames_heard += usize::from(route.block.stage == Stage::Gather);
        match &frame.cargo {
            Cargo::Rows(rows) => self.rows.hear(frame.distance, rows),
            Cargo::Blob(blob) => {
                self.blobs
                    .hear(blob.clone(), Some(way(route, frame.distance)), false)
            }
        }
    }

    pub fn lacked(&self, context: &Context, part: (usize, usize)) -> Lacked {
        Lacked {
            rows: self.rows.lacked(part, Lacked::row_room(context.format())),
        }
    }

    pub fn hear_lacked(&mut self, place: usize, lacked: Lacked) {
        self.rows.hear_lacked(place, &lacked.rows);
    }

    /// An announcement that the fence has had takes turns with results, whether or not there are any.
    pub fn delivery(&self, route: Route, offset: usize) -> Option<Delivery> {
        let draw = route.draw(offset);
        let due = |lane| self.blobs.due(&[lane], Way::Outward, draw);
        let repeat = || mix(draw, 3).is_multiple_of(2).then(|| due(Lane::Repeats))?;
        Some(Delivery {
            distance: route.distance,
            blob: (due(Lane::News).or_else(repeat)).or_else(|| due(Lane::Rovers))?,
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
        // The holder that is nearest the root must still hand it in, whoever has it further out.
        let is_delivery = !is_beyond || route.distance == 0;
        self.blobs.hear(frame.blob, Some(way), is_delivery);
    }

    /// The sum of a blob that has this turn. Relays' go first in the turns that are open to them, so that rovers
    /// cannot hold them up. Those follow from the timetable, and leave the rows their time.
    fn blob(&self, route: Route, offset: usize) -> Option<BlobShare> {
        let (turn, draw, block) = (route.turn(offset), route.draw(offset), route.block);
        let is_late = block.stage == Stage::Pool
            || block.stage == Stage::Gather && route.rows_have_passed(offset);
        let (onward, is_spare) = (way(route, turn.front), is_late && draw % 2 == 0);
        let due = |lane, way| self.blobs.due(&[lane], way, mix(draw, 0));
        let news = |lane, way| self.blobs.has_news(lane, way).then(|| due(lane, way))?;
        let of_relays = || {
            // A listener's first turns may be all that its rows have.
            (block.stage == Stage::Gather && turn.front < u16::MAX).then_some(())?;
            let fetch = route.context.timetable.budget().fetch;
            let is_full = !route.context.timetable.is_quick(block);
            // No relay may ask for a retry on its snapshot's account. So in case none comes, the snapshot takes the
            // rows' time in the quick play: near the root at once, and from afar in the second run.
            let is_near = is_full || turn.is_central;
            let may_go = is_near || !self.blobs.has_new_offer(Kind::Replica);
            let [is_first, fetches] = fetch.map(|end| may_go && offset < end);
            let replica = || {
                let news = news(Lane::Replica, Way::Around).or_else(|| news(Lane::Replica, onward));
                // Frames are lost, and near the root nobody is further on to make up for one.
                let repeats = is_first && turn.is_central || is_near && draw % 2 == 0;
                news.or_else(|| repeats.then(|| due(Lane::Replica, Way::Around))?)
            };
            (fetches.then(replica).flatten())
                .or_else(|| news(Lane::News, Way::Around))
                .or_else(|| (is_late || draw % 2 == 0).then(|| news(Lane::News, onward))?)
                .or_else(|| is_spare.then(|| due(Lane::News, Way::Around))?)
        };
        let of_rovers = || {
            // What nobody else holds goes first, and then what the turn brings nearer the root. Of each, rows
            // go before blobs, for as long as they have their time.
            let front = u16::MAX;
            let way = match () {
                () if self.rows.has_news(Turn { front, ..turn }) => return None,
                () if self.blobs.has_news(Lane::Rovers, Way::Around) => Way::Around,
                () if turn.due == 0 || !is_late && self.rows.has_news(turn) => return None,
                () if self.blobs.has_news(Lane::Rovers, onward) => onward,
                () if block.stage == Stage::Pool || is_spare && !self.rows.has_news(turn) => {
                    Way::Around
                }
                () => return None,
            };
            due(Lane::Rovers, way)
        };
        of_relays().or_else(of_rovers)
    }
}

/// Where a frame from this `distance` has taken a sum, as seen from the relay.
fn way(route: Route, distance: u16) -> Way {
    match route.block.stage == Stage::Gather && distance <= route.distance {
        true => Way::Inward,
        false => Way::Around,
    }
}
