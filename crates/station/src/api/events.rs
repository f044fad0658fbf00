//! Runs, orders and alarms as server-sent events.

use std::collections::HashSet;
use std::fmt::{self, Display};
use std::str::FromStr;

use quiet_mesh_client::{CarriedOrder, OrderIdentity, RunReport, RunStatus};
use quiet_mesh_core::{KEPT_RUNS, Numbering, Run, RunCount, StoreError};
use serde::Serialize;

use super::records::{Bearings, Records, count};

/// How far a client has been told. It is each event's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    next: Run,
    /// Bit `i` is set if the run that is `i + 1` runs before `next` had no result, which the station may yet learn.
    open: Open,
    /// The first of the runs with no result that have left those bits since the last with one.
    /// However long ago a station voted for a run, it learns it once a committed run follows it.
    unproven_from: Option<Run>,
    /// Whether a client named `next` as a run's number, and has been told of no run since.
    is_asked_for: bool,
    /// While the clock has not proven the runs before `next`: how often the station had gone back.
    returns: Option<usize>,
    /// A digest of the rests by which the bits count runs, if there were any. A station that catches up may find
    /// that it had them wrong.
    rests: Option<u32>,
}

fn digest_of_rests(numbering: &Numbering, before: Run) -> Option<u32> {
    let rests = Vec::from_iter(numbering.rests.iter().filter(|it| it.from < before));
    let digest = blake3::hash(&postcard::to_stdvec(&rests).expect("plain data"));
    (!rests.is_empty()).then(|| u32::from_le_bytes(digest.as_bytes().as_chunks().0[0]))
}

/// One bit for each run that may yet be learned, from the lowest of the first word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Open([u64; WINDOW as usize / 64]);

const WINDOW: Run = (KEPT_RUNS + 1).next_multiple_of(64);

impl Open {
    fn has(&self, age: Run) -> bool {
        self.0[age as usize / 64] >> (age % 64) & 1 == 1
    }

    fn close(&mut self, age: Run) {
        self.0[age as usize / 64] &= !(1 << (age % 64));
    }

    /// Takes a new run, and returns whether the one that leaves was open.
    fn push(&mut self, is_open: bool) -> bool {
        self.0.iter_mut().fold(is_open, |carry, word| {
            std::mem::replace(word, *word << 1 | u64::from(carry)) >> 63 == 1
        })
    }
}

impl Display for Open {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let top = self.0.iter().rposition(|&it| it != 0).unwrap_or(0);
        write!(f, "{:x}", self.0[top])?;
        (self.0[..top].iter().rev()).try_for_each(|word| write!(f, "{word:016x}"))
    }
}

impl FromStr for Open {
    type Err = std::num::ParseIntError;

    fn from_str(mut text: &str) -> Result<Self, Self::Err> {
        let mut open = Open::default();
        let [lower @ .., top] = &mut open.0;
        for word in lower {
            let parts = text.split_at_checked(text.len().saturating_sub(16));
            let (rest, digits) = parts.unwrap_or(("", text));
            (*word, text) = (u64::from_str_radix(digits, 16)?, rest);
            if text.is_empty() {
                return Ok(open);
            }
        }
        *top = u64::from_str_radix(text, 16)?;
        Ok(open)
    }
}

/// What one client has been told.
pub(super) struct Events {
    cursor: Cursor,
    alarms: Option<Vec<String>>,
    /// A sender that hears no receipt has a later run carry its order again.
    orders: HashSet<OrderIdentity>,
}

impl Cursor {
    /// At the next run to end.
    pub fn now(records: &Records) -> Self {
        let bearings = records.bearings(0, None);
        let mut cursor = Cursor {
            next: count(records.last_run()),
            open: Open::default(),
            unproven_from: None,
            is_asked_for: false,
            returns: None,
            rests: None,
        };
        cursor.note(&bearings, &records.numbering());
        cursor
    }

    fn note(&mut self, bearings: &Bearings, numbering: &Numbering) {
        self.rests = digest_of_rests(numbering, self.next);
        self.returns = (self.next > bearings.proven_run + 1).then_some(bearings.returns);
    }

    /// Returns to `next` from a wrong clock, or from wrong rests. The runs that went by meanwhile may yet be learned,
    /// and the bits no longer say which those are, so every run is open that the station did not commit.
    fn go_back(&mut self, next: Run, records: &Records) -> Result<(), StoreError> {
        let numbering = records.numbering();
        let oldest = numbering.back(next, RunCount(WINDOW));
        let unproven_from = self.unproven_from.filter(|&it| it < oldest);
        let mut open = Open::default();
        for run in numbering.runs(oldest..next) {
            open.push(records.report(run)?.status != RunStatus::Committed);
        }
        (self.next, self.open, self.unproven_from) = (next, open, unproven_from);
        Ok(())
    }

    /// Moves past `run`, and past any before it that the station has no record of.
    fn pass(&mut self, run: Run, has_result: bool, numbering: &Numbering) {
        for passed in numbering
            .runs(self.next..run)
            .chain([run])
            .take(WINDOW as usize)
        {
            let was_open = self.open.push(true);
            let leaving = was_open.then(|| numbering.back(passed, RunCount(WINDOW)));
            self.unproven_from = leaving.map(|it| self.unproven_from.unwrap_or(it));
        }
        if has_result {
            self.open.close(0);
        }
        self.next = run + 1;
        self.is_asked_for = false;
    }

    /// The next report that is news, in one step of the cursor.
    fn step(&mut self, records: &Records) -> Result<Option<RunReport>, StoreError> {
        let bearings = records.bearings(self.next, self.returns);
        // It is read first, so that a change from here on shows at the next step.
        let numbering = records.numbering();
        let is_recounted = digest_of_rests(&numbering, self.next) != self.rests;
        let back_to = bearings.back_to.or(is_recounted.then_some(self.next));
        if let Some(run) = back_to.filter(|_| !self.is_asked_for) {
            self.go_back(run, records)?;
        }
        let news = self.take_news(records)?;
        self.note(&bearings, &numbering);
        Ok(news)
    }

    fn take_news(&mut self, records: &Records) -> Result<Option<RunReport>, StoreError> {
        let numbering = records.numbering();
        for age in (0..self.next.min(WINDOW)).rev() {
            if self.open.has(age) {
                let report = records.report(numbering.back(self.next, RunCount(age + 1)))?;
                if report.decision().is_some() {
                    self.open.close(age);
                    return Ok(Some(report));
                }
            }
        }
        let report = loop {
            match records.first_from(self.next)? {
                // A commit that the disk does not take must hold up no urgent order. It comes once it is saved.
                Some(it) if it.status == RunStatus::Pending && it.received.is_empty() => {
                    if records.last_run() <= Some(it.run) {
                        break None;
                    }
                    self.pass(it.run, false, &numbering);
                }
                report => break report,
            }
        };
        if report
            .as_ref()
            .is_some_and(|it| it.status == RunStatus::Committed)
            && let Some(proven) = self.take_proven(records)?
        {
            return Ok(Some(proven));
        }
        Ok(report.inspect(|it| self.pass(it.run, it.decision().is_some(), &numbering)))
    }

    /// The next run that was learned after it had left the bits.
    fn take_proven(&mut self, records: &Records) -> Result<Option<RunReport>, StoreError> {
        let oldest = records.numbering().back(self.next, RunCount(WINDOW));
        while let Some(from) = self.unproven_from {
            let report = records.first_from(from)?;
            let report = report.filter(|it| it.run < oldest);
            self.unproven_from = report.as_ref().map(|it| it.run + 1);
            if report.as_ref().is_some_and(|it| it.decision().is_some()) {
                return Ok(report);
            }
        }
        Ok(None)
    }
}

impl Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_asked_for {
            return write!(f, "{}", self.next);
        }
        write!(f, "{}-{}", self.next, self.open)?;
        (self.unproven_from).map_or(Ok(()), |run| write!(f, "-{run}"))?;
        (self.returns).map_or(Ok(()), |count| write!(f, ".{count}"))?;
        (self.rests).map_or(Ok(()), |digest| write!(f, "~{digest}"))
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    /// An event's id, or a run's number.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (front, rests) = text.split_once('~').unzip();
        let text = front.unwrap_or(text);
        let (place, returns) = text.split_once('.').unzip();
        let mut parts = place.unwrap_or(text).splitn(3, '-');
        Ok(Cursor {
            next: parts.next().unwrap_or_default().parse()?,
            open: parts.next().unwrap_or("0").parse()?,
            unproven_from: parts.next().map(str::parse).transpose()?,
            is_asked_for: !text.contains(['-', '.']),
            returns: returns.map(str::parse).transpose()?,
            rests: rests.map(str::parse).transpose()?,
        })
    }
}

impl Events {
    pub fn from(cursor: Cursor) -> Self {
        Events {
            cursor,
            alarms: None,
            orders: HashSet::new(),
        }
    }

    /// An event, unless the client has been told these `alarms`.
    pub fn of_alarms(&mut self, alarms: Vec<String>) -> Option<String> {
        let is_news = self.alarms.as_ref() != Some(&alarms);
        is_news.then(|| event("alarms", self.alarms.insert(alarms), self.cursor))
    }

    /// The next run that is news, and the id from which a client would be told of it.
    pub fn next_run(
        &mut self,
        records: &Records,
    ) -> Result<Option<(RunReport, Cursor)>, StoreError> {
        let before = self.cursor;
        Ok(self.cursor.step(records)?.map(|report| (report, before)))
    }

    /// That run's events: its orders for this station, and then its report.
    pub fn of_run(
        &mut self,
        (report, before): (RunReport, Cursor),
        records: &Records,
        is_current: bool,
    ) -> String {
        let orders = report
            .inbox()
            .filter(|it| self.orders.insert(it.identity()));
        let (read, last_run) = (records.last_run(), records.sure_last_run());
        let orders = orders.map(|it| CarriedOrder {
            stale: !is_current || last_run < read,
            ..it.aged(last_run, &records.numbering())
        });
        let orders = orders.map(|order| event("order", &order, before));
        orders.chain([event("run", &report, self.cursor)]).collect()
    }
}

fn event(name: &str, data: &impl Serialize, id: Cursor) -> String {
    let data = serde_json::to_string(data).expect("plain data");
    format!("event: {name}\nid: {id}\ndata: {data}\n\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_remembers_a_missed_run_for_as_long_as_it_can_be_learned() {
        let mut cursor: Cursor = "3-4".parse().unwrap();
        for run in 3..=KEPT_RUNS {
            cursor.pass(run, true, &Numbering::default());
            cursor = cursor.to_string().parse().unwrap();
            assert!((0..WINDOW).all(|age| cursor.open.has(age) == (age == run)));
        }
    }

    #[test]
    fn skipped_numbers_push_no_missed_run_out_of_an_id() {
        let (mut cursor, mut numbering) = ("3-4".parse::<Cursor>().unwrap(), Numbering::default());
        numbering.skip(3..5000);
        cursor.pass(5000, true, &numbering);
        assert_eq!(cursor.to_string(), "5001-8");
    }
}
