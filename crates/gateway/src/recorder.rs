//! Keeps the history up with the archive and the rows, and leaves the console beside it for `quiet-mesh rovers`.
//!
//! It is a part of its own, so a history that is damaged or slow holds up no input and no result.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use quiet_mesh_client::{RosterEntry, Timestamp};
use quiet_mesh_private::create_private;

use crate::console::{self, Console};
use crate::history::{CURSOR, History, Known, NO_RUN, Reports, Summary};
use crate::view::Part;
use crate::{Gateway, archive};

/// The most reports that are in memory at a time.
const BATCH: usize = 1024;

#[derive(Default)]
pub(crate) struct Recorder {
    /// A step that fails closes it, since it may be moved away or put back.
    open: Option<Open>,
    shown: Option<(Console, File)>,
}

struct Open {
    /// While one connection stays, no other has to lock the file to open or close it.
    history: History,
    /// The file's inode, and the history's birth.
    identity: (u64, Option<String>),
    /// The history's edition that the view has the summary of.
    summarised: Option<Option<String>>,
    known: Known,
    saved: Option<Console>,
    /// What the history is known to have.
    roster: Option<(u32, Vec<RosterEntry>)>,
    clearings: BTreeMap<String, Timestamp>,
    /// Each rover's last reports, and how far into the history they go.
    reports: (Reports, i64),
}

impl Recorder {
    pub fn step(&mut self, gateway: &Gateway) -> Result<()> {
        let kept = self.catch_up(gateway);
        let console = gateway.console(Timestamp::now())?;
        // Until its station has once answered, a restored console knows more.
        if !console.rovers.is_empty() {
            self.show(&console, &console::latest_beside(&gateway.history))?;
            if let Some(mut open) = self.open.take() {
                if open.saved.as_ref() != Some(&console) {
                    let history = &open.history;
                    history.write_aside(|| history.set_note(console::NOTE, &console))?;
                    open.saved = Some(console);
                }
                self.open = Some(open);
            }
        }
        kept.inspect(|()| gateway.view().report(Part::History, None))
    }

    fn show(&mut self, console: &Console, latest: &Path) -> Result<()> {
        if let Some((_, file)) =
            (self.shown.as_ref()).filter(|it| it.0 == *console && latest.exists())
        {
            return Ok(file.set_modified(SystemTime::now())?);
        }
        let draft = latest.with_added_extension("new");
        let mut file = create_private(&draft)?;
        file.write_all(&serde_json::to_vec(console)?)?;
        fs::rename(draft, latest)?;
        self.shown = Some((console.clone(), file));
        Ok(())
    }

    fn catch_up(&mut self, gateway: &Gateway) -> Result<()> {
        let inode = || gateway.history.metadata().map(|it| it.ino());
        let last = self
            .open
            .take()
            .filter(|it| inode().ok() == Some(it.identity.0));
        // A new connection has no page of a file that has been written over.
        let history = History::create(&gateway.history)?;
        if let Some((fleet, _)) = gateway.rover()? {
            history.claim(&fleet)?;
        }
        let identity = (inode()?, history.birth()?);
        let mut open = match last.filter(|it| it.identity == identity) {
            Some(last) => Open { history, ..last },
            None => {
                history.write_aside(|| history.set_zone(&gateway.setting.zone))?;
                Open {
                    clearings: history.clearings()?,
                    history,
                    identity,
                    summarised: None,
                    known: Known::default(),
                    saved: None,
                    roster: None,
                    reports: Default::default(),
                }
            }
        };
        record(&open.history, gateway)?;
        open.record_camp(gateway)?;
        let edition = open.history.edition()?;
        if open.summarised.replace(edition.clone()) != Some(edition.clone()) {
            let read_from = open.known.catch_up(&open.history, edition)?;
            let summary = Summary::of(&open.known, &open.history, &gateway.setting.zone)?;
            (open.history).update(&mut open.reports.0, &mut open.reports.1)?;
            // The view has those of the archive already.
            let messages = (read_from == 0).then(|| open.history.messages());
            let messages = messages.transpose()?.unwrap_or_default();
            open.clearings = open.history.clearings()?;
            // Until its station has once answered, it is taken for the one that a restored console names.
            let noted = || open.history.note::<Console>(console::NOTE).ok()??.station;
            let camp = gateway.rover()?.map(|it| it.1).or_else(noted);
            let mut view = gateway.view();
            let alarms = view.alarms();
            view.inbox.camp = camp;
            (view.summary, view.reports) = (summary, open.reports.0.clone());
            let has_changed = view.inbox.add(messages, open.clearings.clone());
            view.edition += u64::from(has_changed || view.alarms() != alarms);
            view.history_edition += 1;
        }
        self.open = Some(open);
        Ok(())
    }
}

impl Open {
    /// Saves the roster and the clearings, if they have changed.
    fn record_camp(&mut self, gateway: &Gateway) -> Result<()> {
        let view = gateway.view();
        let roster = (view.status.as_ref()).map(|it| (it.epoch, view.roster.clone()));
        let mut cleared = view.inbox.cleared.clone();
        drop(view);
        cleared.retain(|id, _| !self.clearings.contains_key(id));
        if roster != self.roster || !cleared.is_empty() {
            let history = &self.history;
            history.write_from(|| {
                for (epoch, entries) in roster.iter() {
                    entries
                        .iter()
                        .try_for_each(|it| history.add_station(*epoch, it))?;
                }
                cleared
                    .iter()
                    .try_for_each(|(id, &at)| history.add_clearing(id, at))?;
                Ok(NO_RUN)
            })?;
            self.roster = roster;
        }
        Ok(())
    }
}

fn record(history: &History, gateway: &Gateway) -> Result<()> {
    let store = &gateway.store;
    let mut next = archive::place(store, history.note(CURSOR)?.unwrap_or_default())?;
    // In this order, the rows are no older than the last report.
    let (end, rows) = (
        archive::end(store)?.0,
        gateway.view().unrecorded_rows.clone(),
    );
    if rows.is_empty() && next == end {
        return Ok(());
    }
    history.write_from(|| {
        let mut first = rows.iter().map(|it| it.run).min();
        rows.iter().try_for_each(|it| history.add_rows(it))?;
        while let reports @ [_, ..] = &archive::read(store, next, BATCH.min(end - next))?[..] {
            reports.iter().try_for_each(|it| history.add_report(it))?;
            first = reports.iter().map(|it| it.run).chain(first).min();
            next += reports.len();
            history.set_note(CURSOR, &archive::cursor(store, next)?)?;
        }
        Ok(first.unwrap_or(0))
    })?;
    let recorded = rows.last().map(|it| it.run);
    (gateway.view().unrecorded_rows).retain(|it| Some(it.run) > recorded);
    Ok(())
}
