//! A rover's part from run to run, whether it is parked or not: what it hands to the fence, and takes.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use super::archive::Archive;
use super::blob_buffer::BlobBuffer;
use super::grant;
use super::voter_entry::key_of;
use crate::fence::frames::{Ask, Kind, Label};
use crate::fence::timetable::Timetable;
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::orders::{is_unheard, wait_of};
use crate::snapshot::{Batch, Bundle, Entry, RowCipher, Snapshot, hash};
use crate::wire::blob::OVERHEAD;
use crate::wire::mix::mix;
use crate::{Decision, Fleet, Keys, Run, StationId, TAG_LEN};

/// The key of results has their ask's first run above so many bits, in which others with that run differ.
const RESULTS_SHIFT: u32 = 24;

/// An ask that is not repeated is answered for about so many more runs, since shifts may share only one at
/// a time. A lot ends that, which needs no count on the disk.
const UNHEARD_RUNS: u64 = 4;
const MOST_UNHEARD: usize = 8;

/// The most urgent orders that a rover sends in one run.
const MOST_URGENT: u64 = 8;

#[derive(Clone)]
pub(super) struct Member {
    fleet: Arc<Fleet>,
    timetable: Arc<Timetable>,
    id: StationId,
    /// From its first run on.
    pub row_cipher: Option<RowCipher>,
    pub number: u16,
    pub snapshot: Arc<Snapshot>,
    pub archive: Archive,
    pub learned: Vec<(Run, Decision)>,
    run: Run,
    /// Its entry in that run, and its orders after their bid.
    pub row: Option<Vec<u8>>,
    bundle: Option<(u32, Vec<u8>)>,
    /// Its urgent orders go in their place, each by itself, after their wait.
    urgent: (u8, Vec<Vec<u8>>),
    /// Whether the acceptors have a newer snapshot. Its state then serves only if no other rover has a later one.
    is_stale: bool,
    /// The state that it last handed in, after the run that left that, for as long as the proposals lack it.
    handed_state: Option<(Run, Vec<u8>)>,
    /// The key of the newest snapshot that any rover named in the last run. An older one would take its cells.
    pub newest_named: u64,
    /// The decisions that others have asked for, and those that it offers in this run.
    pub asked: Vec<Range<Run>>,
    /// So many of those, the last, are from askers that have since been away.
    unheard: usize,
    answered: Vec<Run>,
    /// Those that were delivered after the asks were made.
    delivered: Vec<Run>,
}

impl Member {
    pub fn new(fleet: &Arc<Fleet>, id: StationId) -> Option<Member> {
        Some(Member {
            timetable: fleet.timetable().filter(|_| fleet.is_rover(id))?.clone(),
            fleet: fleet.clone(),
            id,
            row_cipher: None,
            number: 0,
            snapshot: Arc::new(Snapshot::new(fleet)),
            archive: Archive::default(),
            learned: Vec::new(),
            run: 0,
            row: None,
            bundle: None,
            urgent: Default::default(),
            is_stale: false,
            handed_state: None,
            newest_named: 0,
            asked: Vec::new(),
            unheard: 0,
            delivered: Vec::new(),
            answered: Vec::new(),
        })
    }

    pub fn start_run(&mut self, keys: &Keys) -> Option<()> {
        if self.row_cipher.is_none() {
            let alias = self
                .row_cipher
                .insert(RowCipher::new(&self.fleet, keys)?)
                .alias(self.id);
            self.number = self.fleet.aliased().position(|it| it == alias)? as u16;
        }
        (self.run, self.row, self.bundle) = (keys.run(), None, None);
        self.urgent.1.clear();
        self.archive.epoch_from = self.fleet.link().start.run;
        self.archive.start_run(self.run);
        self.archive.recall_turn(|it| {
            let decision = it.clone().unpack(self.fleet.class().stations);
            decision.is_some_and(|it| !it.excluded.contains(&self.id))
        });
        Some(())
    }

    pub fn hold_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        if snapshot.version(&self.fleet) >= self.snapshot.version(&self.fleet) {
            self.snapshot = snapshot;
        }
    }

    pub fn enter(&mut self, entry: &Entry, bundle: Option<&Bundle>) {
        if let Some(row_cipher) = &self.row_cipher {
            let (id, run, urgent) = (self.id, self.run, bundle.filter(|it| it.is_urgent));
            let (row, bundle) =
                row_cipher.seal_entry(id, run, entry, bundle.filter(|it| !it.is_urgent));
            if let Some(it) = urgent {
                let wait = wait_of(it.bid(&self.fleet, run));
                self.urgent = (wait, row_cipher.seal_urgent(id, run, &row, it));
            }
            (self.row, self.bundle) = (Some(row), bundle);
        }
    }

    /// Offers the run's blobs to acceptors that hold the snapshot with this key.
    pub fn offer(&mut self, fence_snapshot: u64, blob_buffer: &mut BlobBuffer) -> Option<()> {
        let (row_cipher, key) = (
            self.row_cipher.as_ref()?,
            key_of(self.snapshot.version(&self.fleet)),
        );
        if key > fence_snapshot && key >= self.newest_named {
            blob_buffer.offer(
                Kind::Snapshot.label(key),
                &row_cipher.seal_snapshot(&self.snapshot),
            );
        }
        self.is_stale = key < fence_snapshot;
        let state = (self.handed_state.take()).or_else(|| row_cipher.seal_state(&self.snapshot));
        if let Some((run, bytes)) = state {
            // A rover that has taken the last step late may have other bytes than one that took it in its run.
            let key = (run + 1) << u8::BITS | hash(&bytes) & u64::from(u8::MAX);
            blob_buffer.offer(Kind::State.label(key), &bytes);
            self.handed_state = (self.timetable.budget().few_rovers > 0).then_some((run, bytes));
        }
        if let Some((bid, bytes)) = &self.bundle {
            let key = u64::from(*bid) << StationId::BITS | u64::from(row_cipher.alias(self.id));
            blob_buffer.offer(Kind::Orders.label(key), bytes);
        }
        for (nth, bytes) in (0..MOST_URGENT).rev().zip(&self.urgent.1) {
            let [wait, lot] = [self.urgent.0, bytes[0]].map(u64::from);
            let key = wait << 32 | nth << 24 | lot << 16 | u64::from(row_cipher.alias(self.id));
            blob_buffer.offer(Kind::Urgent.label(key), bytes);
        }
        self.first_asked(self.unheard)?;
        self.offer_results(blob_buffer)
    }

    /// Takes the first run whose state the run's proposal lacks, if it has read one, and its `entrants`. Among few
    /// it goes on with a state that has not arrived, since one that takes two runs never would if each began a newer.
    pub fn note_first_step(&mut self, first_step: Option<Run>, entrants: usize) {
        let waiting = first_step.filter(|_| entrants <= self.timetable.budget().few_rovers);
        (self.handed_state).take_if(|(run, _)| waiting.is_none_or(|first| *run < first));
    }

    /// Answers a neighbour in the run of its `ask`, unless others have waited since the last.
    pub fn answer(&mut self, ask: Option<Ask>, blob_buffer: &mut BlobBuffer) {
        if self.answered.is_empty() {
            let ask = ask.filter(|it| it.count > 0 && !self.is_own(it));
            let runs = ask.map(|it| it.runs(self.run, &self.archive.numbering));
            self.asked.splice(..0, runs);
            self.offer_results(blob_buffer);
        }
    }

    /// It answers no such `ask`, or that would go ahead of the answers to its next.
    fn is_own(&self, ask: &Ask) -> bool {
        self.archive.ask().map(Ask::head) == Some(ask.head())
    }

    /// Those of the `runs` that it could answer, from the latest back.
    fn held(&self, runs: &Range<Run>) -> impl Iterator<Item = Run> {
        let runs = runs.clone().rev();
        runs.filter(|it| self.archive.get(*it).is_some() && !self.delivered.contains(it))
    }

    /// The start of the first ask that it can answer, if that is not among the `last` so many.
    fn first_asked(&self, last: usize) -> Option<Run> {
        let mut asks = self.asked[..self.asked.len() - last].iter();
        Some(asks.find(|it| self.held(it).next().is_some())?.start)
    }

    /// The latest that the oldest ask is for, as many as a run delivers. One that is longer takes several.
    fn offer_results(&mut self, blob_buffer: &mut BlobBuffer) -> Option<()> {
        let (row_cipher, budget) = (self.row_cipher.as_ref()?, self.timetable.budget());
        let room = budget.outward * budget.piece_len - OVERHEAD - TAG_LEN - size_of::<u16>();
        self.first_asked(0)?;
        let first = self.first_asked(self.unheard);
        let mut batch = Batch::default();
        for run in Vec::from_iter(self.asked.iter().flat_map(|it| self.held(it))) {
            let packed = self
                .archive
                .get(run)
                .filter(|_| !self.answered.contains(&run));
            match packed.and_then(|it| it.clone().unpack(self.fleet.class().stations)) {
                Some(it) if batch.add(&self.fleet, run, &it, room) => self.answered.push(run),
                Some(_) => break,
                None => {}
            }
        }
        let bytes = row_cipher.seal_results(&batch);
        let rest = (self.answered.len() as u64).min(0xF) << 20 | hash(&bytes) & 0xF_FFFF;
        // Askers that are here go first.
        let label = first.map_or(Kind::Results.label(rest), |it| results_from(it, rest));
        blob_buffer.offer(label, &bytes);
        Some(())
    }

    /// Whether it has urgent orders that no run has spread.
    pub fn is_unheard(&self) -> bool {
        !self.urgent.1.is_empty() && is_unheard(self.urgent.0)
    }

    /// How much it wants its cell's blobs, if its most urgent has this `label`.
    pub fn urgency(&self, label: Label, blob_buffer: &BlobBuffer) -> u8 {
        let of_snapshot = u64::from(grant::of_snapshots(self.timetable.format()).start);
        let wait = u64::from(wait_of((label.key >> StationId::BITS) as u32));
        (match label.kind {
            Kind::Urgent => grant::urgency(self.is_unheard(), blob_buffer.urgent_pieces()).into(),
            // It has turns of its own.
            Kind::Announcement => 0,
            // Of the rovers that would bring one, one with orders brings those too.
            Kind::Snapshot | Kind::Replica => of_snapshot + u64::from(self.bundle.is_some()),
            Kind::Orders => (4 + wait).min(of_snapshot - 1),
            // Nearly all who have anything else have the state too.
            Kind::Results => 3,
            Kind::State => 2 - u64::from(self.is_stale),
        }) as u8
    }

    /// Takes the results that have arrived, and the `asks` that the acceptors have repeated.
    pub fn end_run(&mut self, blob_buffer: &BlobBuffer, asks: &[Ask]) -> Option<()> {
        let (repeated, asks): (Vec<Ask>, Vec<_>) = asks.iter().partition(|it| self.is_own(it));
        let repeated = repeated
            .iter()
            .map(|it| it.stretches(self.run, &self.archive.numbering));
        if let Some(stretches) = repeated.min_by_key(|it| span(it)) {
            let ((start, end), coming) = (span(&stretches), blob_buffer.first(Kind::Results));
            // It may have waited behind older ones.
            if coming <= Some(results_from(start, (1 << RESULTS_SHIFT) - 1).key) {
                let is_coming = coming >= Some(results_from(end - 1, 0).key);
                self.archive.note_asked(&stretches, is_coming);
            }
        }
        self.delivered = core::mem::take(&mut self.answered);
        (self.delivered).retain(|_| blob_buffer.has_delivered(Kind::Results));
        let asks = asks
            .iter()
            .map(|it| it.stretches(self.run, &self.archive.numbering));
        let mut asks = Vec::from_iter(asks);
        asks.sort_unstable_by_key(|it| (span(it), hash(it)));
        let mut unheard = core::mem::replace(&mut self.asked, asks.concat());
        let is_repeated = |old: &Range<Run>| self.asked.iter().any(|it| it.contains(&old.start));
        unheard.retain(|it| !is_repeated(it) && !mix(self.run, 0).is_multiple_of(UNHEARD_RUNS));
        unheard.truncate(MOST_UNHEARD);
        self.unheard = unheard.len();
        self.asked.extend(unheard);
        let row_cipher = self.row_cipher.as_ref()?;
        for batch in blob_buffer
            .whole(Kind::Results)
            .filter_map(|(_, bytes)| row_cipher.open_results(&bytes))
        {
            for (run, decision) in batch.decisions(&self.fleet) {
                if self.archive.seeks(run) {
                    self.archive.keep(run, PackedDecision::of(&decision));
                    self.delivered.push(run);
                    self.learned.push((run, decision));
                }
            }
        }
        Some(())
    }
}

/// The start and the end of an ask's [`stretches`](Ask::stretches).
fn span(stretches: &[Range<Run>]) -> (Run, Run) {
    (stretches[stretches.len() - 1].start, stretches[0].end)
}

/// The oldest ask goes first, so that no later one interrupts a long result.
fn results_from(first: Run, rest: u64) -> Label {
    Kind::Results.label(!first << RESULTS_SHIFT | rest)
}
