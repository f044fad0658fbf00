//! The inputs of the first log.
//!
//! Each old session keeps its numbers. An input with no key left no record, and needs none if it is
//! counted or pending, since its receipt has its first run. The pending inputs then follow in a session
//! of their own, to which their keys lead, with one more for what those with no key add up to in each run.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::layout::{Given, Key, Log, Logged, Session, State};
use quiet_mesh_core::{Change, FieldKind, InputNumber, Record, Run, Stamp, Write, index_of};

use crate::encoded;
use crate::fates::{Evidence, Subject, Verdict};
use crate::keys::Keyed;
use crate::ledger::{Ledger, Number};
use crate::records::hash;

/// What any file says of an old session.
#[derive(Default)]
struct Outline {
    taken: u64,
    /// Its inputs were told a first run between these.
    first: Run,
    last: Run,
    /// The serials at which its inputs may stop being held.
    ends: BTreeSet<u64>,
}

struct Builder<'a> {
    evidence: &'a Evidence<'a>,
    log: &'a mut Log,
    names: Vec<[u8; 16]>,
    write: Write,
    /// Whether any input of the session at hand is not held.
    has_dropped: bool,
    /// Each with the run in which it is due.
    pending: Vec<(Run, Keyed)>,
    /// For each key, the input that a repeat of it finds, and how good that is.
    keys: BTreeMap<Record, ((u8, Run), Vec<u8>)>,
}

/// Appends every input to `log`, which stands for `ledger`, and returns their records.
pub(crate) fn records(evidence: &Evidence, ledger: &Ledger, log: &mut Log) -> Write {
    let mut builder = Builder {
        names: log.fields.iter().map(|it| hash(&it.name)).collect(),
        evidence,
        log,
        write: Write::new(),
        has_dropped: false,
        pending: Vec::new(),
        keys: BTreeMap::new(),
    };
    let mut outlines = Vec::from_iter(outlines(evidence, ledger));
    // Keys expire by their places.
    outlines.sort_by_key(|it| it.1.last);
    (outlines.iter()).for_each(|(id, outline)| builder.old_session(*id, outline));
    builder.pending_session(ledger);
    let Builder {
        log,
        mut write,
        keys,
        ..
    } = builder;
    log.dropped_places = log.len..log.len;
    log.keys = keys.len() as u64;
    log.last_rows.extend(evidence.last_rows());
    log.last_rows.sort_unstable();
    log.last_rows.dedup();
    write.extend(keys.into_iter().map(|(record, (_, place))| (record, place)));
    write
}

fn outlines(evidence: &Evidence, ledger: &Ledger) -> BTreeMap<u64, Outline> {
    let mut outlines = BTreeMap::<u64, Outline>::new();
    let mut note = |id, taken: u64, first: Option<Run>, last: Run| {
        let outline = outlines.entry(id).or_default();
        (outline.taken, outline.last) = (outline.taken.max(taken), outline.last.max(last));
        outline.first = outline
            .first
            .max(first.filter(|&it| it <= last).unwrap_or(0));
        outline.ends.insert(taken);
    };
    for (&id, it) in &evidence.takings.sessions {
        note(
            id,
            it.taken,
            it.sole_runs.start.checked_sub(1),
            it.sole_runs.end,
        );
    }
    for it in &evidence.head.lineage.sessions {
        note(it.id, it.serial + 1, None, it.first_run);
    }
    for it in &ledger.holdings.spans {
        note(it.session, it.taken, None, it.end - 1);
    }
    for it in evidence
        .takings
        .keyed
        .chunk_by(|a, b| a.number.session == b.number.session)
    {
        let last = it[it.len() - 1];
        note(
            last.number.session,
            last.number.serial + 1,
            None,
            last.first_run,
        );
    }
    // With no store, the own entry alone says when a session began.
    for (id, outline) in outlines.iter_mut().filter(|it| it.1.first == 0) {
        let spans = ledger.holdings.spans.iter().filter(|it| it.session == *id);
        let first = spans.map(|it| it.first).min();
        outline.first = first.filter(|&it| it > ledger.holdings.from).unwrap_or(0);
    }
    outlines
}

impl Builder<'_> {
    fn old_session(&mut self, id: u64, outline: &Outline) {
        let all = &self.evidence.takings.keyed;
        let keyed = &all[all.partition_point(|it| it.number.session < id)..];
        let keyed = &keyed[..keyed.partition_point(|it| it.number.session == id)];
        let (first, mut next) = (self.log.len, (0, outline.first));
        self.has_dropped = false;
        for &input in keyed {
            self.keyless(id, outline, next, (input.number.serial, input.first_run));
            self.keyed(input);
            next = (input.number.serial + 1, input.first_run);
        }
        self.keyless(id, outline, next, (outline.taken, outline.last));
        let stored = self.evidence.takings.sessions.get(&id);
        let sole_runs = stored
            .filter(|_| !self.has_dropped)
            .map_or(0..0, |it| it.sole_runs.clone());
        self.end_session(id, first, sole_runs);
    }

    fn end_session(&mut self, id: u64, first: u64, sole_runs: std::ops::Range<Run>) {
        let ended = Some(self.log.session.clone()).filter(|it| it.taken > 0);
        self.log.session = Session {
            id,
            first,
            taken: self.log.len - first,
            sole_runs,
            previous: ended.as_ref().map(|it| it.id).or(self.log.session.previous),
        };
        (self.write).extend(ended.map(|it| encoded(Record::Session(it.id), &it)));
    }

    /// Takes the inputs between two serials, which were told first runs between those given.
    fn keyless(&mut self, session: u64, outline: &Outline, from: (u64, Run), to: (u64, Run)) {
        let lineage = &self.evidence.head.lineage;
        let [first, last] = [from.1.min(to.1), to.1].map(|it| lineage.first_run(session, it));
        let mut serial = from.0;
        while serial < to.0 {
            let end = (outline.ends.range(serial + 1..to.0).next()).map_or(to.0, |&it| it);
            let number = Number { session, serial };
            // A verdict changes only next to a run that the store has a record of.
            let known = self
                .evidence
                .runs
                .range(first..=last)
                .flat_map(|(&run, _)| [run, last.min(run + 1)]);
            let verdicts = BTreeSet::from_iter(known.chain([first, last]))
                .into_iter()
                .map(|first_run| {
                    let is_correction =
                        (first_run >= self.evidence.takings.keys_from).then_some(false);
                    self.evidence.verdict(Subject {
                        number,
                        first_run,
                        is_correction,
                    })
                });
            let verdicts = Vec::from_iter(verdicts);
            let verdict = match verdicts[verdicts.len() - 1] {
                _ if verdicts
                    .iter()
                    .all(|it| matches!(it, Verdict::Counted(_) | Verdict::Pending)) =>
                {
                    verdicts.iter().for_each(|&it| self.name_run(it));
                    None
                }
                last if verdicts.iter().all(|it| matches!(it, Verdict::Lost(_))) => Some(last),
                _ if verdicts.iter().all(|it| *it == Verdict::Missing) => Some(Verdict::Missing),
                _ => Some(Verdict::Unknown),
            };
            for serial in serial..end {
                let number = InputNumber { session, serial };
                let input = self.logged(number, (Key::None, 0, Change::Add(0)), last);
                match verdict {
                    Some(verdict) => self.drop(input, verdict),
                    None => self.log.len += 1,
                }
            }
            serial = end;
        }
    }

    fn keyed(&mut self, keyed: Keyed) {
        let Number { session, serial } = keyed.number;
        let first_run = self
            .evidence
            .head
            .lineage
            .first_run(session, keyed.first_run);
        let verdict = self.evidence.verdict(Subject {
            number: keyed.number,
            first_run,
            is_correction: Some(matches!(keyed.change, Change::Subtract(_))),
        });
        let mut input = self.logged(
            InputNumber { session, serial },
            self.parts(keyed),
            first_run,
        );
        input.told = keyed.first_run;
        match verdict {
            Verdict::Pending if Some(first_run) > self.log.row.run => {
                self.pending.push((first_run, keyed));
                // Its number leads here, and from here its key to the end of the log.
                input.state = State::Dropped {
                    run: first_run,
                    is_void: false,
                    is_settled: true,
                };
                self.push(input, None);
            }
            Verdict::Counted(_) | Verdict::Pending => {
                self.name_run(verdict);
                self.push(input, Some(2));
            }
            _ => self.drop(input, verdict),
        }
    }

    /// Has the log name the run that counted an input, where no outcome does.
    fn name_run(&mut self, verdict: Verdict) {
        if let Verdict::Counted(run) = verdict
            && (self
                .evidence
                .runs
                .get(&run)
                .and_then(|it| it.outcome.as_ref()))
            .is_none_or(|it| it.counted.is_none())
            && self.log.last_rows.last() != Some(&run)
        {
            self.log.last_rows.push(run);
        }
    }

    /// The release that took it has told of it as it could, so it is not listed.
    fn drop(&mut self, mut input: Logged, verdict: Verdict) {
        let (run, is_void) = match verdict {
            Verdict::Lost(run) => (run, true),
            _ => (input.due, false),
        };
        if verdict == Verdict::Unknown {
            let watermark = self.log.watermark.unwrap_or_default();
            self.log.watermark = Some(Stamp {
                epoch: watermark
                    .epoch
                    .max(self.log.row.epoch)
                    .max(input.since.epoch),
                run: watermark.run.max(input.due),
            });
        }
        input.state = State::Dropped {
            run,
            is_void,
            is_settled: true,
        };
        self.has_dropped = true;
        self.push(input, Some(u8::from(!is_void)));
    }

    /// A repeat of its key finds it, unless it has no `rank` or another with that key has a higher.
    fn push(&mut self, input: Logged, rank: Option<u8>) {
        let record = encoded(Record::Input(self.log.len), &input);
        if let Some((rank, (key, place))) = rank.zip(index_of(&record))
            && (self.keys.get(&key)).is_none_or(|it| it.0 <= (rank, input.due))
        {
            self.keys.insert(key, ((rank, input.due), place));
        }
        self.write.push(record);
        self.log.len += 1;
    }

    fn pending_session(&mut self, ledger: &Ledger) {
        let mut pending = std::mem::take(&mut self.pending);
        pending.sort_by_key(|it| it.0);
        // The log looks for its pending inputs from its end back, as far as a place with no record.
        self.log.len += 1;
        let id = u64::from_le_bytes(
            hash(&format!("{:?}", (self.log.session.id, self.log.len)))
                .as_chunks()
                .0[0],
        );
        let first = self.log.len;
        let mut totals = Vec::from_iter(self.log.base.iter().map(|&it| i64::from(it)));
        let batches = ledger.batches.iter().map(|it| it.first_run);
        let mut dues = Vec::from_iter(ledger.anchor.run.into_iter().chain(batches));
        dues.retain(|&it| Some(it) > self.log.row.run);
        let mut since = self.log.row.run.map_or(0, |run| run + 1);
        for (at, &due) in dues.iter().enumerate() {
            // A batch may stand for the runs up to the next.
            let is_entry = Some(due) == ledger.anchor.run;
            let end = if is_entry {
                due + 1
            } else {
                dues.get(at + 1).map_or(Run::MAX, |&it| it)
            };
            let keyed = pending.drain(..pending.partition_point(|it| it.0 < end));
            let mut changes = Vec::from_iter(
                keyed.map(|(run, it)| (run, run.min(due), self.parts(it), Some(it))),
            );
            since = if is_entry { since } else { due };
            for (field, total) in ledger
                .totals_through(Some(due), self.names.len())
                .into_iter()
                .enumerate()
            {
                let of_field = changes.iter().filter(|it| it.2.1 == field);
                let keyed_total = of_field.fold(totals[field], |total, it| {
                    crate::ledger::changed(total, it.2.2)
                });
                let rest = match self.log.fields[field].kind {
                    FieldKind::Tally => Change::by(total - keyed_total),
                    _ => total.try_into().ok().map(Change::Set),
                };
                if let Some(rest) = rest.filter(|_| total != keyed_total) {
                    // What was added may be what a correction of the same run corrects.
                    let place = match rest {
                        Change::Add(_) => changes.partition_point(|it| it.1 < due),
                        _ => changes.len(),
                    };
                    changes.insert(place, (since, due, (Key::None, field, rest), None));
                }
                totals[field] = total;
            }
            for (first_run, due, parts, keyed) in changes {
                let own = (id, self.log.len - first);
                let (session, serial) =
                    keyed.map_or(own, |it| (it.number.session, it.number.serial));
                let mut input = self.logged(InputNumber { session, serial }, parts, first_run);
                input.told = keyed.map_or(first_run, |it| it.first_run);
                // Its next receipt names `due`, and would not find an input that was sent later.
                input.since.run = due.min(input.told);
                self.push(Logged { due, ..input }, Some(3));
            }
        }
        self.end_session(id, first, Run::MAX..Run::MAX);
    }

    fn parts(&self, keyed: Keyed) -> (Key, usize, Change) {
        let field = self.names.iter().position(|&it| it == keyed.field);
        (
            Key::Hash(keyed.key),
            field.unwrap_or(usize::MAX),
            keyed.change,
        )
    }

    fn logged(
        &self,
        number: InputNumber,
        (key, field, change): (Key, usize, Change),
        run: Run,
    ) -> Logged {
        Logged {
            earliest: None,
            season: None,
            revision: 0,
            key_since: None,
            corrected: None,
            number,
            key,
            field: (self.log.fields.get(field)).map_or(String::new(), |it| it.name.clone()),
            change,
            since: Stamp {
                epoch: self.log.joined,
                run,
            },
            given: Given {
                run,
                number: Some(number),
            },
            told: run,
            due: run,
            state: State::Held,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::head::Head;
    use crate::keys::Takings;
    use crate::ledger::{Batch, Season};
    use crate::records::{INDEX, OUTCOME, Records};

    #[test]
    fn the_log_names_a_closed_season_s_last_run_since_the_outcomes_go_with_the_store() {
        let mut stored = Records::default();
        for run in 0..6 {
            let excluded = Vec::from_iter((run == 3).then_some(0));
            let decision = serde_json::json!({ "excluded": excluded, "result": {} });
            let counted = excluded.is_empty().then_some([0]);
            let outcome = serde_json::json!({ "decision": decision, "counted": counted });
            stored.put(5, (OUTCOME, run), &outcome);
        }
        let (head, takings) = (Head::default(), Takings::read(&stored, &[]).unwrap());
        let (number, from) = (1, Some(3));
        let evidence = Evidence::read(&stored, (&head, Season { number, from }), &takings);
        let mut log = Log::default();
        records(&evidence.unwrap(), &head.ledger, &mut log);
        assert_eq!(log.last_rows, [2]);
    }

    #[test]
    fn an_input_that_a_recovery_put_in_an_earlier_batch_is_sent_no_later_than_it_is_due() {
        let mut stored = Records::default();
        let session = (9u64, 1u64, 0..0, None::<u64>);
        stored.put(9, INDEX, &(session, 0, (0, 0, 0), 0));
        let mut takings = Takings::read(&stored, &[]).unwrap();
        takings.keyed.push(Keyed {
            key: [1; 16],
            field: [0; 16],
            change: Change::Add(10),
            first_run: 5,
            number: Number {
                session: 9,
                serial: 0,
            },
        });
        let mut head = Head::default();
        head.ledger.holdings.from = Run::MAX;
        head.ledger.batches.push(Batch {
            first_run: 4,
            claimed_through: Some(5),
            changes: Vec::new(),
        });
        let evidence = Evidence::read(&stored, (&head, Season::default()), &takings).unwrap();
        let write = records(&evidence, &head.ledger, &mut Log::default());
        let held = (write.iter())
            .filter(|it| matches!(it.0, Record::Input(_)))
            .map(|(record, bytes)| record.decode::<Logged>(bytes).unwrap())
            .filter(|it| it.state == State::Held);
        let runs = held.map(|it| (it.since.run, it.due, it.told));
        assert_eq!(Vec::from_iter(runs), [(4, 4, 5)]);
    }
}
