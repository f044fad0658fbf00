//! Reads a record from a folder.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::recorder::{EVENTS_FILE, HISTORY_FILE, SUMMARY_FILE};
use crate::{EventLine, FORMAT_VERSION, Functions, Judge, Line, MIN_PROGRESS, Report, Summary};

/// Lines are parsed in parallel, this many bytes at a time.
const BATCH_BYTES: usize = 4 << 20;
const MAX_LINE_BYTES: u64 = 16 << 20;
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Judges the record in `folder`, with the default share of progress.
pub fn check_folder(folder: &Path, functions: Option<&dyn Functions>) -> Result<Report> {
    Ok(read_folder(folder)?.finish(functions, MIN_PROGRESS))
}

/// A judge that has read the record in `folder`.
pub fn read_folder(folder: &Path) -> Result<Judge> {
    let mut summary = read_summary(&folder.join(SUMMARY_FILE))?;
    let events = folder.join(EVENTS_FILE);
    let events = events.exists().then(|| read_lines::<EventLine>(&events));
    if events.is_none() {
        // A history may be judged alone, and then nothing excuses a loss.
        summary.event_lines = summary.event_lines.and(Some(0));
    }
    let mut judge = Judge::new(summary);
    let mut events = events.transpose()?.into_iter().flatten().peekable();
    let mut events_until = |judge: &mut Judge, lines: u64| -> Result<()> {
        let due = |event: &Result<EventLine>| !matches!(event, Ok(event) if event.after > lines);
        while let Some(event) = events.next_if(due).transpose()? {
            judge.event(event.at, event.event);
        }
        Ok(())
    };
    for (earlier, line) in (0..).zip(read_lines::<Line>(&folder.join(HISTORY_FILE))?) {
        events_until(&mut judge, earlier)?;
        judge.line(line?);
    }
    events_until(&mut judge, u64::MAX)?;
    Ok(judge)
}

fn read_summary(path: &Path) -> Result<Summary> {
    let name = path.display();
    let text = fs::read_to_string(path).with_context(|| {
        format!("cannot read {name}, which `cluster` and `simulate` write when they finish")
    })?;
    let summary: Summary = serde_json::from_str(text.trim_start_matches(BYTE_ORDER_MARK))
        .with_context(|| name.to_string())?;
    if let Some(version) = summary.version.filter(|&version| version != FORMAT_VERSION) {
        bail!("{name} has format version {version}, and this program reads {FORMAT_VERSION}");
    }
    Ok(summary)
}

/// The values of a JSON Lines file. Blank lines are skipped.
fn read_lines<T: DeserializeOwned + Send>(
    path: &Path,
) -> Result<impl Iterator<Item = Result<T>> + use<T>> {
    let name = path.display().to_string();
    let mut file = BufReader::new(File::open(path).with_context(|| format!("cannot read {name}"))?);
    let mut lines_read = 0;
    let batches = std::iter::from_fn(move || {
        let first = lines_read + 1;
        let texts = match read_batch(&mut file, &mut lines_read) {
            Ok(texts) if texts.is_empty() => return None,
            Ok(texts) => texts,
            Err(it) => return Some(vec![Err(it.context(format!("{name}, line {lines_read}")))]),
        };
        let parse = |(index, text): (usize, &String)| {
            let text = text.trim_start_matches(BYTE_ORDER_MARK).trim();
            let located = |error: serde_json::Error| {
                let message = error.to_string().replace("at line 1 column", "at column");
                anyhow!("{name}, line {}: {}", first + index, message.escape_debug())
            };
            (!text.is_empty()).then(|| serde_json::from_str(text).map_err(located))
        };
        Some(texts.par_iter().enumerate().filter_map(parse).collect())
    });
    Ok(batches.flatten())
}

fn read_batch(file: &mut impl BufRead, lines_read: &mut usize) -> Result<Vec<String>> {
    let (mut texts, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES {
        let mut text = String::new();
        *lines_read += 1;
        let len = file.take(MAX_LINE_BYTES).read_line(&mut text)?;
        ensure!((len as u64) < MAX_LINE_BYTES, "the line is over 16 MiB");
        if len == 0 {
            break;
        }
        bytes += len;
        texts.push(text);
    }
    Ok(texts)
}
