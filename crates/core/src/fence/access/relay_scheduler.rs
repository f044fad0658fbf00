//! A fixed station's plan. It follows from the fence, its measured steps, and other fixed stations.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::detour::detour;
use super::{Act, CellDraws, RollCall};
use crate::Slot;
use crate::fence::timetable::{ACCEPTORS, Block, CYCLE, Layout, POOLERS, Stage, Timetable};
use crate::fence::{Answer, Caller, Cell, Index, LinkEstimates, Opening, Step};

/// A call request and its acknowledgement go so many steps over the answer's, which only just arrives.
const LOUDER: u8 = 4;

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
    /// By colour: as it answered, and the steps that it has since added.
    covers: Vec<Option<Step>>,
    added: Vec<u8>,
    /// The raises that listeners have asked for, its own too. None falls in a run.
    asked: BTreeMap<Index, u8>,
    /// Whether it [pleads](Cell::plea) for its own.
    pub(crate) pleads: bool,
    roll_call: RollCall,
    pledges: Pledges,
    /// Its turns in a cycle of the waves, as bits.
    turns: u64,
    acceptor: Option<Appointment>,
    is_proposer: bool,
}

/// All that rests on the roll call.
#[derive(Clone, Default)]
struct Pledges {
    /// What each station has added to its cover over this one's cell.
    added: BTreeMap<Index, u8>,
    opening: Option<Opening>,
    acknowledged: Vec<Index>,
    /// By colour.
    call_requests: BTreeMap<usize, CallRequest>,
}

impl RelayScheduler {
    /// For the start of `station` that has this `salt`.
    pub fn new(
        layout: Arc<Layout>,
        (station, salt): (Index, u64),
        link_estimates: LinkEstimates,
    ) -> RelayScheduler {
        let cover = |it| {
            (link_estimates.cover(layout.open(it), |_| 0))
                .filter(|_| layout.colour(station) != Some(it))
        };
        RelayScheduler {
            covers: (0..layout.shape().colours).map(cover).collect(),
            added: vec![0; layout.shape().colours],
            asked: BTreeMap::new(),
            pleads: false,
            roll_call: RollCall::missed(layout.clone(), station),
            pledges: Pledges::default(),
            turns: layout.turns(station),
            acceptor: None,
            is_proposer: false,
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
        if block.stage == Stage::Raises {
            let asked = |it| self.asked.get(&it).copied().unwrap_or(0);
            for (colour, (added, cover)) in self.added.iter_mut().zip(&self.covers).enumerate() {
                let raised = self.link_estimates.cover(layout.open(colour), asked);
                *added = raised
                    .zip(*cover)
                    .map_or(0, |(Step(raised), Step(cover))| raised - cover);
            }
        }
        let deciding = match layout.shape().callers {
            1 => Stage::Invitations,
            _ => Stage::CallRequests,
        };
        if block.stage == Stage::Verdicts {
            if let Some((cell, deaf)) = self.cell(|_, answer| answer) {
                let (raise, plea) = (cell.best_raise(deaf).max(self.raise()), cell.plea(deaf));
                self.pleads = plea.is_some();
                self.asked.insert(station, plea.unwrap_or(raise));
            }
        } else if block.stage == deciding {
            let cell = self.cell(|station, answer| {
                let headroom = self.pledges.added.get(&station).copied().unwrap_or(0);
                Answer { headroom, ..answer }
            });
            self.pledges.opening = cell.and_then(|(cell, deaf)| {
                // One that was silent in the raises has likely died, so it is the last to be asked to call.
                let silent = bits(cell.roll(), |it| !self.pledges.added.contains_key(&it));
                let open = |last| cell.open_at(self.raise(), last).ok();
                open(deaf | silent).or_else(|| open(deaf))
            });
        }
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

    /// Its cell with the answers as they are `promised`, and a bit for each station that is deaf.
    fn cell(&self, promised: impl Fn(Index, Answer) -> Answer) -> Option<(Cell, u32)> {
        let colour =
            (self.layout.colour(self.station)).filter(|_| !self.link_estimates.has_moved())?;
        let answer = |it| Some(promised(it, self.roll_call.answer_of(it)?));
        let roll = self
            .layout
            .roll(self.station)
            .iter()
            .map(|&(station, _)| station)
            .collect();
        let cell = (self.layout.fence()).cell_with_roll(
            roll,
            self.station,
            self.layout.open(colour),
            answer,
        );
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

    /// The steps that it has added to each colour's cover.
    pub fn added(&self) -> &[u8] {
        &self.added
    }

    /// The run's roll call.
    pub fn roll_call(&self) -> &RollCall {
        &self.roll_call
    }

    /// The same, to be told what was heard.
    pub fn roll_call_mut(&mut self) -> &mut RollCall {
        &mut self.roll_call
    }

    /// The start of `station` that answered the roll call is still up, and has `added` these.
    pub fn hear_added(&mut self, station: Index, mut added: impl Iterator<Item = u8>) {
        let own = self
            .layout
            .colour(self.station)
            .and_then(|it| added.nth(it));
        self.pledges.added.extend(own.map(|it| (station, it)));
    }

    /// How its cell opens, if its callers acknowledge.
    pub fn opening(&self) -> Option<&Opening> {
        self.pledges.opening.as_ref()
    }

    /// It calls for one listener of a colour, in place of its cover.
    pub fn hear_call_request(&mut self, call_request: CallRequest) {
        if let Some(colour) = self.layout.colour(call_request.listener) {
            self.pledges
                .call_requests
                .entry(colour)
                .or_insert(call_request);
        }
    }

    /// Takes what `from` has sent in this slot of the acknowledgements.
    pub fn hear_acknowledgement(&mut self, offset: usize, from: Index) {
        if self.layout.call_slot(self.station) == Some(offset % self.layout.shape().call_slots) {
            self.pledges.acknowledged.push(from);
        }
    }

    /// Makes up for those that are down: before the naming, and again once that has told it the `acceptors`.
    pub fn take_turns(&mut self, timetable: &Timetable, acceptors: &[Option<Index>]) {
        if self.roll_call.is_outnumbered() {
            return;
        }
        let down = self.roll_call.down();
        let root = (acceptors.iter().flatten().copied()).find(|it| !down.contains(it));
        // The waves lead to the root that was named. Only a detour leads to the one that takes its place.
        let least_pace = match root == acceptors.first().copied().flatten() {
            true => timetable.least_pace(),
            false => usize::MAX,
        };
        let detour = detour(&self.layout, self.station, root, &down, least_pace);
        self.turns = detour.unwrap_or_else(|| self.roll_call.turns());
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
        let (layout, shape, law) = (&self.layout, self.layout.shape(), timetable.law(block));
        let design = layout.fence().design;
        let (own_colour, top) = (layout.colour(self.station), design.ladder().top());
        let first_turn = (block.stage.is_inward()).then(|| layout.first_turns_step(self.station));
        let louder = |step: Step| top.min(Step(step.0.saturating_add(LOUDER)));
        let open = self.opening().filter(|it| {
            let has_acknowledged = |it: &&Caller| self.pledges.acknowledged.contains(&it.station);
            it.callers().iter().filter(has_acknowledged).count() >= it.fewest_callers.into()
        });
        let or_listen = |step: Option<Step>| step.map_or(Act::Listen, Act::Frame);
        let as_acceptor = |has_turn: &dyn Fn(Appointment) -> bool| {
            (self.acceptor).map_or(Act::Sleep, |it| or_listen(has_turn(it).then_some(top)))
        };
        let in_heartbeat = |offset: usize| {
            let is_due = layout.heartbeat_slot(self.station) == offset % shape.heartbeat_slots;
            or_listen(is_due.then_some(top))
        };
        let has_turn = |slot: usize| self.turns >> (slot % CYCLE) & 1 == 1;
        // No watch comes before these waves, and those that bridge a new flood may have no clear turn in them.
        let with_round = |offset: usize, slots: usize, is_inward: bool| {
            let round = timetable.middle_round(slots);
            let since = offset - round.len() * usize::from(offset >= round.end);
            match round.contains(&offset) {
                true => in_heartbeat(offset - round.start),
                false => or_listen(has_turn(if is_inward { !since } else { since }).then_some(top)),
            }
        };
        let calls = |offset: usize, listener, salt, nth| {
            let slot = block.first_slot + offset as Slot;
            (draws.round(&law, slot, listener, salt)).is_some_and(|it| it.calls(nth))
        };
        let act = |offset: usize| {
            let colour = offset % shape.colours;
            let call_request = self.pledges.call_requests.get(&colour);
            let has_call_slot = |it| layout.call_slot(it) == Some(offset % shape.call_slots);
            match block.stage {
                Stage::Silence | Stage::Gossip => Act::Sleep,
                Stage::RollCall => match self.roll_call.sending(offset) {
                    None if !self.roll_call.awaits(offset) => Act::Sleep,
                    sending => or_listen(sending.map(|it| it.sent_at)),
                },
                Stage::Raises | Stage::Watch => in_heartbeat(offset),
                // Only guards reach one that stands between two floors.
                Stage::Beacon if block.slots >= shape.heartbeat_slots => in_heartbeat(offset),
                Stage::Verdicts | Stage::Beacon => {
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
                    let is_due = layout.echo_slot(self.station) == Some(offset % shape.echo_slots);
                    (open.filter(|_| is_due)).map_or(Act::Sleep, |it| Act::Frame(it.invitation))
                }
                Stage::Contest | Stage::Blobs => match (open, call_request) {
                    (Some(open), _) if own_colour == Some(colour) => {
                        match calls(offset, self.station, self.salt, 0) {
                            true => Act::Frame(open.call),
                            false => Act::ListenMuffled(open.raise),
                        }
                    }
                    (_, Some(it)) if calls(offset, it.listener, it.salt, it.nth) => {
                        Act::Frame(it.call)
                    }
                    (_, Some(_)) => Act::Sleep,
                    // It has promised none, and its steps are for another place, so they may jam.
                    (_, None) if self.link_estimates.is_fix_elsewhere => Act::Sleep,
                    (_, None) => self.covers[colour]
                        .map_or(Act::Sleep, |it| Act::Noise(Step(it.0 + self.added[colour]))),
                },
                Stage::Pool => as_acceptor(&|it| it.place_among_live == offset % POOLERS),
                Stage::Offers | Stage::Locks => {
                    as_acceptor(&|it| it.places >> (offset % ACCEPTORS) & 1 == 1)
                }
                Stage::Launch => or_listen(self.is_proposer.then_some(top)),
                // A guard may have no turn before the waves have passed it, so each station first has a slot.
                Stage::VoterEntries | Stage::Count => {
                    match offset.checked_sub(shape.heartbeat_slots) {
                        None => in_heartbeat(offset),
                        Some(since) => with_round(since, block.slots - shape.heartbeat_slots, true),
                    }
                }
                Stage::Decision => with_round(offset, block.slots, false),
                Stage::Naming
                | Stage::Reports
                | Stage::Gather
                | Stage::Spread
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
}

/// One for each station of a `roll` that `is_meant`.
fn bits(roll: &[Index], is_meant: impl Fn(Index) -> bool) -> u32 {
    (roll.iter()).rfold(0, |bits, &it| bits << 1 | u32::from(is_meant(it)))
}
