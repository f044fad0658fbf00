//! Base camp's side of one rover's records.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use raptorq::{EncodingPacket, PayloadId, SourceBlockDecoder};
use serde::{Deserialize, Serialize};

use super::Record;
use super::answers::{Answer, Verdict};
use super::reporter::KEPT_RECORDS;
use super::sealed::{Batch, ORIGIN, Report, point};

/// Sound symbols fail to give their batch about once in 256 to the power of those to spare.
const SPARE_SYMBOLS: usize = 8;

/// What base camp has of one rover. Save it in one transaction with the records that it gives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assembler {
    /// Those of the latest records, each of which came after all of its chain.
    points: VecDeque<u64>,
    batch: Batch,
    symbols: Vec<(u16, Vec<u8>)>,
}

/// A record's place in its rover's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The point before it.
    pub after: u64,
    /// A hash of it and of all before it.
    pub point: u64,
}

/// What one report has brought.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Taken {
    /// In their order. After a lost disk one may come again, with the same [id](Record::id).
    pub records: Vec<Record>,
    /// That of each.
    pub links: Vec<Link>,
    /// Whether the rover had nothing to send, and base camp has its last record.
    pub is_idle: bool,
    /// Whether records before those are missing here, and the rover no longer keeps them.
    pub has_gap: bool,
    /// For the window's [`Acknowledgement`](super::Acknowledgement).
    pub answer: Answer,
}

impl Assembler {
    /// Takes a report of its rover. Reports may be lost, repeated or late.
    pub fn take(&mut self, report: &Report) -> Taken {
        self.take_beside(report, |_| false)
    }

    /// The same where the [`Link`]s are saved too. It knows only the latest points itself, and asks whether any other `is_saved`.
    pub fn take_beside(&mut self, report: &Report, is_saved: impl Fn(u64) -> bool) -> Taken {
        let (batch, mut records, mut links) = (report.batch, Vec::new(), Vec::new());
        let is_behind = !self.has(batch.after) && !is_saved(batch.after);
        let verdict = if self.has(batch.upto) || is_saved(batch.upto) {
            Verdict::Saved
        } else if is_behind && !report.is_oldest || batch.len == 0 {
            Verdict::Behind
        } else if let Some(whole) = self.add_symbol(report) {
            for (record, link) in whole {
                if !self.has(link.point) {
                    self.points.push_back(link.point);
                    records.push(record);
                    links.push(link);
                }
            }
            (self.points).drain(..self.points.len().saturating_sub(2 * KEPT_RECORDS));
            Verdict::Saved
        } else {
            Verdict::Lacking
        };
        Taken {
            has_gap: is_behind && !records.is_empty(),
            answer: Answer::new(report, verdict),
            is_idle: batch.len == 0 && verdict == Verdict::Saved,
            records,
            links,
        }
    }

    /// The links of the records with these [ids](Record::id), which it gave in this order before links were saved.
    /// Each follows the last, unless its own points show that a chain began anew there.
    pub fn links_of(&self, ids: &[[u8; 16]]) -> Vec<Link> {
        let (mut last, first_known) = (ORIGIN, ids.len().saturating_sub(self.points.len()));
        Vec::from_iter(ids.iter().enumerate().map(|(nth, &id)| {
            let others =
                self.points
                    .iter()
                    .copied()
                    .take(if nth < first_known { 0 } else { usize::MAX });
            let mut afters = [last, ORIGIN].into_iter().chain(others);
            let after = afters
                .find(|&it| self.points.contains(&point(it, id)))
                .unwrap_or(last);
            last = point(after, id);
            Link { after, point: last }
        }))
    }

    fn has(&self, point: u64) -> bool {
        point == ORIGIN || self.points.contains(&point)
    }

    /// The batch's records with their points, once they are whole.
    fn add_symbol(&mut self, report: &Report) -> Option<Vec<(Record, Link)>> {
        let (batch, (number, symbol)) = (report.batch, &report.symbol);
        let (code, len) = batch.code(symbol.len());
        let needed = len / symbol.len();
        // A change of the fleet may give reports another length.
        let is_alike = self.symbols.iter().all(|it| it.1.len() == symbol.len());
        if batch != self.batch || !is_alike || self.symbols.len() >= needed + SPARE_SYMBOLS {
            (self.batch, self.symbols) = (batch, Vec::new());
        }
        if self.symbols.iter().all(|it| it.0 != *number) {
            self.symbols.push(report.symbol.clone());
        }
        (self.symbols.len() >= needed).then_some(())?;
        let packets = self.symbols.iter().map(|(number, bytes)| {
            let id = PayloadId::new(0, needed as u32 + u32::from(*number));
            EncodingPacket::new(id, bytes.clone())
        });
        let bytes = SourceBlockDecoder::new(0, &code, len as u64).decode(packets)?;
        self.symbols.clear();
        let (records, mut point) = (
            postcard::from_bytes::<Vec<Record>>(&bytes).ok()?,
            batch.after,
        );
        let whole = Vec::from_iter(records.into_iter().map(|it| {
            let after = point;
            point = it.point(after);
            (it, Link { after, point })
        }));
        (point == batch.upto).then_some(whole)
    }
}
