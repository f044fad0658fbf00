//! Makes a snapshot of an archive and of what the last commit left, and rewrites the ledger and the outbox.
//!
//! Archives differ a little from rover to rover, and so do the snapshots made of them. The first run
//! after the upgrade takes one, and every rover's own ledger then goes before an older row.

use std::collections::BTreeMap;

use anyhow::Result;
use quiet_mesh_core::{Change, Decision, Field, OrderFate, Run, StationId, Time};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Upgrade, old};
use crate::outcome::Outcome;
use crate::records::{Key, LEARNED, LEDGER, OUTBOX, OUTCOME, SNAPSHOT};

/// A term, a run and the values, less any zeros at their end.
type Stamp = (Run, Option<Run>, Vec<u32>);
type Batch = (Run, Option<Run>, Vec<Option<Change>>);
type OrderId = [u8; 8];

/// Format 4's ledger record.
#[derive(Deserialize)]
pub struct Head {
    station: StationId,
    fields: Vec<Field>,
    saved_at: Option<Time>,
    ledger: (Stamp, bool, Vec<Batch>),
    has_archive: bool,
}

/// Each row is a stamp, the run from which its rover has not recovered, and two notes on copies.
#[derive(Default, Deserialize)]
struct Archive {
    fields: Vec<Field>,
    rows: Vec<(Stamp, Run, bool, Run)>,
}

/// The log of orders follows these, and is dropped.
#[derive(Default, Deserialize)]
struct Season {
    run: Option<Run>,
    tallies: BTreeMap<StationId, u32>,
    states: BTreeMap<String, Vec<u8>>,
}

#[derive(Deserialize)]
struct Outbox {
    _taken: u32,
    open: Vec<(OpenOrder, Option<Run>)>,
    settled: Vec<(OrderId, [u8; 8], OrderFate)>,
}

#[derive(Deserialize)]
struct OpenOrder {
    id: OrderId,
    stamp: (Run, u32),
    to: Option<StationId>,
    text: String,
}

impl Upgrade<'_> {
    pub(super) fn format_4(&mut self, head: Head) -> Result<()> {
        let archive = match head.has_archive {
            true => self.0.require((old::ARCHIVE, 0))?.part()?,
            false => Archive::default(),
        };
        self.outbox()?;
        self.snapshot(head, archive)
    }

    pub(super) fn format_3(&mut self, head: old::Head<old::Ledger>) -> Result<()> {
        let mut archive = Archive::default();
        if head.has_archive {
            let old: old::Archive = match self.0.require((old::ARCHIVE, 0))? {
                mut value if value.format == 3 => value.part()?,
                mut value => value.part::<old::ArchiveWithoutTerms>()?.into(),
            };
            let rows = old.stamps.iter().zip(old.values.chunks(old.width));
            let rows = rows.map(|(&(term, run), it)| ((term, run, it.to_vec()), term, false, 0));
            (archive.fields, archive.rows) = (head.fields.clone(), rows.collect());
        }
        let (term, run, values) = head.ledger.anchor;
        let batches = head.ledger.batches.into_iter();
        let batches = batches.map(|(first, last, changes)| (first, last, changes.to_vec()));
        let head = Head {
            station: head.station,
            fields: head.fields,
            saved_at: head.saved_at,
            ledger: ((term, run, values.to_vec()), false, batches.collect()),
            has_archive: head.has_archive,
        };
        self.snapshot(head, archive)
    }

    fn snapshot(&mut self, head: Head, Archive { fields, rows }: Archive) -> Result<()> {
        let season: Season = self.value((old::SEASON, 0))?.unwrap_or_default();
        let committed = season.run.max(self.last_commit()?);
        let (anchor, _, batches) = head.ledger;
        let runs = (committed, committed.max(anchor.1));
        let whose = (head.station, head.fields, head.saved_at);
        let ledger = (anchor, None::<Run>, batches);
        self.put(LEDGER, &(whose, ledger, runs, head.has_archive));
        if !head.has_archive {
            return Ok(());
        }
        let tally = fields.iter().position(|field| field.name == "tally");
        let reached = Vec::from_iter(rows.iter().map(|it| it.0.1.max(Some(it.1))));
        let mut numbers = Vec::new();
        for (id, ((_, mut run, mut values), term, ..)) in (0..).zip(rows) {
            values.resize(fields.len(), 0);
            // The archive of a rover that missed some runs may be behind. Its row must then name
            // the run that counted the tally, or a recovery would add that run's inputs again.
            if let Some((field, &counted)) = tally.zip(season.tallies.get(&id))
                && values[field] < counted
            {
                values[field] = counted;
                run = run.max(self.last_run_with(id, season.run)?);
            }
            // An archive also took the entries of runs that aborted. Their rovers' ledgers keep them.
            if let Some((field, entered)) = tally.zip(run)
                && let Some((counted, through)) = self.last_counted(id, &season)?
                && values[field] > counted
                && through < run
                && !self.may_have_committed(entered, &reached, &season)?
            {
                (values[field], run) = (counted, through);
            }
            numbers.extend([term as u32, run.map_or(0, |run| run as u32 + 1), 0]);
            numbers.extend(values);
        }
        let (epochs, first_season) = ((0u32, 0u32), (0u32, None::<Run>));
        let (rows, dispatches) = ((3 + fields.len(), numbers), Vec::<()>::new());
        let snapshot = (
            (committed, epochs, first_season),
            rows,
            season.states,
            dispatches,
        );
        let is_proposal = 0u32;
        self.put(SNAPSHOT, &(fields, is_proposal, snapshot));
        Ok(())
    }

    fn outbox(&mut self) -> Result<()> {
        let Some(Outbox { open, settled, .. }) = self.value(OUTBOX)? else {
            return Ok(());
        };
        let open = open.into_iter();
        let open = open.map(|(it, run)| ((it.id, it.stamp.0, None::<Run>, it.to, it.text), run));
        let ended = settled.into_iter().map(|(id, content, fate)| {
            let content = u64::from_le_bytes(content) ^ u64::from_le_bytes(id);
            (id, content.to_le_bytes(), fate)
        });
        self.put(OUTBOX, &(Vec::from_iter(open), Vec::from_iter(ended)));
        Ok(())
    }

    fn last_commit(&self) -> Result<Option<Run>> {
        for run in self.indices(OUTCOME).into_iter().rev() {
            let outcome: Outcome = self.0.require((OUTCOME, run))?.json()?;
            if outcome.decision.is_some() {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// The last run up to `latest` that is known to have had rover `id` as a member.
    fn last_run_with(&self, id: StationId, latest: Option<Run>) -> Result<Option<Run>> {
        let mut runs = [self.indices(OUTCOME), self.indices(LEARNED)].concat();
        runs.sort_unstable();
        for run in runs.into_iter().rev().filter(|&run| Some(run) <= latest) {
            if (self.decision(run)?).is_some_and(|it| !it.excluded.contains(&id)) {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// The tally of rover `id` in the season, and a run after which it was not counted. None if it
    /// may have been counted by a release that kept no season.
    fn last_counted(&self, id: StationId, season: &Season) -> Result<Option<(u32, Option<Run>)>> {
        let (tally, mut latest) = (season.tallies.get(&id).copied(), season.run);
        while let Some(run) = latest {
            let decision = self.decision(run)?;
            let Some(decision) = decision.filter(|it| it.result.get("season_sum").is_some()) else {
                return Ok(tally.map(|it| (it, latest)));
            };
            if !decision.excluded.contains(&id) {
                return Ok(Some((tally.unwrap_or(0), latest)));
            }
            latest = decision.result["follows"].as_u64();
        }
        let is_new = season.run.is_some() && self.last_run_with(id, season.run)?.is_none();
        Ok((is_new && tally.is_none()).then_some((0, None)))
    }

    /// Whether this rover may have voted in `run`, and missed that it committed. Each row of its
    /// archive has `reached` some run.
    fn may_have_committed(
        &self,
        run: Run,
        reached: &[Option<Run>],
        season: &Season,
    ) -> Result<bool> {
        let Some(last) = season.run.filter(|&last| last < run) else {
            return Ok(false);
        };
        let rovers = |it: Decision| Some(it.result["count"].as_u64()? as usize + it.excluded.len());
        let heard = reached.iter().filter(|&&it| it >= Some(run)).count();
        Ok((self.decision(last)?.and_then(rovers)).is_none_or(|rovers| 2 * heard > rovers))
    }

    /// That of `run`, if the rover has committed or learned it.
    fn decision(&self, run: Run) -> Result<Option<Decision>> {
        let outcome = self.0.get((OUTCOME, run))?.map(|it| it.json::<Outcome>());
        let learned = self.0.get((LEARNED, run))?.map(|it| it.json());
        Ok((outcome.transpose()?.and_then(|it| it.decision)).or(learned.transpose()?))
    }

    fn value<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>> {
        self.0.get(key)?.map(|mut it| it.part()).transpose()
    }
}
