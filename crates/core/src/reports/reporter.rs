//! A rover's side: its queue of records, and what it offers each window.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;

use raptorq::SourceBlockEncoder;
use serde::{Deserialize, Serialize};

use super::answers::{self, Acknowledgement, Verdict};
use super::copies::{Copies, SavedCopies};
use super::form;
use super::sealed::{Batch, ORIGIN, Report, ReportKey, Sealed, Secret};
use super::{Condition, MAX_RECORD_LEN, PLACES_A_RUN, Record};
use crate::{Fleet, Run, StationId, TAG_LEN};

/// The most that may wait.
const WAITING_BYTES: usize = 1 << 20;
const WAITING_RECORDS: usize = 4_096;

/// What is kept after its delivery, for a gateway that is restored or was away.
const KEPT_BYTES: usize = 1 << 18;
pub(super) const KEPT_RECORDS: usize = 1_024;

/// So much is kept while no backup has it, since one disk's loss would then take the only copy. Half raises an alarm.
const UNCOPIED_BYTES: usize = 1 << 22;
const UNCOPIED_RECORDS: usize = 16_384;

/// A batch takes records until it has so many symbols or bytes, since each batch waits a run for its answer.
const BATCH_SYMBOLS: usize = 32;
const BATCH_BYTES: usize = 1 << 17;

/// A rover moves on without a gateway that has missed so many answers.
const PATIENCE: usize = 8;

/// An answer may be so many windows late.
const LATE_WINDOWS: usize = 64;

/// The first byte of a row.
pub(super) const REPORT: u8 = 1;
pub(super) const ANSWERS: u8 = 3;

/// A record as its rover saves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queued {
    /// The point before it.
    after: u64,
    /// The record.
    pub record: Record,
}

/// How far a rover has got. It costs only time if this is lost or old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// That of the last record delivered, and those of the batch.
    points: [u64; 3],
    /// Its answer comes in the next run, and the rover may restart before that.
    last_sent: Option<Sent>,
    /// The place of the first record that it keeps.
    first_place: u64,
    copies: SavedCopies,
}

impl Progress {
    /// Of two copies, the one that was saved later.
    pub fn later(self, other: Progress) -> Progress {
        let rank = |it: &Progress| (it.first_place, it.last_sent.map(|it| it.0));
        if rank(&other) > rank(&self) {
            other
        } else {
            self
        }
    }

    /// The place of the first record that the rover has not let go of.
    pub fn first_place(&self) -> u64 {
        self.first_place
    }
}

/// A report's run, what hides its answer, and its batch.
pub(super) type Sent = (Run, Secret, Batch);

/// What has become of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RecordFate {
    /// It is on the rover's disk.
    Waiting,
    /// A gateway has saved it, and all before it that the rover has not lost.
    Delivered,
    /// The rover does not have it. It is always safe to hand it in again.
    Unknown,
}

/// Why a record was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordRefusal {
    /// It can never be.
    #[error("a record is at most {MAX_RECORD_LEN} bytes")]
    TooLong,
    /// It can once others are delivered.
    #[error("the queue is full, with {0} records that wait for base camp: send this again later")]
    Full(usize),
    /// The rover has another with its key.
    #[error("this key was sent with other data")]
    KeyReused,
}

/// What a rover sends in each window until it makes another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    /// Its own report, which is also the row unless it has a gateway's `answers` to send.
    pub(super) sealed: Sealed,
    answers: Option<Vec<u8>>,
    pub(crate) row_len: usize,
    /// Base camp's public key.
    camp: [u8; 32],
    batch: Batch,
    is_camp: bool,
}

/// What one window has brought a rover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    /// That of the window.
    pub run: Run,
    /// At base camp, every sealed report.
    pub reports: Vec<Vec<u8>>,
    offer: Offer,
    /// Whether its own row came back. If not, an answer may be for a copy of it.
    was_carried: bool,
    answers: Vec<Vec<u8>>,
}

impl Offer {
    /// What it sends in the window of `run`.
    pub(crate) fn row(&self, run: Run) -> Vec<u8> {
        let mut row = match &self.answers {
            Some(it) => [&[ANSWERS], &it[..]].concat(),
            None => [&[REPORT], &self.sealed.in_run(run)[..]].concat(),
        };
        assert!(row.len() <= self.row_len, "the class has room for either");
        row.resize(self.row_len, 0);
        row
    }
}

impl Heard {
    pub(crate) fn new(run: Run, offer: Offer, rows: impl Iterator<Item = Vec<u8>>) -> Heard {
        let (mut was_carried, mut reports, mut answers) = (false, Vec::new(), Vec::new());
        let (own, sealed) = (offer.row(run), offer.sealed.in_run(run));
        // What a rover has for its own gateway needs no air.
        let mut sort = |row: &[u8]| match row {
            [ANSWERS, bytes @ ..] => answers.push(bytes.to_vec()),
            [REPORT, bytes @ ..] if offer.is_camp => {
                reports.extend(bytes.get(..sealed.len()).map(<[u8]>::to_vec));
            }
            _ => {}
        };
        for row in rows {
            was_carried |= row == own;
            (row != own).then(|| sort(&row));
        }
        if offer.is_camp {
            offer.answers.is_some().then(|| sort(&own));
            reports.push(sealed);
        }
        Heard {
            was_carried: was_carried || offer.is_camp,
            run,
            reports,
            offer,
            answers,
        }
    }
}

/// One start of a rover. The invariants: no record leaves before it is delivered, and batches hold whole records.
#[derive(Clone)]
pub struct Reporter {
    station: StationId,
    /// Moves on with each report, so that none can be opened with it afterwards.
    seed: [u8; 32],
    /// That of its own gateway's answers.
    tag: Option<u16>,
    next_symbol: u16,
    pub(super) records: VecDeque<Record>,
    /// That before each record, and after the last.
    points: VecDeque<u64>,
    /// So many of the records, the first.
    pub(super) delivered: usize,
    pub(super) batch: Range<usize>,
    /// Until a window has had a symbol of it, it is made afresh with each offer.
    is_begun: bool,
    encoder: Option<(Batch, usize, SourceBlockEncoder)>,
    /// The records by which it next goes back.
    step: usize,
    pub(super) sent: VecDeque<Sent>,
    /// By tag: whether each has saved the batch, and the windows since its last answer.
    gateways: BTreeMap<u16, (bool, usize)>,
    acknowledgement: Option<Acknowledgement>,
    /// The windows for which it still counts on another gateway whose answers it has heard.
    peer_for: usize,
    pub(super) copies: Copies,
    /// What proves its reports to be its own.
    pub key: ReportKey,
    /// Whether it found at its start that a record which waited may be gone.
    pub has_lost: bool,
    /// Whether a gateway reads its windows.
    pub is_camp: bool,
    /// The latest run whose report a gateway has answered.
    pub last_heard: Option<Run>,
}

impl Reporter {
    /// With the records that were `saved`, in the order of their places. The `seed` must be fresh and secret.
    pub fn new(station: StationId, seed: [u8; 32], saved: Vec<Queued>, at: Progress) -> Self {
        let drawn = blake3::keyed_hash(&seed, b"start");
        let drawn = drawn.as_bytes().as_chunks().0;
        let mut it = Reporter {
            station,
            seed,
            tag: None,
            next_symbol: u16::from_le_bytes(drawn[0]),
            records: VecDeque::new(),
            points: [saved.first().map_or(ORIGIN, |it| it.after)].into(),
            delivered: 0,
            batch: 0..0,
            is_begun: false,
            encoder: None,
            step: 1,
            sent: at
                .last_sent
                .into_iter()
                .filter(|it| it.1.is_whole())
                .collect(),
            gateways: BTreeMap::new(),
            acknowledgement: None,
            peer_for: 0,
            copies: Copies::default(),
            key: ReportKey::default(),
            has_lost: false,
            is_camp: false,
            last_heard: None,
        };
        let is_hole = |pair: &[Queued]| pair[0].record.point(pair[0].after) != pair[1].after;
        let last_hole = saved.windows(2).rposition(is_hole).map(|it| it + 1);
        saved.into_iter().for_each(|queued| it.add(queued));
        let [delivered, start, end] = at
            .points
            .map(|at| it.points.iter().position(|&it| it == at));
        let lacks_first = delivered.is_none() && at != Progress::default();
        it.has_lost = lacks_first || last_hole.is_some_and(|it| Some(it) >= delivered);
        it.delivered = delivered.unwrap_or(0);
        it.copies = Copies::of(at.copies, it.delivered_until());
        let start = start.unwrap_or(it.delivered).min(it.delivered);
        it.batch = start..end.unwrap_or(start).max(start);
        it.is_begun = !it.batch.is_empty();
        it
    }

    /// What to save of a client's record before it is [added](Self::add), in `run` or after it. None if the rover has it already.
    pub fn admit(
        &self,
        key: String,
        data: Vec<u8>,
        run: Run,
    ) -> Result<Option<Queued>, RecordRefusal> {
        self.admit_at(key, data, run * PLACES_A_RUN)
    }

    /// The same with no clock, when `run` is only the last that the rover knows of.
    pub fn admit_undated(
        &self,
        key: String,
        data: Vec<u8>,
        run: Run,
    ) -> Result<Option<Queued>, RecordRefusal> {
        let next = self.records.back().map_or(0, |it| it.place + 1);
        self.admit_at(
            key,
            data,
            run.max(next / PLACES_A_RUN) * PLACES_A_RUN + PLACES_A_RUN / 2,
        )
    }

    fn admit_at(
        &self,
        key: String,
        data: Vec<u8>,
        least_place: u64,
    ) -> Result<Option<Queued>, RecordRefusal> {
        let (waiting, bytes) = self.waiting();
        match self.records.iter().find(|it| it.key == key) {
            _ if data.len() > MAX_RECORD_LEN => Err(RecordRefusal::TooLong),
            Some(known) if known.data == data => Ok(None),
            Some(_) => Err(RecordRefusal::KeyReused),
            None if waiting >= WAITING_RECORDS || bytes + data.len() > WAITING_BYTES => {
                Err(RecordRefusal::Full(waiting))
            }
            None => {
                let next = self.records.back().map_or(0, |it| it.place + 1);
                let (place, after) = (next.max(least_place), self.points[self.records.len()]);
                let record = Record { key, data, place };
                Ok(Some(Queued { after, record }))
            }
        }
    }

    /// Takes a record that is on the disk.
    pub fn add(&mut self, Queued { record, .. }: Queued) {
        (self.points).push_back(record.point(self.points[self.records.len()]));
        self.records.push_back(record);
    }

    /// That of the record with this `key`, and the bytes of its data.
    pub fn fate(&self, key: &str) -> (RecordFate, usize) {
        match self.records.iter().enumerate().find(|it| it.1.key == key) {
            None => (RecordFate::Unknown, 0),
            Some((nth, it)) if nth < self.delivered => (RecordFate::Delivered, it.data.len()),
            Some((_, it)) => (RecordFate::Waiting, it.data.len()),
        }
    }

    /// The records that wait, and the bytes of their data.
    pub fn waiting(&self) -> (usize, usize) {
        let waiting = self.records.range(self.delivered..);
        (waiting.len(), waiting.map(|it| it.data.len()).sum())
    }

    /// For the next start.
    pub fn progress(&self) -> Progress {
        let points = [self.delivered, self.batch.start, self.batch.end].map(|it| self.points[it]);
        let last_sent = self.sent.back().copied();
        Progress {
            points,
            last_sent,
            first_place: self.records.front().map_or(0, |it| it.place),
            copies: self.copies.saved(),
        }
    }

    /// The place after the last record that is delivered.
    fn delivered_until(&self) -> u64 {
        let last = self.delivered.checked_sub(1);
        last.map_or(0, |it| self.records[it].place + 1)
    }

    /// Whether it has so many delivered records that no backup has that it will soon forget some.
    pub fn needs_backup(&self) -> bool {
        let delivered = self.records.range(..self.delivered);
        let uncopied = delivered.filter(|it| it.place >= self.copies.made);
        let (count, bytes) = uncopied.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.data.len()));
        count > UNCOPIED_RECORDS / 2 || bytes > UNCOPIED_BYTES / 2
    }

    /// Takes its gateway's answers, which the next offer carries.
    pub fn acknowledge(&mut self, acknowledgement: Acknowledgement) {
        self.tag = Some(acknowledgement.tag);
        self.acknowledgement = Some(acknowledgement);
    }

    /// Its next, in a `fleet` whose base camp has the public key `camp`. None if that is no key.
    pub fn offer(&mut self, fleet: &Fleet, camp: &[u8; 32], condition: Condition) -> Option<Offer> {
        let symbol_len = fleet.class().reports;
        if !self.is_begun {
            self.begin_batch(
                self.batch.start,
                BATCH_BYTES.min(BATCH_SYMBOLS * form::pages(fleet) * symbol_len),
            );
        }
        let waiting = self.waiting().0 as u16;
        let (batch, symbol) = self.next_symbol(symbol_len);
        let report = Report {
            station: self.station,
            condition: Condition {
                waiting,
                ..condition
            },
            is_oldest: self.batch.start == 0,
            batch,
            symbol,
            secret: Secret::default(),
        };
        let seed = blake3::derive_key("quiet-mesh report", &self.seed);
        self.seed = blake3::derive_key("quiet-mesh next report", &self.seed);
        let sealed = report.seal((camp, &self.key), seed)?;
        // Now and then another gateway must hear of this rover too.
        let is_due = self.peer_for == 0 || !self.seed[0].is_multiple_of(3);
        let answers = self.acknowledgement.as_ref().filter(|_| is_due);
        Some(Offer {
            sealed,
            answers: answers.and_then(|it| it.pack(fleet)),
            row_len: fleet.class().report_row_len() - TAG_LEN,
            camp: *camp,
            batch,
            is_camp: self.is_camp,
        })
    }

    /// A long record does not hold up the short ones before it.
    fn begin_batch(&mut self, start: usize, room: usize) {
        let (mut end, mut bytes) = (start, 0);
        for it in self.records.range(start..) {
            let len = it.key.len() + it.data.len();
            if bytes >= room || end > start && len > room || end - start == KEPT_RECORDS {
                break;
            }
            (end, bytes) = (end + 1, bytes + len);
        }
        self.batch = start..end;
        self.gateways.values_mut().for_each(|it| it.0 = false);
    }

    fn next_symbol(&mut self, symbol_len: usize) -> (Batch, (u16, Vec<u8>)) {
        let [after, upto] = [self.batch.start, self.batch.end].map(|it| self.points[it]);
        let mut batch = Batch {
            after,
            upto,
            len: 0,
        };
        (self.encoder).take_if(|it| (it.0.after, it.0.upto, it.1) != (after, upto, symbol_len));
        if self.batch.is_empty() {
            return (batch, (0, vec![0; symbol_len]));
        }
        let (batch, _, encoder) = self.encoder.get_or_insert_with(|| {
            let records = Vec::from_iter(self.records.range(self.batch.clone()));
            let mut bytes = postcard::to_allocvec(&records).expect("plain data");
            batch.len = bytes.len();
            let (code, len) = batch.code(symbol_len);
            bytes.resize(len, 0);
            (batch, symbol_len, SourceBlockEncoder::new(0, &code, &bytes))
        });
        self.next_symbol = self.next_symbol.wrapping_add(1);
        let symbol = encoder.repair_packets(self.next_symbol.into(), 1).remove(0);
        (*batch, (self.next_symbol, symbol.split().1))
    }

    /// Takes a window of `fleet`. Returns the places of the records that it no longer keeps.
    pub fn hear(&mut self, fleet: &Fleet, heard: &Heard) -> Vec<u64> {
        let (offer, patience) = (&heard.offer, PATIENCE * form::pages(fleet));
        self.sent.retain(|it| it.0 < heard.run);
        if heard.was_carried {
            (self.sent).push_back((heard.run, offer.sealed.secret, offer.batch));
            (self.sent).drain(..self.sent.len().saturating_sub(LATE_WINDOWS));
        }
        (self.acknowledgement).take_if(|it| it.pack(fleet) == offer.answers);
        self.peer_for = match (heard.answers.iter())
            .all(|it| it.first_chunk() == self.tag.map(u16::to_le_bytes).as_ref())
        {
            true => self.peer_for.saturating_sub(1),
            false => PATIENCE,
        };
        // Another gateway cannot answer a window in which this rover sent no report.
        let is_due = offer.answers.is_none() || self.peer_for == 0;
        (self.gateways.values_mut()).for_each(|it| it.1 += usize::from(is_due));
        self.gateways.retain(|_, it| it.1 <= patience);
        let own = [self.batch.start, self.batch.end].map(|it| self.points[it]);
        self.is_begun |= own == [offer.batch.after, offer.batch.upto] && offer.batch.len > 0;
        let (mut is_behind, mut backed_up) = (false, None);
        for (row, &(run, secret, batch)) in
            (heard.answers.iter()).flat_map(|row| self.sent.iter().map(move |it| (row, it)))
        {
            if let Some(told) =
                answers::unpack(row, (fleet, &offer.camp, self.station), (run, secret))
            {
                let gateway = self.gateways.entry(told.tag).or_default();
                (gateway.1, self.last_heard) = (0, self.last_heard.max(Some(run)));
                if own == [batch.after, batch.upto] {
                    gateway.0 = told.verdict == Verdict::Saved;
                    is_behind |= told.verdict == Verdict::Behind;
                    let has_all = gateway.0 && self.batch.end >= self.delivered;
                    backed_up = backed_up.max(told.backed_up.filter(|_| has_all));
                }
            }
        }
        let saved = self.gateways.values().filter(|it| it.0).count();
        if saved > 0 {
            self.delivered = self.delivered.max(self.batch.end);
        }
        backed_up.inspect(|&it| self.copies.note_backup(it));
        if is_behind {
            let start = self.batch.start.saturating_sub(self.step);
            (self.batch, self.step) = (start..start, 4 * self.step.min(UNCOPIED_RECORDS));
        } else if saved > 0 && saved == self.gateways.len() {
            (self.batch, self.step) = (self.batch.end..self.batch.end, 1);
        }
        self.is_begun &= !self.batch.is_empty();
        if is_behind {
            self.copies.note_gap();
        } else if self.batch.start == self.delivered {
            self.copies.note_saved(heard.run, self.delivered_until());
        }
        self.forget()
    }

    fn forget(&mut self) -> Vec<u64> {
        let kept = self.records.range(..self.delivered);
        let (mut bytes, mut places) = (kept.map(|it| it.data.len()).sum::<usize>(), Vec::new());
        while self.batch.start > 0 {
            let (most_bytes, most) = match self.records[0].place < self.copies.made {
                true => (KEPT_BYTES, KEPT_RECORDS),
                false => (UNCOPIED_BYTES, UNCOPIED_RECORDS),
            };
            if bytes <= most_bytes && self.delivered <= most {
                break;
            }
            let (record, _) = (self.records.pop_front(), self.points.pop_front());
            let record = record.expect("one is before the batch");
            (bytes, self.delivered) = (bytes - record.data.len(), self.delivered - 1);
            self.batch = self.batch.start - 1..self.batch.end - 1;
            places.push(record.place);
        }
        places
    }
}
