//! Fetches from the neighbours what is too long for a frame.
//!
//! A station says how much it has of a blob that it wants, and a neighbour that has more answers,
//! even while its own copy is still arriving. So a blob streams across any number of hops.

mod message;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::message::Topic;
use self::message::{ASKED_RUNS, Ask, Message};
use crate::carrier::gossip::frames::CallSign;
use crate::carrier::gossip::urgency::Urgency;
use crate::fleet::lengths::gossip::piece_len;
use crate::snapshot::decision::PackedDecision;
use crate::storage::saver::MAX_UNSAVED_OUTCOMES;
use crate::wire::bits::BitReader;
use crate::wire::blob::{Blob, GENERATION, Share};
use crate::{Decision, Fleet, KEPT_RUNS, LEARNABLE_RUNS, Numbering, Run, Slot};

/// The most neighbours that a station answers at a time.
const MAX_ASKERS: usize = 8;

/// A decision that is older than [`LEARNABLE_RUNS`] is given up once the station has committed so many runs
/// that brought no part of any. Its run has aborted everywhere.
const PATIENCE_RUNS: u8 = 24;

/// The most decisions that are read back from the disk in a run. Its outcome waits for that.
const MAX_RECALLS: usize = 64;

#[derive(Clone)]
struct Asker {
    sign: CallSign,
    ask: Ask,
    until: Slot,
}

/// The blobs that a station holds or lacks, and who wants them.
#[derive(Clone, Default)]
pub(crate) struct CatchUp {
    stations: usize,
    piece_len: usize,
    /// How long an ask stands: about the time between two frames from one neighbour.
    patience: Slot,
    run: Run,
    pub numbering: Numbering,
    /// The runs that can be learned, by age. A blob's label has its run, so a neighbour that counts
    /// otherwise can pass none for another.
    recent: Vec<Run>,
    blobs: BTreeMap<Topic, Blob>,
    /// The first run that it seeks. A new or wiped station begins with those that it is owed at its start.
    pub first_run: Option<Run>,
    /// The decisions that it did not have as this run began, each with the runs that sought it in vain.
    sought: BTreeMap<Run, u8>,
    /// The ages of those that it asks for, in ascending order.
    lacking: Vec<usize>,
    /// Whether this run has brought part of one, and how many whole ones.
    is_learning: bool,
    learned_in_run: usize,
    /// What the run under way needs and is not whole.
    needed: Vec<Topic>,
    /// How many such blobs have arrived.
    arrivals: usize,
    /// The generation of that which last grew, and until when it is news.
    news: Option<(Topic, usize, Slot)>,
    askers: Vec<Asker>,
    learned: Vec<(Run, Decision)>,
    /// The recent decisions that the station has committed or learned.
    known: BTreeSet<Run>,
    /// Those that can be passed on: the last [`LEARNABLE_RUNS`], and older ones while they are in demand.
    held: BTreeMap<Run, PackedDecision>,
    /// Whether it has been given older ones since this run began.
    was_given_older: bool,
    /// The last run in which it was asked for one. The asker may come only now and then.
    asked_in: Option<Run>,
    /// Those that neighbours have asked for, and that only the disk has.
    pub recalls: BTreeSet<Run>,
}

/// What the run under way needs, and how much of each such blob has arrived.
impl Hash for CatchUp {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.needed.hash(state);
        let blobs = (self.blobs.iter()).filter(|it| !matches!(it.0, Topic::Decision(_)));
        blobs.for_each(|(topic, blob)| (topic, blob.rank()).hash(state));
    }
}

impl CatchUp {
    pub fn new(fleet: &Fleet) -> Self {
        CatchUp {
            stations: fleet.class().stations,
            piece_len: piece_len(fleet.timing().frame_len),
            patience: (fleet.class().max_degree as Slot + 8) * fleet.timing().lap_slots,
            ..CatchUp::default()
        }
    }

    pub fn start_run(&mut self, run: Run) {
        let most = KEPT_RUNS as usize;
        self.recent = self.numbering.runs(0..run).rev().take(most).collect();
        while self.known.len() - self.known.range(run..).count() > most {
            self.known.pop_first();
        }
        let is_in_demand = core::mem::take(&mut self.was_given_older)
            || self.is_learning
            || self.asked_in.is_some_and(|it| self.age(it).is_some());
        let most_held = if is_in_demand {
            most
        } else {
            LEARNABLE_RUNS as usize
        };
        while self.held.range(..run).count() > most_held {
            self.held.pop_first();
        }
        self.seek();
        let is_sought = |run| self.sought.contains_key(&run);
        (self.blobs).retain(|topic, _| matches!(*topic, Topic::Decision(it) if is_sought(it)));
        (self.is_learning, self.learned_in_run) = (false, 0);
        (self.run, self.news) = (run, None);
        self.needed.clear();
        self.askers.clear();
    }

    fn seek(&mut self) {
        let owed = LEARNABLE_RUNS as usize;
        let first_owed = self.recent.get(owed - 1).copied().unwrap_or(0);
        let first = self.first_run.map_or(first_owed, |it| it.min(first_owed));
        let was_in_vain = self.known.contains(&self.run) && !self.is_learning;
        let before = core::mem::take(&mut self.sought);
        (self.first_run, self.lacking) = (Some(first), Vec::new());
        for (age, &run) in self.recent.iter().enumerate() {
            if run >= first && !self.known.contains(&run) {
                let in_vain =
                    (before.get(&run)).map_or(0, |it| it.saturating_add(was_in_vain.into()));
                self.sought.insert(run, in_vain);
                (self.lacking).extend((age < owed || in_vain < PATIENCE_RUNS).then_some(age));
            }
        }
    }

    /// Holds a decision that the station has committed.
    pub fn keep(&mut self, run: Run, decision: Option<PackedDecision>) {
        // At a start it is given all, and the asks of the last run are forgotten.
        self.was_given_older |= run != self.run;
        self.known.insert(run);
        self.held.extend(decision.map(|it| (run, it)));
    }

    /// Makes blobs of the decisions that a neighbour asks for. They take too much memory to keep.
    fn prepare_answers(&mut self, ask: Ask) {
        let runs = match ask {
            Ask::Decisions(age, runs) => self.asked_runs(age, runs).collect(),
            Ask::Rest(Topic::Decision(run), _) => vec![run],
            _ => Vec::new(),
        };
        for run in runs {
            if self.has(Topic::Decision(run)) || !self.known.contains(&run) {
                continue;
            }
            if self.age(run) >= Some(LEARNABLE_RUNS as usize) {
                self.asked_in = Some(self.run);
            }
            if let Some(packed) = self.held.get(&run) {
                self.hold(Topic::Decision(run), &packed.clone());
            } else if self.recalls.len() < MAX_RECALLS {
                self.recalls.insert(run);
            }
        }
    }

    /// Those of an [`Ask::Decisions`].
    fn asked_runs(&self, age: usize, runs: u32) -> impl Iterator<Item = Run> + Clone {
        let bits = (0..ASKED_RUNS as usize).filter(move |bit| runs >> bit & 1 == 1);
        bits.filter_map(move |bit| self.recent.get(age + bit).copied())
    }

    /// The decisions learned since the last call.
    pub fn take_learned(&mut self) -> Vec<(Run, Decision)> {
        core::mem::take(&mut self.learned)
    }

    /// Offers `value` to the neighbours.
    pub fn hold(&mut self, topic: Topic, value: &impl Serialize) {
        let blob = Blob::pack(&self.label(topic), value, self.piece_len);
        self.blobs.extend(blob.map(|blob| (topic, blob)));
    }

    pub fn arrivals(&self) -> usize {
        self.arrivals
    }

    pub fn has(&self, topic: Topic) -> bool {
        self.blobs.get(&topic).is_some_and(Blob::is_whole)
    }

    /// The value of a blob that is whole.
    pub fn get<T: DeserializeOwned>(&self, topic: Topic) -> Option<T> {
        self.blobs.get(&topic)?.unpack(&self.label(topic))
    }

    pub fn discard(&mut self, topic: Topic) {
        self.blobs.remove(&topic);
    }

    /// Sets what the run under way needs.
    pub fn need(&mut self, topics: impl Iterator<Item = Topic>) {
        self.needed = topics.filter(|&topic| !self.has(topic)).collect();
    }

    /// None if there is nothing to ask or to answer. Only blobs of the run under way are not idle.
    pub fn urgency(&self, slot: Slot) -> Option<Urgency> {
        let is_news = self.offer(slot, true, 0).is_some();
        let urgency = Urgency::of(is_news, !self.needed.is_empty());
        let has_talk = || !self.lacking.is_empty() || self.offer(slot, false, 0).is_some();
        (urgency < Urgency::Idle || has_talk()).then_some(urgency)
    }

    pub fn message(&self, slot: Slot, [ask, which, part]: [u64; 3]) -> Message {
        let offer = (self.offer(slot, true, which)).or_else(|| self.offer(slot, false, which));
        let share =
            |(topic, generation)| Some((topic, self.blobs.get(&topic)?.share(generation, part)?));
        let message = Message {
            run: self.run,
            ask: self.ask(ask),
            share: offer.and_then(share),
        };
        let message = message.renumbered(|run| Some(self.run - 1 - self.age(run)? as Run));
        message.expect("it asks for and answers only recent runs")
    }

    /// Reads the message in a frame from `sender`.
    pub fn hear(&mut self, sender: CallSign, slot: Slot, bits: &mut BitReader<'_>) {
        let by_age = |run| self.recent.get((self.run - 1 - run) as usize).copied();
        let message = Message::read(bits, self.run, self.piece_len).ok();
        let Some(Message { ask, share, .. }) = message.and_then(|it| it.renumbered(by_age)) else {
            return;
        };
        self.askers
            .retain(|it| it.sign != sender && it.until > slot);
        if ask != Ask::Nothing {
            self.prepare_answers(ask);
            if self.askers.len() == MAX_ASKERS {
                self.askers.remove(0);
            }
            self.askers.push(Asker {
                sign: sender,
                ask,
                until: slot + self.patience,
            });
        }
        if let Some((topic, share)) = share.filter(|&(topic, _)| self.lacks(topic)) {
            self.take(topic, share, slot);
        }
    }

    fn age(&self, run: Run) -> Option<usize> {
        self.recent.binary_search_by(|it| run.cmp(it)).ok()
    }

    fn place_in_lacking(&self, run: Run) -> Option<usize> {
        self.lacking.binary_search(&self.age(run)?).ok()
    }

    fn lacks(&self, topic: Topic) -> bool {
        match topic {
            Topic::Decision(run) => self.place_in_lacking(run).is_some(),
            _ => self.needed.contains(&topic),
        }
    }

    fn take(&mut self, topic: Topic, share: Share, slot: Slot) {
        let (label, generation) = (self.label(topic), share.generation);
        let blob = self.blobs.entry(topic).or_default();
        match (blob.add(share), topic) {
            (false, _) => {}
            (true, Topic::Decision(_)) => self.is_learning = true,
            (true, _) => self.news = Some((topic, generation, slot + self.patience / 2)),
        }
        if !blob.is_whole() {
            return;
        }
        match topic {
            Topic::Decision(run) => {
                let packed = blob.unpack::<PackedDecision>(&label);
                let Some(decision) = packed.clone().and_then(|it| it.unpack(self.stations)) else {
                    return blob.reject();
                };
                self.lacking.retain(|&age| self.recent[age] != run);
                self.known.insert(run);
                self.held.extend(packed.map(|it| (run, it)));
                self.learned.push((run, decision));
                self.learned_in_run += 1;
                // No more could wait for the run's write.
                if self.learned_in_run == MAX_UNSAVED_OUTCOMES / 2 {
                    self.lacking.clear();
                }
            }
            _ if blob.unpack::<()>(&label).is_none() => blob.reject(),
            _ => {
                self.needed.retain(|&it| it != topic);
                self.arrivals += 1;
            }
        }
    }

    fn ask(&self, draw: u64) -> Ask {
        let begun = self.blobs.iter().filter(|(_, blob)| !blob.is_whole());
        let begun = begun.map(|(&topic, _)| topic).filter(|&it| self.lacks(it));
        let topic = pick(self.needed.iter().copied(), draw >> 1)
            .or_else(|| pick(begun, draw >> 1).filter(|_| draw & 1 == 1));
        match topic {
            Some(topic) => Ask::Rest(topic, self.blobs.get(&topic).map_or(0, Blob::progress)),
            None if self.lacking.is_empty() => Ask::Nothing,
            None => self.ask_for_decisions(draw >> u32::BITS),
        }
    }

    /// Half of the asks begin with the latest. The rest begin anywhere, since that may have aborted.
    fn ask_for_decisions(&self, draw: u64) -> Ask {
        let ages = &self.lacking[(draw % 2 * (draw / 2)) as usize % self.lacking.len()..];
        let bits = ages.iter().map(|age| age - ages[0]);
        let bits = bits.take_while(|&bit| bit < ASKED_RUNS as usize);
        Ask::Decisions(ages[0], bits.map(|bit| 1 << bit).sum())
    }

    /// A generation of a blob that some neighbour lacks: for the run under way if `is_urgent`, or else
    /// of an earlier one.
    fn offer(&self, slot: Slot, is_urgent: bool, which: u64) -> Option<(Topic, usize)> {
        let is_ahead = |topic, progress| {
            self.blobs
                .get(&topic)
                .is_some_and(|it| it.is_ahead_of(progress))
        };
        let askers = self.askers.iter().filter(|it| it.until > slot);
        let answers = askers.filter_map(|asker| match asker.ask {
            Ask::Decisions(age, runs) if !is_urgent => {
                let runs = self.asked_runs(age, runs);
                let held = runs.map(Topic::Decision).filter(|&it| is_ahead(it, 0));
                Some((pick(held, which >> 32)?, 0))
            }
            Ask::Rest(topic, progress) if is_urgent != matches!(topic, Topic::Decision(_)) => {
                is_ahead(topic, progress).then_some((topic, progress / GENERATION))
            }
            _ => None,
        });
        let news = self.news.filter(|&(.., until)| is_urgent && until > slot);
        pick(answers, which).or(news.map(|(topic, generation, _)| (topic, generation)))
    }

    /// Ties a blob to its topic and its run.
    fn label(&self, topic: Topic) -> (Topic, Run) {
        match topic {
            Topic::Decision(run) => (topic, run),
            _ => (topic, self.run),
        }
    }
}

fn pick<T>(mut items: impl Iterator<Item = T> + Clone, draw: u64) -> Option<T> {
    let index = (draw as u32 as usize).checked_rem(items.clone().count())?;
    items.nth(index)
}
