//! One run at one fixed station.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::archive::Ask;
use super::blob_buffer::{BlobBuffer, Label, Way};
use super::gather::Turn;
use super::naming::{Hearsay, Holdings, Naming};
use super::reservation_table::ReservationTable;
use super::spread::Spread;
use super::{Drafter, Gather, Lock, Offer, Sign, Text, batteries};
use crate::Run;
use crate::basics::Fixed;
use crate::fence::access::{Act, CallRequest, CellDraws, RelayScheduler, Reply};
use crate::fence::timetable::POOLERS;
use crate::fence::timetable::widths::{
    self, DISTANCE, HEARD, INDEX, LEVEL, MARK, ROWS_HEAD, STEP, VERDICT, WORD,
};
use crate::fence::timetable::{ACCEPTORS, Block, Layout, Stage, Timetable};
use crate::fence::{Index, LinkEstimates, Step};
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::blob::Share;
use crate::wire::mix::mix;

/// The grades of how well an acceptor has heard. Of one grade, the earliest on the list is the proposer.
const MERITS: usize = 8;

/// The last echoes say who has the blobs. One alone might be lost.
const GRANTING_ECHOES: usize = 2;

/// A listener or a guard.
#[derive(Clone)]
pub struct Relay {
    _fixed: Fixed,
    layout: Arc<Layout>,
    timetable: Arc<Timetable>,
    station: Index,
    salt: u64,
    run: Run,
    sign: Sign,
    /// An earlier start may have locked a draft in this run.
    is_barred: bool,
    block: Block,
    relay_scheduler: RelayScheduler,
    /// With what this run has measured.
    link_estimates: LinkEstimates,
    answered: BTreeMap<Index, Sign>,
    pub(super) holdings: Holdings,
    /// Whether it has played the last run from its start. If not it is seldom the proposer, so it needs no snapshot.
    pub(super) is_senior: bool,
    /// How steadily listeners have heard its answers, and whether that was bad in its last run.
    pub(super) steadiness: i32,
    pub(super) was_heard_badly: bool,
    pub(super) battery: u8,
    /// The seniors among the `answered` that hold another snapshot.
    other_snapshots: Vec<Sign>,
    pub(super) blob_buffer: BlobBuffer,
    pub(super) hearsay: Hearsay,
    naming: Option<Naming>,
    reservation_table: ReservationTable,
    entries: Gather,
    /// The frames that it has heard in the gather, which fixed stations send whatever they hold.
    gathered: usize,
    merit: u16,
    draft: Option<Text>,
    lock: Option<Lock>,
    spread: Spread,
    votes: Gather,
    /// The least distance from which it has heard a frame of the count, with votes or without.
    foremost: u16,
    is_decided: bool,
    tells_decision: bool,
}

impl Relay {
    /// Begins a run, for the start of `station` that has this `salt`.
    pub fn new(
        layout: Arc<Layout>,
        timetable: Arc<Timetable>,
        (station, salt): (Index, u64),
        run: Run,
        link_estimates: LinkEstimates,
        under_way_at_boot: bool,
    ) -> Relay {
        Relay {
            _fixed: Fixed::station(),
            sign: Sign::new(station, layout.shape().stations, salt),
            is_barred: under_way_at_boot,
            block: timetable.blocks()[0],
            relay_scheduler: RelayScheduler::new(
                layout.clone(),
                (station, salt),
                link_estimates.clone(),
            ),
            link_estimates,
            answered: BTreeMap::new(),
            holdings: Holdings::default(),
            is_senior: true,
            steadiness: 0,
            was_heard_badly: false,
            battery: 0,
            other_snapshots: Vec::new(),
            blob_buffer: BlobBuffer::new(&timetable),
            hearsay: Hearsay::of(station),
            naming: None,
            reservation_table: ReservationTable::new(timetable.reservations()),
            entries: Gather::of_entries(timetable.load().rovers, layout.shape().stations),
            gathered: 0,
            merit: 0,
            draft: None,
            lock: None,
            spread: Spread::default(),
            votes: Gather::of_votes(timetable.load().rovers),
            foremost: u16::MAX,
            is_decided: false,
            tells_decision: false,
            layout,
            timetable,
            station,
            salt,
            run,
        }
    }

    /// A station that was paused may skip any blocks, but goes back to none.
    pub fn begin(&mut self, block: &Block, drafter: &dyn Drafter) {
        if block.index <= self.block.index {
            return;
        }
        self.block = *block;
        self.relay_scheduler.begin(block);
        if block.stage != Stage::Watch
            && self.timetable.blocks()[block.index - 1].stage == Stage::Watch
        {
            self.end_watch();
        }
        match block.stage {
            Stage::Raises if block.nth == 0 => {
                self.relay_scheduler
                    .roll_call()
                    .conclude(&mut self.link_estimates);
                let heard = self
                    .relay_scheduler
                    .roll_call()
                    .verdict()
                    .unwrap_or_default();
                let is_weak = self.was_heard_badly
                    || self.hearsay.is_exposed(&self.layout)
                    || 3 * self.answered.len() < heard.len()
                    || heard.into_iter().map(steadiness).sum::<i32>() <= 0;
                let further = self.hearsay.verdicts.iter().map(|it| (it.0, it.1));
                let heard = self.answered.iter().map(|it| (*it.0, *it.1)).chain(further);
                // One that nobody has understood takes no other's name, and would jam the root in every offer.
                let is_mute = self.hearsay.hearers.len() == 1 && self.steadiness <= -2;
                self.naming =
                    Naming::of_root(&self.layout, self.station, self.sign, heard, is_weak).filter(
                        |_| {
                            !self.is_barred
                                && !is_mute
                                && !self.relay_scheduler.roll_call().is_outnumbered()
                        },
                    );
                if let Some(it) = &mut self.naming {
                    it.holdings = self.holdings;
                    if it
                        .acceptors
                        .iter()
                        .any(|it| self.other_snapshots.contains(it))
                    {
                        it.holdings.snapshot = 0;
                    }
                }
            }
            Stage::Naming => self.relay_scheduler.take_turns(None),
            Stage::Invitations => {
                self.hearsay = Hearsay::of(self.station);
                if !self.layout.is_on_a_roll(self.station) {
                    if !self.link_estimates.has_moved() {
                        self.entries.add_station(self.station);
                    }
                    self.add_level(self.station, self.battery);
                }
                self.mark_own_row();
            }
            Stage::Watch if block.nth % 2 == 1 => {
                let heard = self.hearsay.heard.count_ones() as usize;
                (self.relay_scheduler.roll_call_mut())
                    .miss_the_flooded(&self.hearsay.heard_of, heard);
            }
            Stage::Gather if block.nth > 0 => self.entries.recall(self.distance()),
            Stage::Spread if block.nth > 0 => self.spread.recall(),
            Stage::Count if block.nth > 0 => self.votes.recall(self.distance()),
            Stage::Echoes if block.nth + GRANTING_ECHOES >= self.timetable.contests() => {
                self.reservation_table.grant();
            }
            Stage::Pool => {
                let acceptors = self.naming.as_ref().map_or(&[][..], |it| &it.acceptors);
                let place = acceptors
                    .iter()
                    .position(|&it| it == self.sign && !self.is_barred);
                let (down, stations) = (
                    self.relay_scheduler.roll_call().down(),
                    self.layout.shape().stations,
                );
                let is_up = |it: &&Sign| it.number(stations).is_some_and(|it| !down.contains(&it));
                let places = place.map(|it| [it, acceptors[..it].iter().filter(is_up).count()]);
                self.relay_scheduler.appoint(places);
                self.lock = place.map(|it| Lock::new(it, acceptors.len()));
                let heard = MERITS * self.gathered / self.timetable.slots(Stage::Gather);
                // Only those that pool their rows are sure to have all.
                let pools = places.is_some_and(|it| it[1] < POOLERS);
                let grade = heard + MERITS / 4 * usize::from(self.is_senior);
                let grade = if pools { grade } else { grade / 2 };
                self.merit = ((grade + 1) * ACCEPTORS - 1 - place.unwrap_or(0)) as u16;
            }
            Stage::Offers => {
                if let Some(lock) = &mut self.lock {
                    let digest = self.draft.insert(drafter.draft(&self.entries)).digest();
                    lock.offer(Offer {
                        merit: self.merit,
                        digest,
                    });
                }
            }
            Stage::Locks => self.lock.iter_mut().for_each(Lock::lock),
            Stage::Launch => {
                if let Some((lock, text)) = self.lock.zip(self.draft.take()) {
                    let is_proposer = lock.best().is_some_and(|it| it.merit == self.merit);
                    if is_proposer {
                        self.relay_scheduler.make_proposer();
                    }
                    // Acceptors mostly have one draft, so their turns can make up for a dead proposer's.
                    let is_chosen = lock.chosen() == Some(text.digest());
                    if is_chosen || is_proposer && matches!(text, Text::Report(_)) {
                        self.spread.propose(text, block.body_len);
                    }
                }
            }
            Stage::Decision => {
                self.is_decided = self
                    .spread
                    .proposal()
                    .is_some_and(|it| drafter.is_quorum(it, &self.votes));
                self.tells_decision = self.is_decided && self.is_where_votes_end();
            }
            _ => {}
        }
    }

    /// Takes turns that make up for those that are down, and is ready for the next watch.
    fn end_watch(&mut self) {
        let (naming, stations) = (self.naming.as_ref(), self.layout.shape().stations);
        (self.relay_scheduler).take_turns(naming.and_then(|it| it.acceptors[0].number(stations)));
        self.hearsay = Hearsay::of(self.station);
    }

    /// Takes a fix as the roll call begins. Returns whether that needs another plan.
    pub(super) fn take_fix(&mut self, fix: crate::Place, error_m: f64) -> bool {
        let word = |it: &LinkEstimates| (it.is_fix_elsewhere, it.is_away());
        let before = word(&self.link_estimates);
        (self.link_estimates).take_fix((self.layout.fence(), self.station), fix, error_m);
        let is_news = word(&self.link_estimates) != before;
        if is_news {
            self.relay_scheduler.take_fix(&self.link_estimates);
        }
        is_news
    }

    /// What the radio does in each slot of the block.
    pub fn plan(&self, draws: &dyn CellDraws) -> Vec<Act<Step>> {
        self.plan_ahead(&self.block, draws)
    }

    /// The same for a later block that rests on the same roll call, as things stand.
    pub(super) fn plan_ahead(&self, block: &Block, draws: &dyn CellDraws) -> Vec<Act<Step>> {
        self.relay_scheduler.plan(&self.timetable, block, draws)
    }

    /// Takes the entry of the rover that is parked as this station. The naming is over before a row
    /// is sent, so it goes under one name.
    pub(super) fn enter(&mut self, number: u16, row: &[u8], ask: Option<Ask>) {
        self.entries.add(number, row);
        (self.entries).add_holder(self.is_holder().then_some(number), None);
        ask.into_iter().for_each(|it| self.entries.add_ask(it));
    }

    /// Takes that rover's vote.
    pub(super) fn cast_vote(&mut self, number: u16) {
        self.votes.add(number, &[]);
    }

    /// What the block's frames are sealed for. With none, it sends filler and opens nothing.
    pub fn binding(&self) -> Option<u64> {
        match self.block.stage {
            Stage::Contest
            | Stage::Echoes
            | Stage::Reports
            | Stage::Blobs
            | Stage::Gather
            | Stage::Pool
            | Stage::Offers
            | Stage::Locks => Some(self.naming.as_ref()?.name.0),
            Stage::Poll | Stage::Count | Stage::Decision => self.spread.digest(),
            _ => Some(0),
        }
    }

    /// Writes what it says at `offset` in the block, or returns None for filler. It changes nothing.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let bits = &mut BitWriter::new(body);
        self.sign.write(bits);
        match self.block.stage {
            Stage::RollCall => {
                self.relay_scheduler
                    .roll_call()
                    .sending(offset)?
                    .write(bits);
                bits.put(
                    mark(self.holdings.snapshot) * u64::from(self.is_senior),
                    MARK,
                );
                bits.put(self.battery.into(), LEVEL);
            }
            Stage::Verdicts => {
                let verdict = self.relay_scheduler.roll_call().verdict()?;
                bits.put(self.relay_scheduler.raise().into(), STEP);
                bits.put(self.relay_scheduler.pleads.into(), 1);
                bits.put(self.relay_scheduler.roll_call().is_as_stated.into(), 1);
                bits.put(self.link_estimates.is_away().into(), 1);
                verdict
                    .into_iter()
                    .for_each(|it| bits.put(it.into(), VERDICT));
                bits.put(self.hearsay.heard, HEARD);
            }
            Stage::Watch if self.block.nth.is_multiple_of(2) => bits.put(self.hearsay.heard, HEARD),
            Stage::Naming | Stage::Watch => self.write_naming(bits),
            Stage::CallRequests => {
                bits.put(self.salt, WORD);
                for caller in self.relay_scheduler.opening()?.callers() {
                    bits.put(u64::from(caller.station) + 1, INDEX);
                    bits.put(caller.call.0.into(), STEP);
                }
            }
            Stage::Raises | Stage::Heartbeat => {
                bits.put(self.relay_scheduler.raise().into(), STEP);
                (self.relay_scheduler.added().iter()).for_each(|&it| bits.put(it.into(), STEP));
                if self.block.index < self.timetable.last(Stage::Naming) {
                    self.write_naming(bits);
                }
            }
            Stage::Acknowledgements => {}
            Stage::Invitations => {
                bits.put(self.salt, WORD);
                match self.block.nth {
                    0 => {
                        bits.put(self.naming.as_ref()?.name.0, WORD);
                        self.acceptors_holdings()?.write(bits);
                    }
                    _ => bits.put(self.reservation_table.given() as u64, WORD),
                }
            }
            Stage::Echoes => {
                let has_room =
                    (self.timetable).has_room(self.block.nth, self.reservation_table.given());
                let oldest = self.entries.asks().map(Ask::head).max();
                bits.put_bytes(&oldest.unwrap_or_default());
                self.reservation_table.write_echo(has_room, bits);
            }
            Stage::Pool if asks(offset) => self.entries.write_lacked(bits),
            Stage::Reports | Stage::Gather | Stage::Pool | Stage::Count | Stage::Delivery => {
                let blob = self.blob(offset);
                bits.put(self.front(offset).into(), DISTANCE);
                bits.put(blob.is_some().into(), 1);
                match (blob, self.block.stage) {
                    (Some(it), _) => BlobBuffer::write(&it, bits),
                    (None, Stage::Delivery) => return None,
                    (None, Stage::Count) => self.votes.write(self.turn(offset), bits),
                    (None, _) => self.entries.write(self.turn(offset), bits),
                }
            }
            Stage::Offers => self.lock?.write_offer(bits)?,
            Stage::Locks => self.lock?.write_locked(bits)?,
            Stage::Launch => self.spread.write_piece(offset, bits)?,
            Stage::Spread => {
                (self.spread).write(self.distance(), offset, self.draw(offset), bits)?
            }
            Stage::Decision if self.tells_decision => {}
            _ => return None,
        }
        Some(())
    }

    /// Notes that a frame of its plan has gone out.
    pub fn note_sent(&mut self, offset: usize) {
        let (distance, room) = (
            self.front(offset),
            (8 * self.block.body_len).saturating_sub(ROWS_HEAD as usize),
        );
        if let Some(blob) = self.blob(offset) {
            return self.blob_buffer.note_sent(self.way(distance), &blob);
        }
        match self.block.stage {
            Stage::Echoes => self.reservation_table.note_echoed(),
            Stage::Pool if asks(offset) => {}
            Stage::Reports | Stage::Gather | Stage::Pool => {
                self.entries.note_sent(self.turn(offset), room)
            }
            Stage::Spread => self.spread.note_sent(offset, self.draw(offset)),
            Stage::Count => self.votes.note_sent(self.turn(offset), room),
            _ => {}
        }
    }

    /// Takes a frame that has opened at `offset` in the block.
    pub fn hear(&mut self, offset: usize, body: &[u8]) -> Option<()> {
        let bits = &mut BitReader::new(body);
        let sign = Sign::read(bits);
        let (rover, shape) = (
            sign.number(self.timetable.load().rovers),
            self.layout.shape(),
        );
        let from = sign.number(shape.stations);
        if self.block.stage <= Stage::Naming || self.block.stage == Stage::Watch {
            self.hearsay.heard |= Hearsay::bit(&self.layout, self.station, from?);
        }
        match self.block.stage {
            Stage::Contest => {
                let [len, urgency, is_holder] =
                    self.timetable.load().entry_head().map(|it| bits.take(it));
                let len =
                    Some(len).filter(|&it| it as usize <= self.timetable.load().longest_row)?;
                let row = Vec::from_iter((0..len).map(|_| bits.take(8) as u8));
                self.entries.add(rover?, &row);
                (self.entries).add_holder(rover.filter(|_| is_holder == 1), None);
                Ask::read(bits).inspect(|&it| self.entries.add_ask(it));
                self.reservation_table.hear(sign, urgency as u8);
            }
            Stage::Blobs => self.blob_buffer.read(None, false, bits)?,
            Stage::Poll => self.votes.add(rover?, &[]),
            Stage::RollCall => {
                let reply = Reply::read(bits);
                if self
                    .relay_scheduler
                    .roll_call_mut()
                    .hear(offset, from?, reply)
                {
                    self.answered.insert(from?, sign);
                    // One that has moved is named as down.
                    if !reply.has_moved {
                        self.entries.add_station(from?);
                    }
                    if self.answered.len() == 1 && !self.link_estimates.has_moved() {
                        self.entries.add_station(self.station);
                    }
                    (self.other_snapshots).extend(
                        (![0, mark(self.holdings.snapshot)].contains(&bits.take(MARK)))
                            .then_some(sign),
                    );
                    self.add_level(from?, bits.take(LEVEL) as u8);
                }
            }
            Stage::Verdicts => {
                let raise = bits.take(STEP) as u8;
                self.relay_scheduler.hear_raise(from?, raise);
                if bits.take_flag() {
                    self.relay_scheduler.hear_plea(from?, raise);
                }
                let is_as_stated = bits.take_flag();
                self.link_estimates.hear_of_fix(from?, bits.take_flag());
                let mut roll = self.layout.roll(from?).iter();
                let heard = || {
                    let passes = bits.take(VERDICT) as u8;
                    if roll.next().is_some_and(|it| it.0 == self.station) {
                        self.steadiness += steadiness(passes.max(1));
                        self.hearsay.hearers.extend(from.filter(|_| passes != 0));
                    }
                    passes
                };
                let roll_call = self.relay_scheduler.roll_call_mut();
                roll_call.hear_verdict(from?, is_as_stated, heard, &mut self.link_estimates);
                self.hearsay.verdicts.push((from?, sign, bits.take(HEARD)));
            }
            Stage::Watch if self.block.nth.is_multiple_of(2) => {
                let (from, heard) = (from?, bits.take(HEARD));
                let is_heard = |&it: &Index| heard & Hearsay::bit(&self.layout, from, it) != 0;
                (self.hearsay.hearers).extend(is_heard(&self.station).then_some(from));
                let up = self.layout.links(from).iter().copied().filter(is_heard);
                let heard_of = &mut self.hearsay.heard_of;
                heard_of.extend(up.chain([from]));
                heard_of.sort_unstable();
                heard_of.dedup();
            }
            Stage::Naming | Stage::Watch => self.hear_naming(from?, bits)?,
            Stage::Raises | Stage::Heartbeat => {
                self.relay_scheduler
                    .hear_raise(from?, bits.take(STEP) as u8);
                let added = Vec::from_iter((0..shape.colours).map(|_| bits.take(STEP) as u8));
                if self.answered.get(&from?) == Some(&sign) {
                    self.relay_scheduler.hear_added(from?, added.into_iter());
                }
                if self.block.index < self.timetable.last(Stage::Naming) {
                    self.hear_naming(from?, bits)?;
                }
            }
            Stage::Pool if asks(offset) => self.entries.read_lacked(bits)?,
            Stage::Reports | Stage::Gather | Stage::Pool | Stage::Count | Stage::Delivery => {
                let (stage, distance) = (self.block.stage, bits.take(DISTANCE) as u16);
                self.gathered += usize::from(stage == Stage::Gather);
                if stage == Stage::Count {
                    self.foremost = self.foremost.min(distance);
                }
                let way = Some(self.way(distance));
                match (bits.take_flag(), stage) {
                    (true, _) => self.blob_buffer.read(way, stage == Stage::Delivery, bits)?,
                    (false, Stage::Count) => self.votes.read(distance, bits)?,
                    (false, _) => self.entries.read(distance, bits)?,
                }
                self.mark_own_row();
            }
            Stage::CallRequests => {
                let (listener, salt) = (from?, bits.take(WORD));
                for nth in 1..shape.callers as u8 {
                    let (caller, call) = (bits.take(INDEX) as Index, Step(bits.take(STEP) as u8));
                    if caller == self.station + 1 {
                        self.relay_scheduler.hear_call_request(CallRequest {
                            listener,
                            salt,
                            nth,
                            call,
                        });
                    }
                }
            }
            Stage::Acknowledgements => self.relay_scheduler.hear_acknowledgement(offset, from?),
            Stage::Offers => self.lock.as_mut()?.read_offer(bits),
            Stage::Locks => self.lock.as_mut()?.read_locked(bits),
            Stage::Launch | Stage::Spread => {
                self.spread
                    .read(self.distance(), from?, offset, body.len(), bits)?
            }
            Stage::Decision => (self.is_decided, self.tells_decision) = (true, true),
            _ => {}
        }
        Some(())
    }

    fn write_naming(&self, bits: &mut BitWriter) {
        bits.put(self.hearsay.heard, HEARD);
        let ((most, width), down) = (
            widths::down(self.layout.shape().stations),
            self.relay_scheduler.roll_call().down(),
        );
        (0..most).for_each(|it| bits.put(down.get(it).map_or(0, |&it| u64::from(it) + 1), width));
        let naming = self
            .naming
            .iter()
            .filter(|_| self.block.stage != Stage::Watch);
        naming.for_each(|it| it.write(bits));
    }

    fn hear_naming(&mut self, from: Index, bits: &mut BitReader) -> Option<()> {
        (self.hearsay.reaches(&self.layout, from, bits.take(HEARD))).then_some(())?;
        let (most, width) = widths::down(self.layout.shape().stations);
        let down = (0..most).filter_map(|_| bits.take(width).checked_sub(1));
        down.for_each(|it| self.relay_scheduler.roll_call_mut().hear_down(it as Index));
        let met = Naming::read(&self.layout, bits, self.layout.apart_m(self.station, from))?;
        if self.naming.as_ref().is_none_or(|it| met.is_better_than(it)) {
            self.naming = Some(met);
        }
        Some(())
    }

    /// The proposal or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.spread.text.as_ref()
    }

    /// What it has measured. It begins the next run with these, and saves them as they change.
    pub fn link_estimates(&self) -> &LinkEstimates {
        &self.link_estimates
    }

    /// The entries that it has heard of.
    pub fn entries(&self) -> &Gather {
        &self.entries
    }

    pub(super) fn station(&self) -> Index {
        self.station
    }

    /// The votes that it has heard of.
    pub(super) fn votes(&self) -> &Gather {
        &self.votes
    }

    /// Whether a quorum has voted for the proposal that it holds.
    pub(super) fn is_decided(&self) -> bool {
        self.is_decided && self.spread.proposal().is_some()
    }

    /// The snapshot that every acceptor holds, and the root's announcement.
    pub(super) fn acceptors_holdings(&self) -> Option<Holdings> {
        Some(self.naming.as_ref()?.holdings)
    }

    /// Whether it stands near the root, or at a break on the way there. Word of a quorum starts only from
    /// such places. Any relay's keys open it, so a start where the quorum formed would show the fleet's middle.
    fn is_where_votes_end(&self) -> bool {
        let reach = self.reach();
        self.distance() <= reach || self.distance().saturating_sub(self.foremost) < reach / 4
    }

    fn add_level(&mut self, station: Index, level: u8) {
        if let Some(place) = batteries::place(station, self.run).filter(|_| level > 0) {
            self.entries.add_level(place, level);
        }
    }

    /// A guard on a roll has none until a listener has reported it.
    fn mark_own_row(&mut self) {
        (self.entries).add_holder(None, self.is_holder().then_some(self.station));
    }

    /// Whether the root is another station, and has its announcement.
    pub(super) fn root_has_announcement(&self) -> bool {
        self.is_holder() && self.distance() > 0
    }

    fn is_holder(&self) -> bool {
        let own = self.holdings.announcement;
        (self.acceptors_holdings()).is_some_and(|it| own != 0 && it.announcement == own)
    }

    /// The sum of a blob that has this turn. What nobody else holds goes first, and then what the
    /// turn brings nearer the root. Of each, rows go before blobs, for as long as they have their time.
    fn blob(&self, offset: usize) -> Option<(Label, Share)> {
        let (front, draw) = (self.front(offset), self.draw(offset));
        let (turn, reaches) = (
            self.turn(offset),
            10.0 * f64::from(self.distance()) / self.layout.fence().design.reach_m,
        );
        let is_late = match self.block.stage {
            Stage::Reports => false,
            Stage::Gather => front < u16::MAX && self.timetable.rows_have_passed(offset, reaches),
            Stage::Pool if !asks(offset) => true,
            Stage::Delivery => return self.blob_buffer.due(Way::Outward, draw),
            _ => return None,
        };
        let way = match () {
            () if self.entries.has_news(Turn {
                front: u16::MAX,
                ..turn
            }) =>
            {
                return None;
            }
            () if self.blob_buffer.has_news(Way::Around) => Way::Around,
            () if turn.due == 0 || !is_late && self.entries.has_news(turn) => return None,
            () if self.blob_buffer.has_news(self.way(front)) => self.way(front),
            () if self.block.stage == Stage::Pool || is_late && draw % 2 == 0 => Way::Around,
            () => return None,
        };
        self.blob_buffer.due(way, mix(draw, 0))
    }

    /// Where a frame from this `distance` has taken a sum, as seen from here.
    fn way(&self, distance: u16) -> Way {
        match self.block.stage {
            Stage::Delivery if distance >= self.distance() => Way::Outward,
            Stage::Gather if distance <= self.distance() => Way::Inward,
            _ => Way::Around,
        }
    }

    fn draw(&self, offset: usize) -> u64 {
        let own = mix(self.salt ^ self.run, self.station.into());
        mix(own, self.block.first_slot + offset as u64)
    }

    fn turn(&self, offset: usize) -> Turn {
        let share = 10.0 * f64::from(self.distance()) / self.layout.depth_m();
        Turn {
            front: self.front(offset),
            due: (self.timetable).rows_due(self.block.stage, offset, share),
            is_central: self.distance() <= self.reach(),
        }
    }

    /// How near the root its frame brings a row. A first turn is quiet, and brings it no nearer.
    fn front(&self, offset: usize) -> u16 {
        match self.block.stage.is_inward() && offset < self.layout.shape().first_turns() {
            true => u16::MAX,
            false => self.distance(),
        }
    }

    /// In tens of metres, like a distance.
    fn reach(&self) -> u16 {
        (self.layout.fence().design.reach_m / 10.0) as u16
    }

    fn distance(&self) -> u16 {
        self.naming.as_ref().map_or(u16::MAX, |it| it.distance)
    }
}

/// All that bears on entries, proposals and votes.
impl Hash for Relay {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.is_barred, self.naming.as_ref().map(|it| it.name)).hash(state);
        (self.lock, self.spread.digest(), self.text().is_some()).hash(state);
        (self.entries.rows().chain(self.votes.rows())).for_each(|it| it.hash(state));
        (
            &self.answered,
            self.relay_scheduler.opening().is_some(),
            &self.reservation_table,
        )
            .hash(state);
        (self.gathered, self.draft.as_ref().map(Text::digest)).hash(state);
        (self.is_decided, &self.blob_buffer, &self.hearsay).hash(state);
        (self.tells_decision, self.is_where_votes_end()).hash(state);
    }
}

/// For a station that was heard in these `passes` of a roll call: 1 for several, -1 for one, 0 for none.
fn steadiness(passes: u8) -> i32 {
    [0, -1, 1, 1][passes.count_ones() as usize]
}

/// Tells a snapshot from the hundred before it. It is never 0.
fn mark(snapshot: u64) -> u64 {
    1 + snapshot.min(1) + snapshot % ((1 << MARK) - 2)
}

/// In the pool, the acceptors ask in the first and the third round of five, and hand over in the others.
fn asks(offset: usize) -> bool {
    [0, 2].contains(&(offset / POOLERS % 5))
}
