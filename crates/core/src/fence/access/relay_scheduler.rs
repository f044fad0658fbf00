//! A fixed station's plan. It follows from the fence, its measured steps, and other fixed stations.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::detour::{detour, take_row, widest_gap};
use super::loans::{Loan, Loans};
use super::{Act, Borrowed, CellDraws, RollCall};
use crate::Slot;
use crate::fence::timetable::{ACCEPTORS, Block, CYCLE, Layout, PoolTurn, Stage, Timetable};
use crate::fence::{Answer, Caller, Cell, Index, LinkEstimates, Opening, Step};

/// A call request and its acknowledgement go so many steps over the answer's, which only just arrives.
const LOUDER: u8 = 4;

/// So many listeners side by side that fall silent after the roll call are taken for a flood.
const FLOODED_ROW: usize = 4;

/// What a listener tells one of its callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallRequest {
    /// The listener.
    pub listener: Index,
    /// That of the listener's start, and so of the cell's draws.
    pub salt: u64,
    /// The caller's place in the law, from 1.
    pub nth: u8,
    /// How loudly it calls.
    pub call: Step,
    /// The same in the halves that the listener has borrowed.
    pub borrowed: Borrowed<Step>,
}

/// Where an acceptor stands on its list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appointment {
    /// A bit for its own place, and for each in which it forwards.
    pub places: u16,
    /// Among those that have any.
    pub place_among_live: usize,
}

/// What a fixed station has promised and been promised, in one run.
#[derive(Clone)]
pub struct RelayScheduler {
    layout: Arc<Layout>,
    station: Index,
    salt: u64,
    /// As the run began. Every step of the run follows from these, so a cover keeps to its promise.
    link_estimates: LinkEstimates,
    /// By half. Once the `loans` are known, as the raises begin, none falls.
    covers: Vec<Option<Step>>,
    loans: Option<Loans>,
    /// The same, less those in which a borrower may need it. It is empty until then.
    promise: Vec<Option<Step>>,
    /// The raises that listeners have asked for, its own too. None falls in a run.
    asked: BTreeMap<Index, u8>,
    /// Whether it [pleads](Cell::plea) for its own.
    pub(crate) pleads: bool,
    roll_call: RollCall,
    pledges: Pledges,
    /// Its turns in a cycle of the waves, as bits.
    turns: u64,
    through_turns: u64,
    /// Those that take their place beside a gap.
    detour: Option<u64>,
    acceptor: Option<Appointment>,
    is_proposer: bool,
    /// Whether it plays the blocks of a retry.
    pub(crate) retries: bool,
    /// Whether it may hear an acceptor.
    is_central: bool,
}

/// All that rests on the roll call.
#[derive(Clone, Default)]
struct Pledges {
    /// The covers that each station of its roll has promised, by half.
    covers: BTreeMap<Index, Vec<Option<Step>>>,
    opening: Option<Opening>,
    borrowed: Borrowed<Opening>,
    acknowledged: Vec<Index>,
    /// By half, each with its step for that.
    call_requests: BTreeMap<usize, CallRequest>,
}

impl RelayScheduler {
    /// For the start of `station` that has this `salt`.
    pub fn new(
        layout: Arc<Layout>,
        (station, salt): (Index, u64),
        link_estimates: LinkEstimates,
    ) -> RelayScheduler {
        let cover = |it| link_estimates.cover(layout.open(it), |_| 0);
        RelayScheduler {
            covers: Vec::from_iter((0..layout.shape().colours).map(cover)).repeat(2),
            loans: None,
            promise: Vec::new(),
            asked: BTreeMap::new(),
            pleads: false,
            roll_call: RollCall::missed(layout.clone(), station),
            pledges: Pledges::default(),
            turns: layout.turns(station),
            through_turns: layout.through_turns(station),
            detour: None,
            acceptor: None,
            is_proposer: false,
            retries: false,
            is_central: true,
            layout,
            station,
            salt,
            link_estimates,
        }
    }

    /// Call it before anything else in a block. A station that was paused may skip any.
    pub fn begin(&mut self, block: &Block) {
        let (layout, station) = (&self.layout, self.station);
        if block.stage == Stage::RollCall {
            self.roll_call = RollCall::new(layout.clone(), station, &self.link_estimates);
        }
        if (block.stage, block.nth) == (Stage::Raises, 0) {
            self.roll_call.miss_the_silent();
        }
        let deciding = match layout.shape().callers {
            1 => Stage::Invitations,
            _ => Stage::CallRequests,
        };
        // A loan further along may have taken some of the covers that it expected.
        let is_short = |(&it, _): (&Index, _)| {
            (self.roll_call.answer_of(it))
                .is_some_and(|answer| self.expected(it, answer) != Some(answer))
        };
        let has_first_promises = (block.stage, block.nth) == (Stage::Raises, 1);
        if block.stage == Stage::Verdicts
            || has_first_promises && self.pledges.covers.iter().any(is_short)
        {
            self.ask(&[]);
        }
        if has_first_promises && let Some(gone) = self.flooded() {
            self.ask(&gone);
        }
        if block.stage == Stage::Raises {
            self.raise_covers();
        } else if block.stage == deciding {
            self.decide();
        }
    }

    /// Those that have answered and promised nothing, if a row of listeners is among them. Lost frames seldom make one.
    fn flooded(&self) -> Option<Vec<Index>> {
        let roll = self.layout.roll(self.station).iter().map(|it| it.0);
        let answerers = roll.filter(|&it| self.roll_call.answer_of(it).is_some());
        let silent = Vec::from_iter(answerers.filter(|it| !self.pledges.covers.contains_key(it)));
        let mut listeners = silent.clone();
        listeners.retain(|&it| self.layout.colour(it).is_some());
        let mut rows = core::iter::from_fn(|| take_row(&self.layout, &mut listeners));
        rows.any(|it| it.len() >= FLOODED_ROW).then_some(silent)
    }

    /// Asks for the raise that it needs without the stations that are `gone`.
    fn ask(&mut self, gone: &[Index]) {
        let expected = |it, answer| self.expected(it, answer).filter(|_| !gone.contains(&it));
        let open = self
            .layout
            .colour(self.station)
            .map(|it| self.layout.open(it));
        if let Some((cell, deaf)) = open.and_then(|it| self.cell(it, expected)) {
            let (raise, plea) = (cell.best_raise(deaf), cell.plea(deaf));
            self.pleads = plea.is_some();
            (self.asked).insert(self.station, plea.unwrap_or(raise).max(self.raise()));
        }
    }

    /// The `answer` of a `station`, unless that has since promised less.
    fn expected(&self, station: Index, answer: Answer) -> Option<Answer> {
        let Some(promised) = self.promised_to_own(station) else {
            return Some(answer).filter(|_| !self.pledges.covers.contains_key(&station));
        };
        Some(if promised < answer.cover {
            answer.covering(promised)
        } else {
            answer
        })
    }

    /// The quieter of the covers that `station` has promised in the halves of this one's colour.
    fn promised_to_own(&self, station: Index) -> Option<Step> {
        let halves = self.layout.halves(self.layout.colour(self.station)?);
        (halves.into_iter().map(|it| self.promised(station, it))).min()?
    }

    fn promised(&self, station: Index, half: usize) -> Option<Step> {
        self.pledges.covers.get(&station)?[half]
    }

    fn raise_covers(&mut self) {
        let layout = &self.layout;
        let loans =
            (self.loans).get_or_insert_with(|| Loans::after(&self.roll_call, layout, self.station));
        let asked = |it| self.asked.get(&it).copied().unwrap_or(0);
        for (half, cover) in self.covers.iter_mut().enumerate() {
            *cover = self.link_estimates.cover(&loans.open(layout, half), asked);
        }
        self.promise.clone_from(&self.covers);
        for half in (loans.kept_free(layout, self.station)).flat_map(|it| layout.halves(it)) {
            self.promise[half] = None;
        }
    }

    fn decide(&mut self) -> Option<()> {
        let open = self.layout.open(self.layout.colour(self.station)?);
        let promised = |it, answer: Answer| Some(answer.covering(self.promised_to_own(it)?));
        let (cell, deaf) = self.cell(open, promised)?;
        let own = cell.open_at(self.raise(), deaf).ok()?;
        self.pledges.opening = Some(own);
        let loans = self.loans.as_ref()?;
        let borrow = |it: Loan| Some((it.half as u8, self.borrow(it, loans, &own)?));
        let borrowed = Vec::from_iter(loans.to(self.station).filter_map(borrow));
        self.pledges.borrowed = core::array::from_fn(|it| borrowed.get(it).copied());
        Some(())
    }

    /// How its cell opens in the half of a `loan`, if that can be with the invitation and the callers of its `own`.
    fn borrow(&self, loan: Loan, loans: &Loans, own: &Opening) -> Option<Opening> {
        let (layout, heard) = (&self.layout, &self.pledges.covers);
        let callers = |it: &Opening| Vec::from_iter(it.callers().iter().map(|it| it.station));
        let own_callers = callers(own);
        // A neighbour that promises a cover there takes the lender to be up, and might call for it.
        let mut near = loan.speakers(layout).chain(own_callers.iter().copied());
        if heard.contains_key(&loan.lender) || near.any(|it| self.promised(it, loan.half).is_some())
        {
            return None;
        }
        let owners = layout.open(layout.colour(loan.lender)?);
        let is_near =
            |&&it: &&Index| layout.apart_m(it, self.station) < 3.0 * layout.fence().design.reach_m;
        let standbys =
            (owners.iter().filter(is_near)).flat_map(|&it| layout.fence().standby(it, owners));
        let may_call = Vec::from_iter(standbys);
        let promised = |it, answer: Answer| match own_callers.contains(&it) {
            true => Some(answer),
            false if may_call.contains(&it) => None,
            false => Some(answer.covering(self.promised(it, loan.half)?)),
        };
        let (cell, deaf) = self.cell(&loans.open(layout, loan.half), promised)?;
        let opening = cell.open_at(own.raise, deaf).ok()?;
        (opening.invitation >= own.invitation && callers(&opening) == own_callers)
            .then_some(opening)
    }

    /// Takes its `link_estimates` as its fix has left them, before it has planned the roll call that has begun.
    pub(crate) fn take_fix(&mut self, link_estimates: &LinkEstimates) {
        // Its covers follow from them too.
        *self = RelayScheduler {
            pledges: core::mem::take(&mut self.pledges),
            ..RelayScheduler::new(
                self.layout.clone(),
                (self.station, self.salt),
                link_estimates.clone(),
            )
        };
        self.roll_call = RollCall::new(self.layout.clone(), self.station, &self.link_estimates);
    }

    /// Its cell while `open` are open, with the answers as they are `promised`, and a bit for each station that is deaf.
    fn cell(
        &self,
        open: &[Index],
        promised: impl Fn(Index, Answer) -> Option<Answer>,
    ) -> Option<(Cell, u32)> {
        if self.link_estimates.has_moved() {
            return None;
        }
        let answer = |it| promised(it, self.roll_call.answer_of(it)?);
        let roll = self
            .layout
            .roll(self.station)
            .iter()
            .map(|&(station, _)| station)
            .collect();
        let cell = (self.layout.fence()).cell_with_roll(roll, self.station, open, answer);
        let deaf = bits(cell.roll(), |it| self.roll_call.is_deaf(it));
        let listeners = Vec::from_iter(
            self.layout
                .answers(self.station)
                .map(|(listener, _)| listener),
        );
        let own = (self.layout.fence(), self.station);
        match self.link_estimates.finds_ground_even(own, &listeners) {
            true => Some((cell.on_even_ground(), deaf)),
            false => Some((cell, deaf)),
        }
    }

    /// The raise that it asks for.
    pub fn raise(&self) -> u8 {
        self.asked.get(&self.station).copied().unwrap_or(0)
    }

    /// Its covers follow from the next block of raises, so none rises before its radio has the plan.
    pub fn hear_raise(&mut self, listener: Index, raise: u8) {
        if raise > 0 && listener != self.station {
            let asked = self.asked.entry(listener).or_default();
            *asked = raise.max(*asked);
        }
    }

    /// It asks for the `raise` too, if it has the colour of the `listener` that pleads for it.
    pub fn hear_plea(&mut self, listener: Index, raise: u8) {
        if self.layout.colour(listener) == self.layout.colour(self.station) {
            self.asked.insert(self.station, raise.max(self.raise()));
        }
    }

    /// The cover that it promises in each half, once the raises have begun.
    pub fn promise(&self) -> &[Option<Step>] {
        &self.promise
    }

    /// The run's roll call.
    pub fn roll_call(&self) -> &RollCall {
        &self.roll_call
    }

    /// The same, to be told what was heard.
    pub fn roll_call_mut(&mut self) -> &mut RollCall {
        &mut self.roll_call
    }

    /// The start of `station` that answered the roll call is still up, and promises these `covers`.
    pub fn hear_promise(&mut self, station: Index, covers: Vec<Option<Step>>) {
        self.pledges.covers.insert(station, covers);
    }

    /// How its cell opens, if its callers acknowledge.
    pub fn opening(&self) -> Option<&Opening> {
        self.pledges.opening.as_ref()
    }

    /// The halves in which it also opens, once they have.
    pub fn borrowed(&self) -> Borrowed<()> {
        (self.pledges.borrowed).map(|it| Some((it.filter(|it| self.has_callers(&it.1))?.0, ())))
    }

    fn has_callers(&self, opening: &Opening) -> bool {
        let has_acknowledged = |it: &&Caller| self.pledges.acknowledged.contains(&it.station);
        opening.callers().iter().filter(has_acknowledged).count() >= opening.fewest_callers.into()
    }

    /// Each of its callers, and what that is told.
    pub fn call_requests(&self) -> Option<impl Iterator<Item = (Index, CallRequest)>> {
        let request = |(nth, caller): (usize, &Caller)| {
            let step = |(half, it): (u8, Opening)| (half, it.callers()[nth].call);
            let request = CallRequest {
                listener: self.station,
                salt: self.salt,
                nth: 1 + nth as u8,
                call: caller.call,
                borrowed: self.pledges.borrowed.map(|it| it.map(step)),
            };
            (caller.station, request)
        };
        Some(self.opening()?.callers().iter().enumerate().map(request))
    }

    /// It calls for one listener in a half, in place of its cover. One acknowledgement stands for all the
    /// halves of a request, so it takes all or none.
    pub fn hear_call_request(&mut self, request: CallRequest) -> Option<()> {
        let (layout, loans) = (&self.layout, self.loans.as_ref()?);
        let own = (layout.halves(layout.colour(request.listener)?)).map(|it| (it, request.call));
        let borrowed = (request.borrowed.iter().flatten()).map(|&(half, call)| (half.into(), call));
        // A borrower cannot know who else would count on a cover.
        let is_free = |(half, _): (usize, _)| {
            self.promise[half].is_none() && !loans.open(layout, half).contains(&self.station)
        };
        let calls = own.into_iter().chain(borrowed.clone());
        let taken = &mut self.pledges.call_requests;
        (borrowed.clone().all(is_free) && calls.clone().all(|(half, _)| !taken.contains_key(&half)))
            .then(|| {
                taken.extend(calls.map(|(half, call)| (half, CallRequest { call, ..request })))
            })
    }

    /// The listener that it calls for in a `half`, which may be itself.
    pub fn calls_for(&self, half: usize) -> Option<Index> {
        let own = self.opening_in(half).map(|_| self.station);
        own.or(self.pledges.call_requests.get(&half).map(|it| it.listener))
    }

    fn opening_in(&self, half: usize) -> Option<&Opening> {
        let own = self.opening().filter(|it| self.has_callers(it))?;
        if self.layout.colour(self.station) == Some(half % (self.covers.len() / 2)) {
            return Some(own);
        }
        let mut borrowed = self.pledges.borrowed.iter().flatten();
        let (_, opening) = borrowed.find(|it| usize::from(it.0) == half)?;
        self.has_callers(opening).then_some(opening)
    }

    /// Takes what `from` has sent in this slot of the acknowledgements.
    pub fn hear_acknowledgement(&mut self, offset: usize, from: Index) {
        if self.layout.call_slot(self.station) == Some(offset % self.layout.shape().call_slots) {
            self.pledges.acknowledged.push(from);
        }
    }

    /// Makes up for those that are down: before the naming, and again once that has told it the `acceptors`.
    /// It has just heard the `speakers`.
    pub fn take_turns(
        &mut self,
        timetable: &Timetable,
        (acceptors, lead): (&[Option<Index>], usize),
        speakers: &[Index],
    ) {
        let links = self.layout.links(self.station);
        self.is_central =
            acceptors.is_empty() || acceptors.iter().flatten().any(|it| links.contains(it));
        if self.roll_call.is_outnumbered() || self.roll_call.is_in_minority {
            return;
        }
        let down = self.roll_call.down();
        let mut from_lead = acceptors.iter().skip(lead).flatten().copied();
        let root = from_lead.find(|it| !down.contains(it));
        // The waves lead to the root that was named. Only a detour leads to the one that takes its place.
        let least_pace = match root == acceptors.first().copied().flatten() {
            true => timetable.least_pace(),
            false => usize::MAX,
        };
        self.detour = detour(&self.layout, self.station, root, &down, least_pace);
        self.turns = self.roll_call.turns(Layout::turns, speakers);
        if timetable.goes_through() {
            self.through_turns = self.roll_call.turns(Layout::through_turns, speakers);
        }
    }

    /// Whether a stretch of listeners near it is down.
    pub(crate) fn is_beside_a_gap(&self) -> bool {
        widest_gap(&self.layout, self.station, &self.roll_call.down()).is_some()
    }

    /// Takes the outcome of the naming.
    pub fn appoint(&mut self, acceptor: Option<Appointment>) {
        self.acceptor = acceptor;
    }

    /// Takes the outcome of the offers, which goes by what each acceptor has heard of fixed stations.
    pub fn set_proposer(&mut self, is_proposer: bool) {
        self.is_proposer = is_proposer;
    }

    /// What the radio does in each slot of `block`, under the run's `draws`.
    pub fn plan(
        &self,
        timetable: &Timetable,
        block: &Block,
        draws: &dyn CellDraws,
    ) -> Vec<Act<Step>> {
        if block.is_retry && !self.retries {
            // One beside the count's detour may have seen no flood itself.
            let listens = block.stage == Stage::Absences && timetable.follows_spread(block);
            return vec![if listens { Act::Listen } else { Act::Sleep }; block.slots];
        }
        if block.stage.opens_cells() {
            return self.plan_cells(timetable, block, draws);
        }
        let (layout, shape) = (&self.layout, self.layout.shape());
        let design = layout.fence().design;
        let (own_colour, top) = (layout.colour(self.station), design.ladder().top());
        let first_turn = (block.stage.is_inward()).then(|| layout.first_turns_step(self.station));
        let louder = |step: Step| top.min(Step(step.0.saturating_add(LOUDER)));
        let open = self.opening().filter(|it| self.has_callers(it));
        let or_listen = |step: Option<Step>| step.map_or(Act::Listen, Act::Frame);
        let as_acceptor = |has_turn: &dyn Fn(Appointment) -> bool| {
            (self.acceptor).map_or(Act::Sleep, |it| or_listen(has_turn(it).then_some(top)))
        };
        let heartbeat_slot = layout.heartbeat_slot(self.station);
        let echo_slot = layout.echo_slot(self.station);
        let in_heartbeat = |offset: usize| {
            let is_due = heartbeat_slot == offset % shape.heartbeat_slots;
            or_listen(is_due.then_some(top))
        };
        // A detour leaves most listeners too few turns for their blobs. So a quick gather or exchange keeps to the waves,
        // and leaves the gap to the retry.
        let takes_rows = matches!(block.stage, Stage::Gather | Stage::Exchange);
        let turns = match takes_rows && timetable.is_quick(block) {
            true if timetable.goes_through() => self.through_turns,
            true => self.turns,
            false => self.detour.unwrap_or(self.turns),
        };
        let has_turn = |slot: usize| turns >> (slot % CYCLE) & 1 == 1;
        // No watch comes before these waves, and those that bridge a new flood may have no clear turn in them.
        let with_round = |offset: usize, slots: usize, is_inward: bool| {
            let round = timetable.middle_round(block, slots);
            let since = offset - round.len() * usize::from(offset >= round.end);
            match round.contains(&offset) {
                true => in_heartbeat(offset - round.start),
                false => or_listen(has_turn(if is_inward { !since } else { since }).then_some(top)),
            }
        };
        let act = |offset: usize| {
            let colour = offset % shape.colours;
            let has_call_slot = |it| layout.call_slot(it) == Some(offset % shape.call_slots);
            match block.stage {
                Stage::Silence | Stage::Gossip => Act::Sleep,
                Stage::Launch if self.is_proposer => Act::Frame(top),
                Stage::Launch if self.is_central => Act::Listen,
                Stage::Launch => Act::Sleep,
                Stage::RollCall => match self.roll_call.sending(offset) {
                    None if !self.roll_call.awaits(offset) => Act::Sleep,
                    sending => or_listen(sending.map(|it| it.sent_at)),
                },
                Stage::Raises | Stage::Watch | Stage::Absences | Stage::Rousing => {
                    in_heartbeat(offset)
                }
                // Any station may be the one that passes a flood.
                Stage::Offers | Stage::Locks if block.is_retry && self.is_central => {
                    in_heartbeat(offset)
                }
                Stage::Offers | Stage::Locks if timetable.has_slot_for_each_acceptor() => {
                    as_acceptor(&|_| heartbeat_slot == offset % shape.heartbeat_slots)
                }
                Stage::Naming if block.is_retry => match offset % timetable.lap() {
                    since if since < shape.heartbeat_slots => in_heartbeat(since),
                    _ => or_listen(has_turn(offset).then_some(top)),
                },
                Stage::Beacon => {
                    or_listen(layout.sends_beacon(self.station, offset).then_some(top))
                }
                Stage::Verdicts => {
                    or_listen((layout.verdict_slot(self.station) == Some(offset)).then_some(top))
                }
                Stage::CallRequests => {
                    let opening = self.opening().filter(|_| has_call_slot(self.station));
                    let callers = opening.into_iter().flat_map(Opening::callers);
                    let steps = callers
                        .filter_map(|it| Some(self.roll_call.answer_of(it.station)?.sent_at));
                    or_listen(steps.max().map(louder))
                }
                Stage::Acknowledgements => {
                    let nth = 1 + offset / shape.call_slots % (shape.callers - 1);
                    let mut call_requests = self.pledges.call_requests.values();
                    let call_request = call_requests
                        .find(|it| has_call_slot(it.listener) && usize::from(it.nth) == nth);
                    let call_request = call_request.filter(|it| draws.of(it.listener).is_some());
                    let step =
                        call_request.and_then(|it| self.link_estimates.answer_step(it.listener));
                    or_listen(step.map(louder))
                }
                Stage::Invitations | Stage::Echoes => {
                    let is_due = echo_slot == Some(offset % shape.echo_slots);
                    (open.filter(|_| is_due)).map_or(Act::Sleep, |it| Act::Frame(it.invitation))
                }
                Stage::Contest | Stage::Blobs => unreachable!("cells are planned apart"),
                Stage::Pool => as_acceptor(&|it| {
                    block.pool_turn(offset).is_some_and(|turn| match turn {
                        PoolTurn::Asks(place) | PoolTurn::Answers(place) => {
                            it.place_among_live == place
                        }
                        PoolTurn::Brings(place) => it.places >> place & 1 == 1,
                    })
                }),
                Stage::Offers | Stage::Locks => {
                    as_acceptor(&|it| it.places >> (offset % ACCEPTORS) & 1 == 1)
                }
                // Those for the gather must reach the root.
                Stage::RetryRequests => or_listen(
                    has_turn(if block.nth == 0 { !offset } else { offset }).then_some(top),
                ),
                // A guard may have no turn before the waves have passed it, so each station first has a slot.
                Stage::VoterEntries | Stage::Count => {
                    match offset.checked_sub(shape.heartbeat_slots) {
                        None => in_heartbeat(offset),
                        Some(since) => with_round(since, block.slots - shape.heartbeat_slots, true),
                    }
                }
                Stage::Decision => with_round(offset, block.slots, false),
                Stage::Naming
                | Stage::Summons
                | Stage::Reports
                | Stage::Gather
                | Stage::Spread
                | Stage::Exchange
                | Stage::Delivery => {
                    // Inward, each listener first has turns of its own.
                    or_listen(match offset.checked_sub(shape.first_turns()) {
                        _ if !block.stage.is_inward() => has_turn(offset).then_some(top),
                        Some(since) => has_turn(!since).then_some(top),
                        None => first_turn.filter(|_| own_colour == Some(colour)),
                    })
                }
            }
        };
        (0..block.slots).map(act).collect()
    }

    /// The halves take the slots in turn, and in each only the calls differ. Every pledge plans all such blocks again.
    fn plan_cells(
        &self,
        timetable: &Timetable,
        block: &Block,
        draws: &dyn CellDraws,
    ) -> Vec<Act<Step>> {
        let (layout, law, halves) = (&self.layout, timetable.law(block), self.covers.len());
        let mut acts = vec![Act::Sleep; block.slots];
        for (half, &cover) in self.covers.iter().enumerate() {
            // Borrowed halves serve only the contests.
            let colour = Some(half % layout.shape().colours);
            let serves = |it| block.stage == Stage::Contest || layout.colour(it) == colour;
            let open = self.opening_in(half).filter(|_| serves(self.station));
            let request = (self.pledges.call_requests.get(&half)).filter(|it| serves(it.listener));
            let (between_calls, caller) = match (open, request) {
                (Some(open), _) => (
                    Act::ListenMuffled(open.raise),
                    Some((self.station, self.salt, 0, open.call)),
                ),
                (_, Some(it)) => (Act::Sleep, Some((it.listener, it.salt, it.nth, it.call))),
                // It has promised none, and its steps are for another place, so they may jam.
                _ if self.link_estimates.is_fix_elsewhere => continue,
                _ => (cover.map_or(Act::Sleep, Act::Noise), None),
            };
            for offset in (half..block.slots).step_by(halves) {
                let slot = block.first_slot + offset as Slot;
                let call = caller.filter(|&(listener, salt, nth, _)| {
                    (draws.round(&law, slot, listener, salt)).is_some_and(|it| it.calls(nth))
                });
                acts[offset] = call.map_or(between_calls, |it| Act::Frame(it.3));
            }
        }
        acts
    }
}

/// One for each station of a `roll` that `is_meant`.
fn bits(roll: &[Index], is_meant: impl Fn(Index) -> bool) -> u32 {
    (roll.iter()).rfold(0, |bits, &it| bits << 1 | u32::from(is_meant(it)))
}
