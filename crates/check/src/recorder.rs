//! Writes a record into a folder.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use quiet_mesh_private::create_private_file;
use serde::Serialize;

use crate::{ClockReading, EventLine, FORMAT_VERSION, Line, RecordedEvent, Summary};

pub(crate) const SUMMARY_FILE: &str = "summary.json";
pub(crate) const HISTORY_FILE: &str = "history.jsonl";
pub(crate) const EVENTS_FILE: &str = "events.jsonl";

/// Writes `history.jsonl`, `events.jsonl` and `summary.json`. It overwrites nothing.
pub struct HistoryWriter {
    folder: PathBuf,
    history: BufWriter<File>,
    events: BufWriter<File>,
    lines: u64,
    event_lines: u64,
}

impl HistoryWriter {
    /// Starts the two logs in `folder`, which must exist.
    pub fn create(folder: &Path) -> io::Result<Self> {
        Ok(HistoryWriter {
            folder: folder.to_owned(),
            history: BufWriter::new(create_private_file(&folder.join(HISTORY_FILE), &[])?),
            events: BufWriter::new(create_private_file(&folder.join(EVENTS_FILE), &[])?),
            lines: 0,
            event_lines: 0,
        })
    }

    /// Appends to `history.jsonl`.
    pub fn line(&mut self, line: &Line) -> io::Result<()> {
        self.lines += 1;
        append(&mut self.history, line)
    }

    /// Appends to `events.jsonl`.
    pub fn event(&mut self, at: ClockReading, event: RecordedEvent) -> io::Result<()> {
        let after = self.lines;
        self.event_lines += 1;
        append(&mut self.events, &EventLine { after, at, event })
    }

    /// Hands both logs so far to the operating system.
    pub fn flush(&mut self) -> io::Result<()> {
        self.history.flush()?;
        self.events.flush()
    }

    /// Ends the logs and writes `summary.json`, with its version and lengths filled in.
    pub fn finish(mut self, summary: &mut Summary) -> io::Result<()> {
        self.flush()?;
        summary.version = Some(FORMAT_VERSION);
        summary.history_lines = Some(self.lines);
        summary.event_lines = Some(self.event_lines);
        let mut file = create_private_file(&self.folder.join(SUMMARY_FILE), &[])?;
        writeln!(file, "{}", serde_json::to_string_pretty(summary)?)
    }
}

fn append(log: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *log, line)?;
    log.write_all(b"\n")
}
