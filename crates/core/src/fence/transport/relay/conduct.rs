//! All that decides when a relay transmits, and how loudly.
//!
//! The invariant: none of it follows from a rover. Only this part can change the scheduler, and it holds no entry,
//! blob or text. It hears only the blocks in which no rover speaks. The other parts can tell it no more than
//! [`Shortfall`] and the last four methods take, which follows from the frames of fixed stations that they have counted.

use core::hash::{Hash, Hasher};

use super::super::announcements::Holding;
use super::context::Context;
use super::hearsay::{HeardListener, Hearsay};
use super::naming::{AcceptorList, BestList};
use super::roll::{Attendee, Roll};
use super::route::Route;
use crate::fence::access::{Appointment, CallRequest, RelayScheduler};
use crate::fence::frames::{self, Incoming, Outgoing};
use crate::fence::timetable::Block;
use crate::fence::timetable::Stage::*;
use crate::fence::{Index, LinkEstimates};
use crate::{Discard, Place};

#[derive(Clone)]
pub(super) struct Conduct {
    scheduler: RelayScheduler,
    roll: Roll,
    hearsay: Hearsay,
    naming: BestList,
    retry: Retry,
    /// As in a [`frames::RetryRequest`].
    last_list: Option<u8>,
}

/// The crossings in which a relay has heard or sent too few frames. Those are as many whatever they carry.
#[derive(Clone, Copy)]
pub(super) struct Shortfall {
    pub of_spread: bool,
    pub of_exchange: bool,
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

impl Conduct {
    pub fn new(context: &Context, link_estimates: LinkEstimates) -> Conduct {
        let own = (context.station, context.salt);
        Conduct {
            scheduler: RelayScheduler::new(context.layout.clone(), own, link_estimates.clone()),
            roll: Roll::new(link_estimates),
            hearsay: Hearsay::new(context.station),
            naming: BestList::default(),
            retry: Retry::Unasked,
            last_list: None,
        }
    }

    /// Takes what the last run has left.
    pub fn recall(&mut self, Context { carryover, .. }: &Context) {
        self.last_list = carryover.last_list.filter(|_| carryover.has_past);
    }

    pub fn scheduler(&self) -> &RelayScheduler {
        &self.scheduler
    }

    pub fn roll(&self) -> &Roll {
        &self.roll
    }

    pub fn hearsay(&self) -> &Hearsay {
        &self.hearsay
    }

    pub fn naming(&self) -> &BestList {
        &self.naming
    }

    /// Whether it has asked for the coming retry, or been asked.
    pub fn is_asked(&self) -> bool {
        self.retry == Retry::Asked
    }

    /// The relay itself, if no listener reports it.
    pub fn unlisted(&self, context: &Context) -> Option<Attendee> {
        self.roll
            .unlisted(context, self.scheduler.roll_call().was_deaf)
    }

    /// Comes first in each block. Returns whether that has ended a naming. After the last, no summons is needed.
    pub fn enter(&mut self, Context { timetable, .. }: &Context, block: &Block) -> bool {
        self.scheduler.begin(block);
        if block.index <= timetable.first(Naming).index || block.stage == Naming {
            return false;
        }
        let has_ended = self.naming.close();
        if block.index > timetable.last_naming() {
            self.naming.bind();
        }
        has_ended
    }

    /// Comes next.
    pub fn begin(&mut self, context: &Context, block: &Block, announcement: Holding) {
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
        match block.stage {
            Raises if block.nth == 0 => {
                let (scheduler, hearsay) = (&self.scheduler, &self.hearsay);
                let own = self
                    .roll
                    .conclude(context, scheduler, hearsay, announcement);
                self.naming.consider(own);
            }
            Naming if block.is_retry && self.retry == Retry::Asked => {
                let own = (self.roll).list_again(context, &self.hearsay, announcement);
                self.naming.reopen(own);
                (self.naming).offer_to_lead(context, &self.scheduler.roll_call().down());
            }
            Invitations => self.hearsay = Hearsay::new(context.station),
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
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Contest | Echoes | Reports | Blobs | RetryRequests
            | VoterEntries | Gather | Pool | Offers | Locks | Launch | Spread | Count
            | Decision | Delivery | Beacon | Exchange | Rousing => {}
        }
    }

    /// Decides whether to ask for a retry, as a `block` of requests begins.
    pub fn weigh_retry(&mut self, context: &Context, block: &Block, shortfall: Shortfall) {
        let (_, is_flood) = self.hearsay.silent(self.scheduler.roll_call());
        self.last_list.take_if(|_| block.nth > 0);
        let lacks = self.naming.outcome().is_some_and(|list| match block.nth {
            0 => context.carryover.has_past && !list.listed.has_senior,
            _ => shortfall.of_spread,
        });
        self.retry = Retry::Unasked;
        (self.retry)
            .ask_if(shortfall.of_exchange || is_flood || lacks || self.scheduler.is_beside_a_gap());
    }

    /// Writes what it says at `offset` in one of its own blocks.
    pub fn frame(
        &self,
        Route { context, block, .. }: Route,
        offset: usize,
        out: Outgoing,
    ) -> Option<()> {
        let scheduler = &self.scheduler;
        match block.stage {
            RollCall => out.emit(&Roll::answer(context, scheduler, offset)?),
            Verdicts => out.emit(&self.roll.verdict(scheduler, &self.hearsay)?),
            Raises if block.nth == 0 => out.emit(&Roll::raise(scheduler)),
            Raises => out.emit(&frames::RaiseAndNaming {
                raise: Roll::raise(scheduler),
                naming: self.naming_frame(),
            }),
            Naming => out.emit(&self.naming_frame()),
            Watch => out.emit(&self.hearsay.heard()),
            Absences => out.emit(&self.hearsay.down(scheduler.roll_call())),
            RetryRequests => out.emit(&frames::RetryRequest {
                asks: self.retry == Retry::Asked,
                last_list: self.last_list,
                list: self.naming.outcome().map(|it| it.name.tag()),
            }),
            Summons => out.emit(&self.naming.bound().map(|_| frames::Summons)?),
            Gossip | Silence | CallRequests | Acknowledgements | Invitations | Contest | Echoes
            | Reports | Blobs | VoterEntries | Gather | Pool | Offers | Locks | Launch | Spread
            | Count | Decision | Delivery | Beacon | Exchange | Rousing => None,
        }
    }

    fn naming_frame(&self) -> frames::Naming {
        frames::Naming {
            down: self.hearsay.down(self.scheduler.roll_call()),
            list: self.naming.best().map(|it| it.listed.clone()),
        }
    }

    /// Takes a fixed station's frame in one of those, or in the calls for the cells.
    pub fn hear(&mut self, route: Route, offset: usize, frame: Incoming) -> Result<(), Discard> {
        let (context, block) = (route.context, route.block);
        let (sign, station) = (frame.sign, frame.station());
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
                _ = self.hear_naming(route, from, naming);
            }
            Naming => self.hear_naming(route, station?, frame.parse()?)?,
            CallRequests => self.hear_call_requests(context, station?, frame.parse()?),
            Acknowledgements => self.scheduler.hear_acknowledgement(offset, station?),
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
            Summons => self.naming.bind(),
            Gossip | Silence | Invitations | Contest | Echoes | Reports | Blobs | VoterEntries
            | Gather | Pool | Offers | Locks | Launch | Spread | Count | Decision | Delivery
            | Beacon | Exchange | Rousing => return Err(Discard::Unexpected),
        }
        Ok(())
    }

    fn hear_naming(
        &mut self,
        route: Route,
        from: Index,
        frame: frames::Naming,
    ) -> Result<(), Discard> {
        let (context, roll_call) = (route.context, self.scheduler.roll_call_mut());
        self.hearsay.note(context, from);
        self.hearsay
            .hear_down(context, from, &frame.down, roll_call)?;
        (self.naming).consider(
            frame
                .list
                .and_then(|it| AcceptorList::heard(context, from, it)),
        );
        if route.block.is_retry {
            (self.naming).offer_to_lead(context, &roll_call.down());
        }
        Ok(())
    }

    /// Takes the call requests of another cell's `listener`.
    fn hear_call_requests(
        &mut self,
        context: &Context,
        listener: Index,
        requests: frames::CallRequests,
    ) {
        for (nth, call) in (1..).zip(requests.calls) {
            if call.caller == context.station {
                self.scheduler.hear_call_request(CallRequest {
                    listener,
                    salt: requests.salt,
                    nth,
                    call: call.step,
                    borrowed: call.borrowed,
                });
            }
        }
    }

    /// Takes a fix as the roll call begins. Returns whether that needs another plan.
    pub fn take_fix(&mut self, context: &Context, fix: Place, error_m: f64) -> bool {
        let is_news = self.roll.take_fix(context, fix, error_m);
        if is_news {
            self.scheduler.take_fix(self.roll.link_estimates());
        }
        is_news
    }

    /// Has it take a name from any frame, as a thief would.
    pub fn make_credulous(&mut self) {
        self.hearsay.is_credulous = true;
    }

    /// Says that a neighbour has entered under its list.
    pub fn bind(&mut self) {
        self.naming.bind();
    }

    /// Says where it stands among the acceptors.
    pub fn appoint(&mut self, appointment: Option<Appointment>) {
        self.scheduler.appoint(appointment);
    }

    /// Says whether the offers have made it the proposer.
    pub fn set_proposer(&mut self, is_proposer: bool) {
        self.scheduler.set_proposer(is_proposer);
    }

    /// Says whether it plays the block under way, if that is of a retry. It plays none unasked.
    pub fn take_part_in_retry(&mut self, takes_part: bool) {
        self.scheduler.retries = takes_part && self.is_asked();
    }
}

/// All that bears on entries, proposals and votes.
impl Hash for Conduct {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.naming.best().map(|it| it.name), self.naming.state()).hash(state);
        (self.retry, self.roll.answers(), &self.hearsay).hash(state);
        self.scheduler.opening().is_some().hash(state);
    }
}
