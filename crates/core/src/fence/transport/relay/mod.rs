//! One run at one fixed station. Each phase has a part that owns its state, and this file hands each
//! block and each frame to its part.
//!
//! | Part | Blocks | Leaves to later parts |
//! |---|---|---|
//! | `roll` | The roll call, the verdicts and the raises | Who is up, and the list that it would name |
//! | `hearsay` | Those, the naming and each watch | Who is down, and whether that needs a retry |
//! | `naming` | The raises, each naming and the summons | The list of acceptors that it is bound to |
//! | `cell` | The call requests, the invitations and the echoes | The reservations |
//! | `gathering` | The contests, the blobs, the reports, the gather, the pool and the delivery | The rovers' entries, and the blobs |
//! | `acceptor` | The offers and the locks | The text to launch |
//! | `spread` | The launch and the spread | The proposal |
//! | `exchange` | The exchange, in the window | Every rover's row, and whether that needs a retry |
//! | `tally` | The voters' entries, and the count | Who has entered, and who has voted |
//!
//! The invariants, each asserted where it could break:
//!
//! 1. Blocks begin in their order, and each at most once.
//! 2. It is bound to one list of acceptors before it takes or sends any voter's entry, or locks.
//! 3. A start that may not be the first of its run makes no entry, and is no acceptor.
//! 4. A text of its own acceptors never changes.
//! 5. It takes votes, and word of a quorum, only for a proposal that it follows.
//!
//! No frame can break one. A frame is parsed whole before any part sees it, and a bad one is a [`Discard`].
//! Nothing from a rover's frame reaches the scheduler. In a recovery a rover decides whether the text is a proposal,
//! and so which snapshot each relay holds in later runs. So neither of those reaches it either.

mod acceptor;
mod cell;
mod context;
mod exchange;
mod gathering;
mod hearsay;
mod naming;
mod poll;
mod reservation_table;
mod roll;
mod route;
mod tally;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use self::acceptor::Acceptor;
use self::cell::Cell;
pub(super) use self::context::Carryover;
use self::context::Context;
use self::gathering::Gathering;
use self::hearsay::{HeardListener, Hearsay};
use self::naming::{AcceptorList, BestList};
use self::roll::Roll;
use self::route::Route;
use self::tally::Tally;
use super::announcements::Holding;
use super::blob_buffer::BlobBuffer;
use super::spread::Text;
use super::{Drafter, gather, spread};
use crate::basics::Fixed;
use crate::fence::access::{Act, CellDraws, RelayScheduler};
use crate::fence::frames::{self, Ask, Holdings, Incoming, Outgoing, Sign, VOTER_ENTRY};
use crate::fence::timetable::Stage::*;
use crate::fence::timetable::{self, Binding, Block, Layout, Timetable};
use crate::fence::{Index, LinkEstimates, Step};
use crate::wire::bits::Malformed;
use crate::wire::sums::Sums;
use crate::{Discard, Place, Received, Run};

/// A listener or a guard.
#[derive(Clone)]
pub struct Relay {
    _fixed: Fixed,
    context: Context,
    block: Block,
    announcement: Holding,
    scheduler: RelayScheduler,
    roll: Roll,
    hearsay: Hearsay,
    retry: Retry,
    naming: BestList,
    /// That of the root whose announcement the rows' marks speak of.
    marked_announcement: Option<u16>,
    cell: Cell,
    gathering: Gathering,
    exchange: exchange::Exchange,
    acceptor: Option<Acceptor>,
    pub(super) spread: spread::Spread,
    /// Its own, until its turn comes.
    entry: Option<u64>,
    /// As in a [`frames::RetryRequest`].
    last_list: Option<u8>,
    entries: Tally,
    votes: Tally,
    is_decided: bool,
}

/// How much of the coming retry a relay plays.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Retry {
    Unasked,
    Asked,
}

impl Retry {
    fn ask_if(&mut self, has_fault: bool) {
        if has_fault {
            *self = Retry::Asked;
        }
    }
}

/// What one fixed station has entered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VoterEntry {
    /// That station.
    pub station: Index,
    /// What it has said of its disk. Only the [`Drafter`] reads this.
    pub statement: u64,
    /// Whether it holds the root's announcement.
    pub is_holder: bool,
    /// Whether it is not where it was surveyed, and so is named as down.
    pub has_moved: bool,
}

/// A relay's [`Route`]. A method would borrow its parts too.
macro_rules! route {
    ($relay:expr) => {
        Route {
            context: &$relay.context,
            block: &$relay.block,
            distance: $relay.naming.distance(),
        }
    };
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
        let context = Context {
            sign: Sign::new(station, layout.shape().stations, salt),
            is_barred: under_way_at_boot,
            carryover: Carryover::PLAIN,
            layout,
            timetable,
            station,
            salt,
            run,
        };
        Relay {
            _fixed: Fixed::station(),
            block: context.timetable.blocks()[0],
            announcement: Holding::default(),
            scheduler: RelayScheduler::new(
                context.layout.clone(),
                (station, salt),
                link_estimates.clone(),
            ),
            roll: Roll::new(link_estimates),
            hearsay: Hearsay::new(station),
            retry: Retry::Unasked,
            naming: BestList::default(),
            marked_announcement: None,
            cell: Cell::new(&context),
            gathering: Gathering::new(&context),
            exchange: exchange::Exchange::default(),
            acceptor: None,
            spread: spread::Spread::default(),
            entry: None,
            last_list: None,
            entries: Tally::default(),
            votes: Tally::default(),
            is_decided: false,
            context,
        }
    }

    /// The same relay after the runs that have left it this.
    pub(super) fn with(mut self, carryover: Carryover) -> Relay {
        self.context.carryover = carryover;
        self.last_list = carryover.last_list.filter(|_| carryover.has_past);
        self
    }

    /// Begins the window with the rovers that its cell has had in the `run`.
    pub(super) fn go_on_from(&mut self, run: &Relay) {
        self.cell.go_on_from(&run.cell);
    }

    /// A station that was paused may skip any blocks, but goes back to none.
    pub fn begin(&mut self, block: &Block, drafter: &dyn Drafter) {
        if block.index <= self.block.index {
            return;
        }
        if self.block.stage == RollCall {
            (self.roll.attendance().iter())
                .for_each(|&it| self.gathering.add_attendee(&self.context, it));
        }
        self.block = *block;
        self.scheduler.begin(block);
        self.settle_list();
        let (context, route) = (&self.context, route!(self));
        let timetable = &context.timetable;
        let follows_absences = timetable.blocks()[block.index - 1].stage == Absences;
        let is_played = !block.is_retry || self.retry == Retry::Asked;
        if is_played
            && (follows_absences
                || matches!(block.stage, Naming | VoterEntries | Gather | Exchange))
        {
            let list = self.naming.best().filter(|_| block.stage != Naming);
            let acceptors = list.map(|it| it.stations(context)).unwrap_or_default();
            let lead = list.map_or(0, |it| it.listed.lead);
            (self.scheduler).take_turns(timetable, (&acceptors, lead), &self.hearsay.speakers);
        }
        let is_again = block.nth > 0;
        match block.stage {
            Raises if !is_again => {
                let (scheduler, hearsay) = (&self.scheduler, &self.hearsay);
                let own = self
                    .roll
                    .conclude(context, scheduler, hearsay, self.announcement);
                self.naming.consider(own);
            }
            Naming if block.is_retry && self.retry == Retry::Asked => {
                let own = (self.roll).list_again(context, &self.hearsay, self.announcement);
                self.naming.reopen(own);
                (self.naming).offer_to_lead(context, &self.scheduler.roll_call().down());
            }
            Invitations => {
                self.hearsay = Hearsay::new(context.station);
                (self
                    .roll
                    .unlisted(context, self.scheduler.roll_call().was_deaf))
                .inspect(|&it| self.gathering.add_attendee(context, it));
            }
            Echoes => self.cell.begin_echoes(context, block),
            Watch if timetable.begins_watch(block) => {
                self.hearsay.begin_watch(context.station, block.is_retry);
                if timetable.follows_spread(block) {
                    self.retry = Retry::Unasked;
                }
            }
            Watch | Absences => {
                let (silent, is_flood) = self.hearsay.silent(self.scheduler.roll_call());
                self.retry.ask_if(is_flood && block.is_retry);
                // A detour has so few speakers that it must do without each one that has died.
                if block.stage == Absences && (is_flood || self.retry == Retry::Asked) {
                    (silent.into_iter())
                        .for_each(|it| self.scheduler.roll_call_mut().hear_down(it));
                }
            }
            // The window's second block only takes the requests of its first outward.
            RetryRequests if is_again && timetable.load().is_window => {}
            RetryRequests => {
                let (_, is_flood) = self.hearsay.silent(self.scheduler.roll_call());
                self.last_list.take_if(|_| is_again);
                let has_rovers = context.layout.colour(context.station).is_some();
                let lacks = self.naming.outcome().is_some_and(|list| match is_again {
                    false => context.carryover.has_past && !list.listed.has_senior,
                    true => self.spread.is_short(has_rovers),
                });
                self.retry = Retry::Unasked;
                self.retry.ask_if(self.exchange.has_been_slow(context));
                (self.retry).ask_if(is_flood || lacks || self.scheduler.is_beside_a_gap());
            }
            Summons => {
                let is_up = |&it: &Index| it == context.station || self.hearsay.has_word_of(it);
                let acceptors = self.naming.outcome().map(|it| it.stations(context));
                let first = acceptors.and_then(|it| it.into_iter().flatten().find(is_up));
                // One that has slept through the watch knows of no fault.
                let is_calm = self.retry == Retry::Unasked && self.hearsay.has_hearers();
                if first == Some(context.station) && is_calm {
                    self.naming.bind();
                }
            }
            VoterEntries => self.sign_entry(),
            Gather if block.is_retry && self.retry == Retry::Asked => self.gathering.recall(route),
            // It may lack a shore's entries, and would report too few. So it leaves the choice to the retry.
            Pool if timetable.is_quick(block) && self.has_flood_since_watch() => {}
            Pool if !block.is_retry || self.plays_retry() => {
                let frames = [self.gathering.frames_heard(), self.entries.frames_heard()];
                let heard = (frames, block.is_retry);
                let (down, lags) = (self.scheduler.roll_call().down(), self.announcement.lags);
                let acceptor = (self.naming.bound()).and_then(|list| {
                    Acceptor::appoint(context, list, &down, &self.hearsay, heard, lags)
                });
                self.acceptor = acceptor.map(|it| it.after(self.acceptor.take()));
                self.scheduler
                    .appoint(self.acceptor.as_ref().map(|it| it.appointment));
            }
            Offers if !block.is_retry || self.plays_retry() => {
                let entries = self.entries();
                let draft = || drafter.draft(&entries, self.gathering.rows());
                self.acceptor
                    .iter_mut()
                    .for_each(|it| it.offer(context, draft));
            }
            Locks if !block.is_retry || self.plays_retry() => {
                // A list that locks two drafts is of no use to the retry.
                let is_last = block.index == timetable.last(Locks);
                let acceptor = (self.acceptor.as_mut()).filter(|it| is_last || it.lock.is_backed());
                acceptor.into_iter().for_each(|it| it.lock.lock());
            }
            Launch => {
                let mut launch = |it: &Acceptor| it.launch(context, &mut self.spread);
                let acceptor = self.acceptor.as_ref().filter(|it| launch(it));
                // One whose draft has lost, or that has a list of its own, would only jam another's.
                let yields = self.scheduler.roll_call().is_in_minority;
                let launches = |it: &Acceptor| match timetable.launches_draft(block) {
                    true => it.lock.may_be_chosen(),
                    false if block.is_retry => it.is_chosen(),
                    // With no retry, nothing else would tell a post that the locks have failed.
                    false => (it.is_chosen() || it.lock.may_be_chosen()) && !yields,
                };
                (self.scheduler).set_proposer(acceptor.is_some_and(launches));
            }
            Spread if is_again => self.spread.recall(),
            Spread => _ = (self.acceptor.as_ref()).map(|it| it.launch(context, &mut self.spread)),
            Exchange if is_played => {
                let down = self.scheduler.roll_call().down();
                (self.exchange).begin(context, block, self.gathering.rows(), &down);
            }
            Delivery => self.gathering.blobs.delivers_urgent = self.spread.text().is_none(),
            Decision => {
                let is_quorum = |proposal| drafter.is_quorum(proposal, &self.votes());
                self.is_decided = self.spread.proposal().is_some_and(is_quorum);
            }
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Contest | Reports | Blobs | Gather | Pool | Offers | Locks
            | Count | Beacon | Exchange | Rousing => {}
        }
        self.scheduler.retries = self.plays_retry();
    }

    /// Whether it takes part in the block under way, if that is of a retry.
    fn plays_retry(&self) -> bool {
        let chooses = matches!(
            self.block.stage,
            VoterEntries | Gather | Pool | Offers | Locks
        );
        self.retry == Retry::Asked && !(chooses && self.spread.follows_own_list())
    }

    /// Each station has a slot of its own in the voters' entries, so those are a watch too.
    fn has_flood_since_watch(&self) -> bool {
        let (roll_call, speakers) = (self.scheduler.roll_call(), self.entries.speakers());
        roll_call.is_flood(&roll_call.silent(speakers, speakers.len()))
    }

    /// Ends any naming that is over. After the last, no summons is needed.
    fn settle_list(&mut self) {
        let (timetable, index) = (&self.context.timetable, self.block.index);
        if index <= timetable.first(Naming).index || self.block.stage == Naming {
            return;
        }
        if self.naming.close() {
            let list = self.naming.outcome();
            self.spread = spread::Spread::under(list.map(|it| it.name.tag()));
            let announcement = list.map(|it| it.listed.holdings.announcement);
            if core::mem::replace(&mut self.marked_announcement, announcement) != announcement {
                self.gathering.forget_holders();
            }
        }
        if index > timetable.last_naming() {
            self.naming.bind();
        }
    }

    /// Makes its entry as a voter, if it is bound to a list.
    fn sign_entry(&mut self) {
        if let Some(entry) = self.entry.filter(|_| self.naming.bound().is_some()) {
            assert!(
                !self.context.is_barred,
                "it may have entered under another list"
            );
            // A root that has missed the announcement must not hold up its commit.
            let root_lacks = self
                .acceptors_holdings()
                .is_some_and(|it| it.announcement == 0);
            let holds = self.is_holder() || root_lacks && self.announcement.tag != 0;
            let holds = holds && !self.announcement.lacks_keys;
            let has_moved = self.link_estimates().has_moved();
            let statement = entry << 2 | u64::from(has_moved) << 1 | u64::from(holds);
            self.entries.sign(&self.context, statement);
        }
    }

    /// What the radio does in each slot of the block.
    pub fn plan(&self, draws: &dyn CellDraws) -> Vec<Act<Step>> {
        self.plan_ahead(&self.block, draws)
    }

    /// The same for a later block, as things stand.
    pub(super) fn plan_ahead(&self, block: &Block, draws: &dyn CellDraws) -> Vec<Act<Step>> {
        self.scheduler.plan(&self.context.timetable, block, draws)
    }

    /// What the block's frames are sealed for. With none, it sends filler and opens nothing.
    pub fn binding(&self) -> Option<u64> {
        match self.block.stage.binding() {
            Binding::Nothing => Some(0),
            Binding::Acceptors => Some(self.naming.outcome()?.name.0),
            Binding::Proposal => self.spread.digest(),
        }
    }

    /// Writes what it says at `offset` in the block, or returns None for filler. It changes nothing.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let (context, block, scheduler, route) =
            (&self.context, &self.block, &self.scheduler, route!(self));
        let out = Outgoing {
            format: context.format(),
            sign: context.sign,
            body,
        };
        match block.stage {
            RollCall => out.emit(&Roll::answer(context, scheduler, offset)?),
            Verdicts => out.emit(&self.roll.verdict(scheduler, &self.hearsay)?),
            Raises if block.nth == 0 => out.emit(&Roll::raise(scheduler)),
            Raises => out.emit(&frames::RaiseAndNaming {
                raise: Roll::raise(scheduler),
                naming: self.naming_frame(),
            }),
            Naming => out.emit(&self.naming_frame()),
            CallRequests => out.emit(&Cell::call_requests(context, scheduler)?),
            Acknowledgements => out.emit(&frames::Acknowledgement),
            Invitations => out.emit(&Cell::invitation(
                context,
                self.naming.outcome()?,
                scheduler,
            )),
            Echoes => out.emit(&self.cell.echo(context, block, self.gathering.oldest_ask())),
            Watch => out.emit(&self.hearsay.heard()),
            Absences => out.emit(&self.hearsay.down(scheduler.roll_call())),
            RetryRequests => out.emit(&frames::RetryRequest {
                asks: self.retry == Retry::Asked,
                last_list: self.last_list,
                list: self.naming.outcome().map(|it| it.name.tag()),
            }),
            Summons => out.emit(&self.naming.bound().map(|_| frames::Summons)?),
            VoterEntries => out.emit::<frames::VoterEntries>(&self.entries.frame(route, offset)?),
            Pool if block.asker(offset).is_some() && !self.acceptor.as_ref()?.asks => None,
            Pool if block.asker(offset).is_some() => {
                out.emit(&self.gathering.lacked(context, block.pool_part(offset)))
            }
            Reports | Gather | Pool => out.emit(&self.gathering.frame(route, offset)),
            Offers => out.emit(&self.acceptor.as_ref()?.lock.best()?),
            Locks => out.emit(&self.acceptor.as_ref()?.lock.locked()?),
            Launch if context.timetable.launches_draft(block) => {
                out.emit(&self.spread.draft_piece(offset)?)
            }
            Launch => out.emit(&self.spread.plain_piece(offset)?),
            Spread => out.emit(
                &self
                    .spread
                    .sum(route.distance, offset, route.draw(offset))?,
            ),
            Count => out.emit::<frames::Count>(&self.votes.frame(route, offset)?),
            Decision => out.emit(&self.is_decided.then_some(frames::Decision)?),
            Delivery => out.emit(&self.gathering.delivery(route, offset)?),
            Exchange => out.emit(&self.exchange.frame(route, offset)),
            Rousing => out.emit(&frames::Rousing),
            // Its calls are filler, and the beacon has frames of its own.
            Gossip | Silence | Contest | Blobs | Beacon => None,
        }
    }

    fn naming_frame(&self) -> frames::Naming {
        frames::Naming {
            down: self.hearsay.down(self.scheduler.roll_call()),
            list: self.naming.best().map(|it| it.listed.clone()),
        }
    }

    /// Notes that a frame of its plan has gone out.
    pub fn note_sent(&mut self, offset: usize) {
        let route = route!(self);
        match self.block.stage {
            Echoes => self.cell.note_echoed(),
            Pool if self.block.asker(offset).is_some() => {}
            Reports | Gather | Pool => self.gathering.note_sent(route, offset),
            Spread => self.spread.note_sent(offset, route.draw(offset)),
            VoterEntries => self.entries.note_sent(route, offset),
            Exchange => self.exchange.note_sent(route, offset),
            Count => self.votes.note_sent(route, offset),
            Delivery => self.gathering.note_delivered(route, offset),
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Invitations | Contest | Blobs | Watch | Absences
            | RetryRequests | Summons | Offers | Locks | Launch | Decision | Beacon | Rousing => {}
        }
    }

    /// Takes a frame that has opened at `offset` in the block.
    pub fn hear(&mut self, offset: usize, body: &[u8]) -> Result<(), Discard> {
        self.hear_of(offset, body, &body)
    }

    /// The same for the `body` of a frame that others may have heard.
    pub(super) fn hear_of(
        &mut self,
        offset: usize,
        body: &[u8],
        of: &dyn Received,
    ) -> Result<(), Discard> {
        if self.binding().is_none() {
            return Err(Discard::Unexpected);
        }
        let (context, block, route) = (&self.context, &self.block, route!(self));
        let frame = Incoming::new(context.format(), body)?;
        // Each is an error only in a block in which the frame must be from such a sender.
        let (sign, station, rover) = (frame.sign, frame.station(), frame.rover());
        match block.stage {
            RollCall => {
                let (from, answer): (_, frames::RollAnswer) = (station?, frame.parse()?);
                self.hearsay.note(context, from);
                if (self.scheduler.roll_call_mut()).hear(offset, from, answer.reply) {
                    self.roll.hear_answer(context, from, sign, answer);
                }
            }
            Verdicts => {
                let (station, scheduler) = (station?, &mut self.scheduler);
                let verdict: frames::Verdict =
                    frame.parse_with_roll(context.layout.roll(station).len())?;
                let listener = HeardListener {
                    station,
                    sign,
                    heard: verdict.heard,
                };
                self.hearsay.note(context, station);
                (self.roll).hear_verdict(context, listener, &verdict, scheduler, &mut self.hearsay);
            }
            Raises if block.nth == 0 => {
                let (from, raise) = (station?, frame.parse()?);
                self.hearsay.note(context, from);
                self.roll.hear_raise(from, sign, raise, &mut self.scheduler);
            }
            Raises => {
                let (from, frames::RaiseAndNaming { raise, naming }) = (station?, frame.parse()?);
                self.roll.hear_raise(from, sign, raise, &mut self.scheduler);
                // Its raise counts even over a link that works one way.
                _ = self.hear_naming(from, naming);
            }
            Naming => self.hear_naming(station?, frame.parse()?)?,
            CallRequests => {
                Cell::hear_call_requests(context, station?, frame.parse()?, &mut self.scheduler)
            }
            Acknowledgements => self.scheduler.hear_acknowledgement(offset, station?),
            Contest if context.timetable.contest(block) == Some(timetable::Contest::Knocks) => {
                rover?;
                self.cell.hear_knock(sign);
            }
            Contest => {
                let (rover, entry): (_, frames::Entry) = (rover?, frame.parse()?);
                (self.gathering).add_entry(rover, &entry.row, entry.is_holder, entry.ask);
                self.cell.admit(context, sign, &entry);
            }
            Blobs => {
                let frames::CellBlob { blob } = frame.parse()?;
                self.gathering.blobs.hear(blob, None, false);
            }
            Watch => (self.hearsay).hear_heard(route, (station?, sign), frame.parse()?),
            Absences => {
                let (from, down): (_, frames::Down) = (station?, frame.parse()?);
                self.hearsay.hear_heard(route, (from, sign), down.heard);
                (self.hearsay).hear_down(context, from, &down, self.scheduler.roll_call_mut())?;
            }
            RetryRequests => {
                let request: frames::RetryRequest = frame.parse()?;
                // Parts that had different texts have been apart, so one may lack the other's snapshot.
                let last_list = &mut self.last_list;
                let was_apart =
                    (request.last_list).is_some_and(|it| it != *last_list.get_or_insert(it));
                // Two lists in each other's reach would share their slots. The retry's naming makes them one.
                let list = self.naming.outcome().map(|it| it.name.tag());
                let is_apart = request.list.zip(list).is_some_and(|(a, b)| a != b);
                self.retry.ask_if(request.asks || was_apart || is_apart);
            }
            Pool if let Some(place) = block.asker(offset) => {
                self.gathering.hear_lacked(place, frame.parse()?)
            }
            Reports | Gather | Pool => {
                let read = || Incoming::new(context.format(), body)?.parse::<frames::Gathered>();
                match of
                    .parsed(&|| Arc::new(read()))
                    .and_then(|it| it.downcast_ref::<Result<_, Malformed>>())
                {
                    Some(shared) => self
                        .gathering
                        .hear(route, shared.as_ref().map_err(|it| *it)?),
                    None => self.gathering.hear(route, &frame.parse()?),
                }
            }
            Summons => self.naming.bind(),
            VoterEntries => {
                // A neighbour's entry is as good as the summons.
                (self.entries).hear(route, station?, frame.parse::<frames::VoterEntries>()?);
                self.naming.bind();
                self.sign_entry();
            }
            Offers | Locks => {
                let lock = &mut self.acceptor.as_mut().ok_or(Discard::Unexpected)?.lock;
                match block.stage == Offers {
                    true => lock.offer(frame.parse()?),
                    false => lock.hear_locked(frame.parse()?),
                }
            }
            Launch if context.timetable.launches_draft(block) => {
                self.spread.hear_draft(frame.parse()?, block.is_retry)
            }
            Launch | Spread => {
                (self.spread).hear(
                    frame.parse()?,
                    station?,
                    offset,
                    route.distance,
                    block.stage == Launch,
                )?;
            }
            Count => self
                .votes
                .hear(route, station?, frame.parse::<frames::Count>()?),
            Decision => self.is_decided = true,
            Delivery => self.gathering.hear_delivery(route, frame.parse()?),
            Exchange => (self.exchange).hear(route, station?, offset, &frame.parse()?),
            Rousing => {}
            Gossip | Silence | Invitations | Echoes | Beacon => return Err(Discard::Unexpected),
        }
        Ok(())
    }

    fn hear_naming(&mut self, from: Index, frame: frames::Naming) -> Result<(), Discard> {
        let (context, roll_call) = (&self.context, self.scheduler.roll_call_mut());
        self.hearsay.note(context, from);
        self.hearsay
            .hear_down(context, from, &frame.down, roll_call)?;
        (self.naming).consider(
            frame
                .list
                .and_then(|it| AcceptorList::heard(context, from, it)),
        );
        if self.block.is_retry {
            (self.naming).offer_to_lead(context, &roll_call.down());
        }
        Ok(())
    }

    /// Whether it holds the root's announcement.
    fn is_holder(&self) -> bool {
        (self.acceptors_holdings()).is_some_and(|it| it.has_announcement(self.announcement.tag))
    }
}

/// What its station gives it, and takes from it.
impl Relay {
    /// Takes a fix as the roll call begins. Returns whether that needs another plan.
    pub(super) fn take_fix(&mut self, fix: Place, error_m: f64) -> bool {
        let is_news = self.roll.take_fix(&self.context, fix, error_m);
        if is_news {
            self.scheduler.take_fix(self.roll.link_estimates());
        }
        is_news
    }

    pub(super) fn tag_announcement(&mut self, holding: Holding) {
        self.announcement = holding;
    }

    /// Has it take a name from any frame, as a thief would.
    pub(super) fn make_credulous(&mut self) {
        self.hearsay.is_credulous = true;
    }

    /// Takes the entry of the rover that is parked as this station. The naming is over before a row
    /// is sent, so it goes under one name.
    pub(super) fn enter(&mut self, number: u16, row: &[u8], ask: Option<Ask>) {
        self.gathering.add_entry(number, row, self.is_holder(), ask);
    }

    /// Whether no earlier start can have entered this run.
    pub(super) fn may_enter(&self) -> bool {
        !self.context.is_barred
    }

    /// Takes its own entry as a voter, which goes under its one list.
    pub fn enter_voter(&mut self, statement: u64) {
        assert!(
            statement >> (VOTER_ENTRY - 2) == 0,
            "a frame has room for it"
        );
        self.entry = Some(statement).filter(|_| self.may_enter());
    }

    /// The proposal is on its disk. A vote that is late still goes in any turns that are left.
    pub fn cast_vote(&mut self) {
        if self.spread.proposal().is_some() {
            self.votes.sign(&self.context, 0);
        }
    }

    /// The proposal or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.spread.text()
    }

    /// The tag of the acceptors whose text it has taken in. It does so only as a block after the spread begins,
    /// which a pause may skip.
    pub(super) fn list_of_text(&self) -> Option<u8> {
        let is_read = self.block.index > self.context.timetable.last(Spread);
        self.spread.whole_list().filter(|_| is_read)
    }

    /// What it has promised and been promised.
    pub fn scheduler(&self) -> &RelayScheduler {
        &self.scheduler
    }

    /// What it has measured. It begins the next run with these, and saves them as they change.
    pub fn link_estimates(&self) -> &LinkEstimates {
        self.roll.link_estimates()
    }

    pub(super) fn was_heard_badly(&self) -> bool {
        self.roll.was_heard_badly()
    }

    /// The rovers' entries that it has heard of.
    pub fn rows(&self) -> &gather::Gather {
        self.gathering.rows()
    }

    pub(super) fn sums(&self) -> impl Iterator<Item = &Sums> {
        self.exchange.sums()
    }

    /// The voters'.
    pub(super) fn entries(&self) -> Vec<VoterEntry> {
        let entry = |(station, statement): (_, u64)| VoterEntry {
            station,
            statement: statement >> 2,
            has_moved: statement & 2 != 0,
            is_holder: statement & 1 == 1,
        };
        Vec::from_iter(self.entries.signers(self.context.format()).map(entry))
    }

    /// Those whose votes it has heard of.
    pub(super) fn votes(&self) -> Vec<Index> {
        Vec::from_iter(self.votes.signers(self.context.format()).map(|it| it.0))
    }

    pub(super) fn blob_buffer(&self) -> &BlobBuffer {
        &self.gathering.blobs
    }

    pub(super) fn blob_buffer_mut(&mut self) -> &mut BlobBuffer {
        &mut self.gathering.blobs
    }

    pub(super) fn station(&self) -> Index {
        self.context.station
    }

    /// Whether a quorum has voted for the proposal that it holds.
    pub(super) fn is_decided(&self) -> bool {
        self.is_decided && self.spread.proposal().is_some()
    }

    /// The snapshot that the likely proposers hold, and the root's announcement.
    pub(super) fn acceptors_holdings(&self) -> Option<Holdings> {
        Some(self.naming.best()?.listed.holdings)
    }

    /// Whether the root has its announcement, if that is another station.
    pub(super) fn root_has_announcement(&self) -> Option<bool> {
        (self.naming.distance() > 0).then(|| self.is_holder())
    }
}

/// All that bears on entries, proposals and votes.
impl Hash for Relay {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.context.is_barred, self.naming.best().map(|it| it.name)).hash(state);
        (self.naming.state(), self.retry).hash(state);
        (self.roll.answers(), &self.hearsay).hash(state);
        (self.scheduler.opening().is_some(), &self.cell).hash(state);
        self.rows().rows().for_each(|it| it.hash(state));
        (self.entry, self.entries(), self.votes(), self.is_decided).hash(state);
        (self.gathering.frames_heard(), self.blob_buffer()).hash(state);
        (self
            .acceptor
            .as_ref()
            .map(|it| (it.lock, it.draft_digest())))
        .hash(state);
        (
            self.spread.draft_id(),
            self.spread.digest(),
            self.text().is_some(),
        )
            .hash(state);
    }
}
