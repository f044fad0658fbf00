//! Keeps the history up with the archive and the rows, and leaves the console beside it for `quiet-mesh rovers`.
//!
//! It is a part of its own, so a history that is damaged or slow holds up no input and no result.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use quiet_mesh_client::Timestamp;
use quiet_mesh_private::create_private;

use crate::console::{self, Console};
use crate::history::{History, Reports, Summary};
use crate::view::Part;
use crate::{Gateway, archive};

/// The note of how far the history has the archive.
const CURSOR: &str = "cursor";

/// The most reports that are in memory at a time.
const BATCH: usize = 1024;

#[derive(Default)]
pub(crate) struct Recorder {
    /// A step that fails closes it, since it may be moved away or put back.
    open: Option<Open>,
    shown: Option<(Console, File)>,
}

struct Open {
    history: History,
    /// The history's edition that the view has the summary of.
    summarised: Option<i64>,
    saved: Option<Console>,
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
                    open.history.set_note(console::NOTE, &console)?;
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
        let mut open = match self.open.take().filter(|_| gateway.history.exists()) {
            Some(open) => open,
            None => Open {
                history: History::create(&gateway.history)?,
                summarised: None,
                saved: None,
                reports: Default::default(),
            },
        };
        if let Some((fleet, _)) = gateway.rover()? {
            open.history.claim(&fleet)?;
        }
        let (has_news, edition) = (record(&open.history, gateway)?, open.history.edition()?);
        if open.summarised.replace(edition) != Some(edition) || has_news {
            let summary = Summary::load(&open.history, &gateway.setting.zone)?;
            (open.history).update(&mut open.reports.0, &mut open.reports.1)?;
            let mut view = gateway.view();
            (view.summary, view.reports) = (summary, open.reports.0.clone());
            view.history_edition += 1;
        }
        self.open = Some(open);
        Ok(())
    }
}

/// Returns whether there was anything new.
fn record(history: &History, gateway: &Gateway) -> Result<bool> {
    let store = &gateway.store;
    let mut next = archive::place(store, history.note(CURSOR)?.unwrap_or_default())?;
    let rows = gateway.view().unrecorded_rows.clone();
    if rows.is_empty() && next == archive::end(store)?.0 {
        return Ok(false);
    }
    history.write(|| {
        rows.iter().try_for_each(|it| history.add_rows(it))?;
        while let reports @ [.., last] = &archive::read(store, next, BATCH)?[..] {
            reports.iter().try_for_each(|it| history.add_report(it))?;
            next += reports.len();
            history.set_note(CURSOR, &archive::cursor(next, last))?;
        }
        Ok(())
    })?;
    let recorded = rows.last().map(|it| it.run);
    (gateway.view().unrecorded_rows).retain(|it| Some(it.run) > recorded);
    Ok(true)
}
