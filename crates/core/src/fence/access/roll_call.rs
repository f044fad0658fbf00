//! One station's part in a roll call: what it promises, what it is promised, and what it measures.
//!
//! Each station sends each listener that has it on its roll an answer, a louder one, and a
//! probe. The listeners' **verdicts** then say what they heard. That moves the link estimates for the next
//! run, and tells everyone near who is down.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::fence::frames::{PASSES, Reply};
use crate::fence::timetable::Layout;
use crate::fence::{Answer, Index, LinkEstimates};

/// The passes of a roll call, in their order.
const ANSWER: usize = 0;
const LOUDER: usize = 1;
const PROBE: usize = 2;

/// So many verdicts must miss a station before others are told. One may only have lost its answers.
const SURELY_DOWN: u8 = 2;

/// In reaches. Of a listener so near, a station hears the verdict or a neighbour's word.
const EARSHOT: f64 = 0.8;

/// In reaches. A station so near one that is down can speak in its turns, and jam nobody else.
const IN_ITS_PLACE: f64 = 0.2;

/// Fewer that fall silent in mid-run leave no gap, and have more likely lost a frame. The last of a round stand side
/// by side, and have no witness.
const FEWEST_FLOODED: usize = 5;

/// A station that has heard fewer in a watch is more likely deaf.
const FEWEST_HEARD: usize = 4;

/// One roll call at one station.
#[derive(Clone)]
pub struct RollCall {
    layout: Arc<Layout>,
    station: Index,
    /// Each frame that it sends, by slot.
    sends: BTreeMap<usize, Sending>,
    /// What it waits for in each slot, if it is a listener.
    awaits: BTreeMap<usize, Awaited>,
    /// A bit for each pass in which a station was heard.
    heard: BTreeMap<Index, u8>,
    replies: BTreeMap<Index, Reply>,
    /// The verdicts that have a station down, or 0 if any has it up.
    absences: BTreeMap<Index, u8>,
    verdicts: usize,
    /// The listeners whose verdicts have this one up, and how many of them find their paths as stated.
    hearers: Vec<Index>,
    as_stated: usize,
    /// Whether it does so itself.
    pub(crate) is_as_stated: bool,
    /// Whether it heard nothing in its own last run.
    pub(crate) was_deaf: bool,
    /// Whether it stands on a short fence, and most stations in its reach have missed the roll call. A break may be
    /// mended at any moment, so it leaves them their turns and the last launch.
    pub(crate) is_in_minority: bool,
}

#[derive(Clone, Copy)]
struct Awaited {
    station: Index,
    pass: usize,
}

#[derive(Clone, Copy)]
struct Sending {
    listener: Index,
    pass: usize,
    reply: Reply,
}

impl RollCall {
    /// Before the roll call, and for a station that has missed it.
    pub(super) fn missed(layout: Arc<Layout>, station: Index) -> RollCall {
        RollCall {
            layout,
            station,
            sends: BTreeMap::new(),
            awaits: BTreeMap::new(),
            heard: BTreeMap::new(),
            replies: BTreeMap::new(),
            absences: BTreeMap::new(),
            verdicts: 0,
            hearers: Vec::new(),
            as_stated: 0,
            is_as_stated: false,
            was_deaf: false,
            is_in_minority: false,
        }
    }

    pub(super) fn new(
        layout: Arc<Layout>,
        station: Index,
        link_estimates: &LinkEstimates,
    ) -> RollCall {
        let mut it = RollCall::missed(layout.clone(), station);
        let offset =
            |pass: usize, slot: u16| pass * layout.shape().answer_slots + usize::from(slot);
        let changes = link_estimates.to_tell((layout.fence(), station));
        it.is_as_stated = link_estimates.is_as_stated((layout.fence(), station));
        it.was_deaf = link_estimates.is_deaf;
        let design = layout.fence().design;
        let full_power = design.powers_add.then(|| design.ladder().top());
        for (listener, slot) in layout.answers(station) {
            let open = layout.open(layout.colour(listener).expect("a listener"));
            let answers = link_estimates.answers(listener, open);
            let louder = answers.map(|[_, it]| it.sent_at);
            let steps = [
                link_estimates.answer_step(listener),
                louder,
                link_estimates.probe(listener),
            ];
            // With no cover there is nothing to measure, and the roll call only shows who is up.
            let steps = steps.map(|it| full_power.or(it));
            for (pass, sent_at) in (0..)
                .zip(steps)
                .filter_map(|(pass, step)| Some((pass, step?)))
            {
                let reply = Reply {
                    sent_at,
                    cover: answers.map(|[it, _]| it.cover),
                    headroom: answers.map_or(0, |[it, _]| it.headroom),
                    is_deaf: link_estimates.is_deaf,
                    change: changes
                        .iter()
                        .find_map(|&(to, change)| (to == listener).then_some(change)),
                    has_moved: link_estimates.has_moved(),
                };
                it.sends.insert(
                    offset(pass, slot),
                    Sending {
                        listener,
                        pass,
                        reply,
                    },
                );
            }
        }
        for &(station, slot) in layout.roll(station) {
            it.awaits
                .extend((0..PASSES).map(|pass| (offset(pass, slot), Awaited { station, pass })));
        }
        it
    }

    /// Its frame in this slot.
    pub fn sending(&self, offset: usize) -> Option<Reply> {
        self.sends.get(&offset).map(|it| it.reply)
    }

    pub(super) fn awaits(&self, offset: usize) -> bool {
        self.awaits.contains_key(&offset)
    }

    /// Returns whether the frame was for this listener. One that is overheard promises nothing here.
    pub fn hear(&mut self, offset: usize, from: Index, reply: Reply) -> bool {
        let Some(&Awaited { pass, .. }) = self.awaits.get(&offset).filter(|it| it.station == from)
        else {
            return false;
        };
        *self.heard.entry(from).or_default() |= 1 << pass;
        if pass != PROBE {
            self.replies.entry(from).or_insert(reply);
        }
        true
    }

    pub(super) fn answer_of(&self, station: Index) -> Option<Answer> {
        let Reply {
            sent_at,
            cover,
            headroom,
            ..
        } = *self.replies.get(&station)?;
        cover.map(|cover| Answer {
            sent_at,
            cover,
            // One that is deaf would hear no raise.
            headroom: headroom * u8::from(!self.is_deaf(station)),
        })
    }

    /// Whether `station` heard nothing in its last run. If the listener did not either, and now hears, the air was at fault.
    pub(super) fn is_deaf(&self, station: Index) -> bool {
        !self.was_deaf && self.replies.get(&station).is_some_and(|it| it.is_deaf)
    }

    /// Notes what it has learned of itself, once the verdicts are over.
    pub fn conclude(&self, link_estimates: &mut LinkEstimates) {
        link_estimates.is_deaf = self.absences.is_empty();
        let told = (self.replies.iter()).filter_map(|(&station, it)| Some((station, it.change?)));
        // A few paths that happen to agree do not clear it.
        let has_most = 2 * self.hearers.len() > self.layout.answers(self.station).count();
        if has_most || !link_estimates.has_moved() {
            let own = (self.layout.fence(), self.station);
            let is_known = 2 * self.as_stated > self.hearers.len();
            link_estimates.judge(own, &self.hearers, is_known, &Vec::from_iter(told));
        }
    }

    /// For each station of its roll, a bit for each pass that it heard. None if it heard nobody, since
    /// it is then more likely deaf than alone.
    pub fn verdict(&self) -> Option<Vec<u8>> {
        let roll = self.layout.roll(self.station).iter();
        let heard = roll.map(|(station, _)| self.heard.get(station).copied().unwrap_or(0));
        (!self.heard.is_empty()).then(|| heard.collect())
    }

    /// Takes the verdict of `listener`, with the `passes` in which it has heard each of its roll.
    pub fn hear_verdict(
        &mut self,
        listener: Index,
        is_as_stated: bool,
        passes: &[u8],
        link_estimates: &mut LinkEstimates,
    ) {
        self.absences.insert(listener, 0);
        self.verdicts += 1;
        for (&(station, _), &heard) in self.layout.roll(listener).iter().zip(passes) {
            match self.absences.get_mut(&station) {
                _ if heard != 0 => _ = self.absences.insert(station, 0),
                _ if !self.layout.links(listener).contains(&station) => {}
                Some(0) => {}
                Some(absences) => *absences = SURELY_DOWN,
                None => _ = self.absences.insert(station, 1),
            }
            if station == self.station && heard != 0 {
                self.hearers.push(listener);
                self.as_stated += usize::from(is_as_stated);
            }
            let own = self.sends.values().take_while(|_| station == self.station);
            let mut own = Vec::from_iter(own.filter(|it| it.listener == listener));
            // A missed answer moves the step by which the louder one is judged.
            own.sort_by_key(|it| (it.pass != LOUDER, it.pass != ANSWER));
            for it in own {
                link_estimates.learn(listener, it.reply.sent_at, heard >> it.pass & 1 == 1);
            }
        }
    }

    /// The middle of a flood is on no roll that is called. So a station that has heard most of the verdicts
    /// takes the listeners of which it has had no word to be down.
    pub(super) fn miss_the_silent(&mut self) {
        let (layout, own) = (&self.layout, self.station);
        let listeners = (layout.links(own).iter()).filter(|&&it| layout.colour(it).is_some());
        let (up, mut silent): (Vec<Index>, _) =
            listeners.partition(|it| self.absences.get(it) == Some(&0));
        silent.retain(|&it| self.is_in_earshot(it));
        if 3 * self.verdicts > 2 * up.len() {
            (self.absences).extend(silent.into_iter().map(|it| (it, SURELY_DOWN)));
        }
        let links = self.layout.links(own);
        let up = links.iter().filter(|it| self.absences.get(it) == Some(&0));
        self.is_in_minority = self.layout.shape().is_short() && 2 * up.count() < links.len();
    }

    /// Those that were up, and have not been `heard_of` in the watch. None if it has itself `heard` too few to judge.
    pub(crate) fn silent(&self, heard_of: &[Index], heard: usize) -> Vec<Index> {
        let links = self.layout.links(self.station).iter().copied();
        let were_up = links.filter(|it| self.absences.get(it) == Some(&0));
        let (up, mut silent): (Vec<Index>, _) = were_up.partition(|it| heard_of.contains(it));
        let can_judge = heard >= FEWEST_HEARD && 3 * heard > 2 * self.listeners(&up);
        silent.retain(|&it| can_judge && self.is_in_earshot(it));
        silent
    }

    /// Whether it takes a flood to make all of these `silent`.
    pub(crate) fn is_flood(&self, silent: &[Index]) -> bool {
        self.listeners(silent) >= FEWEST_FLOODED
    }

    fn listeners(&self, among: &[Index]) -> usize {
        among
            .iter()
            .filter_map(|&it| self.layout.colour(it))
            .count()
    }

    fn is_in_earshot(&self, other: Index) -> bool {
        let fence = self.layout.fence();
        fence.path_m(other, self.station) < EARSHOT * fence.design.reach_m
    }

    /// The stations that it knows to be down, nearest first.
    pub fn down(&self) -> Vec<Index> {
        let mut down = Vec::from_iter(
            self.absences
                .iter()
                .filter(|&(_, &absences)| absences >= SURELY_DOWN)
                .map(|(&station, _)| station),
        );
        down.sort_by_key(|&it| self.layout.apart_m(it, self.station) as u64);
        down
    }

    pub(crate) fn is_down(&self, station: Index) -> bool {
        self.absences.get(&station) >= Some(&SURELY_DOWN)
    }

    /// Takes another station's word that `station` is down. It prevails, so that all come to agree.
    pub fn hear_down(&mut self, station: Index) {
        if usize::from(station) < self.layout.shape().stations {
            self.absences.insert(station, SURELY_DOWN);
        }
    }

    /// Whether nearly all that it has word of seem down. They are then more likely on newer keys, and
    /// it would jam them if it took their turns or named acceptors.
    pub fn is_outnumbered(&self) -> bool {
        let up = self.absences.values().filter(|&&it| it == 0).count();
        4 * up < self.absences.len()
    }

    /// Its turns in some `waves`, with those of any that are down and that no other stands in for better. The
    /// `speakers` that it has just heard are up, whatever was said of them.
    pub(super) fn turns(&self, waves: fn(&Layout, Index) -> u64, speakers: &[Index]) -> u64 {
        let (layout, own) = (&self.layout, self.station);
        let reach_m = layout.fence().design.reach_m;
        let is_up = |it: &Index| self.absences.get(it) == Some(&0) || speakers.contains(it);
        let known = self.absences.keys().chain(speakers);
        let (up, down): (Vec<Index>, Vec<Index>) = known.partition(|it| is_up(it));
        let inherits = |&down: &Index| {
            let claim = |it| (layout.unlikeness_m(down, it) as u64, it);
            let apart_m = layout.apart_m(down, own);
            // With nobody left out there, its turns would only jam the next wave.
            let is_beyond = |&it: &Index| layout.apart_m(down, it) < layout.apart_m(own, it);
            let is_of_use = apart_m < IN_ITS_PLACE * reach_m || up.iter().any(is_beyond);
            apart_m < reach_m && is_of_use && up.iter().all(|&it| claim(it) >= claim(own))
        };
        let all_of = |turns, it| turns | waves(layout, it);
        // One in its reach may have shared every turn with a station that is down, and would never be heard.
        let near = up
            .iter()
            .copied()
            .filter(|it| layout.links(own).contains(it));
        let inherited = down.into_iter().filter(inherits).fold(0, all_of);
        waves(layout, own) | inherited & !near.fold(0, all_of)
    }
}
