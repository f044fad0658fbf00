//! One run at one fixed station. Each phase has a part that owns its state, and this file hands each
//! block and each frame to its part.
//!
//! | Part | Blocks | Leaves to later parts |
//! |---|---|---|
//! | `conduct` | All. It has the scheduler and the next three parts, and nothing of any rover | The plan, and whether to play a retry |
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
mod conduct;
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
use self::conduct::{Conduct, Shortfall};
pub(super) use self::context::Carryover;
use self::context::Context;
use self::gathering::Gathering;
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
    conduct: Conduct,
    /// That of the root whose announcement the rows' marks speak of.
    marked_announcement: Option<u16>,
    cell: Cell,
    gathering: Gathering,
    exchange: exchange::Exchange,
    acceptor: Option<Acceptor>,
    pub(super) spread: spread::Spread,
    /// Its own, until its turn comes.
    entry: Option<u64>,
    entries: Tally,
    votes: Tally,
    is_decided: bool,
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
            distance: $relay.conduct.naming().distance(),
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
            conduct: Conduct::new(&context, link_estimates),
            marked_announcement: None,
            cell: Cell::new(&context),
            gathering: Gathering::new(&context),
            exchange: exchange::Exchange::default(),
            acceptor: None,
            spread: spread::Spread::default(),
            entry: None,
            entries: Tally::default(),
            votes: Tally::default(),
            is_decided: false,
            context,
        }
    }

    /// The same relay after the runs that have left it this.
    pub(super) fn with(mut self, carryover: Carryover) -> Relay {
        self.context.carryover = carryover;
        self.conduct.recall(&self.context);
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
            (self.conduct.roll().attendance().iter())
                .for_each(|&it| self.gathering.add_attendee(&self.context, it));
        }
        self.block = *block;
        if self.conduct.enter(&self.context, block) {
            self.follow_list();
        }
        let (context, route) = (&self.context, route!(self));
        let timetable = &context.timetable;
        self.conduct.begin(context, block, self.announcement);
        let is_played = !block.is_retry || self.conduct.is_asked();
        let is_again = block.nth > 0;
        match block.stage {
            Invitations => (self.conduct.unlisted(context).iter())
                .for_each(|&it| self.gathering.add_attendee(context, it)),
            Echoes => self.cell.begin_echoes(context, block),
            // The window's second block only takes the requests of its first outward.
            RetryRequests if is_again && timetable.load().is_window => {}
            RetryRequests => {
                let has_cell = context.layout.colour(context.station).is_some();
                let shortfall = Shortfall {
                    of_spread: is_again && self.spread.is_short(has_cell),
                    of_exchange: self.exchange.has_been_slow(context),
                };
                self.conduct.weigh_retry(context, block, shortfall);
            }
            VoterEntries => self.sign_entry(),
            Gather if block.is_retry && self.conduct.is_asked() => self.gathering.recall(route),
            // It may lack a shore's entries, and would report too few. So it leaves the choice to the retry.
            Pool if timetable.is_quick(block) && self.has_flood_since_watch() => {}
            Pool if !block.is_retry || self.plays_retry() => {
                let frames = [self.gathering.frames_heard(), self.entries.frames_heard()];
                let heard = (frames, block.is_retry);
                let (down, lags) = (
                    self.conduct.scheduler().roll_call().down(),
                    self.announcement.lags,
                );
                let acceptor = (self.conduct.naming().bound()).and_then(|list| {
                    Acceptor::appoint(context, list, &down, self.conduct.hearsay(), heard, lags)
                });
                self.acceptor = acceptor.map(|it| it.after(self.acceptor.take()));
                self.conduct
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
                let yields = self.conduct.scheduler().roll_call().is_in_minority;
                let launches = |it: &Acceptor| match timetable.launches_draft(block) {
                    true => it.lock.may_be_chosen(),
                    false if block.is_retry => it.is_chosen(),
                    // With no retry, nothing else would tell a post that the locks have failed.
                    false => (it.is_chosen() || it.lock.may_be_chosen()) && !yields,
                };
                self.conduct.set_proposer(acceptor.is_some_and(launches));
            }
            Spread if is_again => self.spread.recall(),
            Spread => _ = (self.acceptor.as_ref()).map(|it| it.launch(context, &mut self.spread)),
            Exchange if is_played => {
                let down = self.conduct.scheduler().roll_call().down();
                (self.exchange).begin(context, block, self.gathering.rows(), &down);
            }
            Delivery => self.gathering.blobs.delivers_urgent = self.spread.text().is_none(),
            Decision => {
                let is_quorum = |proposal| drafter.is_quorum(proposal, &self.votes());
                self.is_decided = self.spread.proposal().is_some_and(is_quorum);
            }
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests | Watch
            | Absences | Summons | Acknowledgements | Contest | Reports | Blobs | Gather | Pool
            | Offers | Locks | Count | Beacon | Exchange | Rousing => {}
        }
        self.conduct.take_part_in_retry(self.plays_retry());
    }

    /// Whether it takes part in the block under way, if that is of a retry.
    fn plays_retry(&self) -> bool {
        let chooses = matches!(
            self.block.stage,
            VoterEntries | Gather | Pool | Offers | Locks
        );
        self.conduct.is_asked() && !(chooses && self.spread.follows_own_list())
    }

    /// Each station has a slot of its own in the voters' entries, so those are a watch too.
    fn has_flood_since_watch(&self) -> bool {
        let (roll_call, speakers) = (
            self.conduct.scheduler().roll_call(),
            self.entries.speakers(),
        );
        roll_call.is_flood(&roll_call.silent(speakers, speakers.len()))
    }

    /// Takes the outcome of a naming that has just ended.
    fn follow_list(&mut self) {
        let list = self.conduct.naming().outcome();
        self.spread = spread::Spread::under(list.map(|it| it.name.tag()));
        let announcement = list.map(|it| it.listed.holdings.announcement);
        if core::mem::replace(&mut self.marked_announcement, announcement) != announcement {
            self.gathering.forget_holders();
        }
    }

    /// Makes its entry as a voter, if it is bound to a list.
    fn sign_entry(&mut self) {
        if let Some(entry) = self
            .entry
            .filter(|_| self.conduct.naming().bound().is_some())
        {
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
        self.conduct
            .scheduler()
            .plan(&self.context.timetable, block, draws)
    }

    /// What the block's frames are sealed for. With none, it sends filler and opens nothing.
    pub fn binding(&self) -> Option<u64> {
        match self.block.stage.binding() {
            Binding::Nothing => Some(0),
            Binding::Acceptors => Some(self.conduct.naming().outcome()?.name.0),
            Binding::Proposal => self.spread.digest(),
        }
    }

    /// Writes what it says at `offset` in the block, or returns None for filler. It changes nothing.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let (context, block, scheduler, route) = (
            &self.context,
            &self.block,
            self.conduct.scheduler(),
            route!(self),
        );
        let out = Outgoing {
            format: context.format(),
            sign: context.sign,
            body,
        };
        match block.stage {
            RollCall | Verdicts | Raises | Naming | Watch | Absences | RetryRequests | Summons => {
                self.conduct.frame(route, offset, out)
            }
            CallRequests => out.emit(&Cell::call_requests(context, scheduler)?),
            Acknowledgements => out.emit(&frames::Acknowledgement),
            Invitations => out.emit(&Cell::invitation(
                context,
                self.conduct.naming().outcome()?,
                scheduler,
            )),
            Echoes => out.emit(&self.cell.echo(context, block, self.gathering.oldest_ask())),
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
            RollCall | Verdicts | Raises | Naming | CallRequests | Acknowledgements | Watch
            | Absences | RetryRequests | Summons => self.conduct.hear(route, offset, frame)?,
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
            VoterEntries => {
                // A neighbour's entry is as good as the summons.
                (self.entries).hear(route, station?, frame.parse::<frames::VoterEntries>()?);
                self.conduct.bind();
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

    /// Whether it holds the root's announcement.
    fn is_holder(&self) -> bool {
        (self.acceptors_holdings()).is_some_and(|it| it.has_announcement(self.announcement.tag))
    }
}

/// What its station gives it, and takes from it.
impl Relay {
    /// Takes a fix as the roll call begins. Returns whether that needs another plan.
    pub(super) fn take_fix(&mut self, fix: Place, error_m: f64) -> bool {
        self.conduct.take_fix(&self.context, fix, error_m)
    }

    pub(super) fn tag_announcement(&mut self, holding: Holding) {
        self.announcement = holding;
    }

    /// Has it take a name from any frame, as a thief would.
    pub(super) fn make_credulous(&mut self) {
        self.conduct.make_credulous();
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
        self.conduct.scheduler()
    }

    /// What it has measured. It begins the next run with these, and saves them as they change.
    pub fn link_estimates(&self) -> &LinkEstimates {
        self.conduct.roll().link_estimates()
    }

    pub(super) fn was_heard_badly(&self) -> bool {
        self.conduct.roll().was_heard_badly()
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
        Some(self.conduct.naming().best()?.listed.holdings)
    }

    /// Whether the root has its announcement, if that is another station.
    pub(super) fn root_has_announcement(&self) -> Option<bool> {
        (self.conduct.naming().distance() > 0).then(|| self.is_holder())
    }
}

/// All that bears on entries, proposals and votes.
impl Hash for Relay {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.context.is_barred, &self.conduct, &self.cell).hash(state);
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
