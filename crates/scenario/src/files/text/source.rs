//! A file that is being read, and what is said of it.

use std::cell::RefCell;
use std::fmt::{self, Display};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Error, Result, anyhow, bail};

const MAX_FILE_BYTES: usize = 256 << 20;
/// No export is so wordy, so a file that is longer for its most rows need not be read.
const MAX_ROW_BYTES: usize = 4_096;

const NOT_READ: &str = "which is not read; export it as CSV or GeoJSON";
/// How files that are no table start, and what to call them.
const OTHER_FORMATS: &[(&[u8], &str)] = &[
    (b"PK\x03\x04", "a ZIP archive, such as XLSX, ODS or KMZ"),
    (b"\xd0\xcf\x11\xe0", "an XLS workbook"),
    (b"SQLite format", "a GeoPackage or another SQLite database"),
    (b"\0\0\x27\x0a", "a shapefile"),
];

/// It displays as its path, with which every message starts.
#[derive(Clone)]
pub struct Source {
    pub path: PathBuf,
    warnings: Rc<RefCell<Vec<String>>>,
}

impl Source {
    pub fn new(path: &Path) -> Self {
        let (path, warnings) = (path.to_owned(), Rc::default());
        Source { path, warnings }
    }

    /// Another file, whose warnings join this one's.
    pub fn beside(&self, path: &Path) -> Self {
        let (path, warnings) = (path.to_owned(), self.warnings.clone());
        Source { path, warnings }
    }

    pub fn warn(&self, message: impl Display) {
        let warning = format!("{self}: {message}");
        self.warnings.borrow_mut().push(warning);
    }

    pub fn take_warnings(&self) -> Vec<String> {
        self.warnings.take()
    }

    /// How a message about one line starts.
    pub fn line(&self, line: usize) -> String {
        format!("{self}, line {line}")
    }

    pub fn error(&self, line: usize, why: impl Display) -> Error {
        anyhow!("{}: {why}", self.line(line))
    }

    pub fn extension(&self) -> String {
        let extension = self.path.extension().unwrap_or_default();
        extension.to_string_lossy().to_lowercase()
    }

    /// The content of a file of `max_rows` at most.
    pub fn bytes(&self, max_rows: usize) -> Result<Vec<u8>> {
        let limit = max_rows.saturating_mul(MAX_ROW_BYTES).min(MAX_FILE_BYTES);
        let mut bytes = Vec::new();
        File::open(&self.path)
            .and_then(|file| file.take(limit as u64 + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {self}"))?;
        if let Some((_, format)) = OTHER_FORMATS.iter().find(|it| bytes.starts_with(it.0)) {
            bail!("{self} is {format}, {NOT_READ}");
        }
        match limit >> 20 {
            _ if bytes.len() <= limit => Ok(bytes),
            mib if limit == MAX_FILE_BYTES => bail!("{self} is over {mib} MiB"),
            mib => bail!("{self} is over {mib} MiB, and may have {max_rows} rows at most"),
        }
    }

    /// The text of such a file, with every line ended by `\n`.
    pub fn text(&self, max_rows: usize) -> Result<String> {
        let bytes = self.bytes(max_rows)?;
        let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        if text.trim_start().starts_with('<') {
            let kinds = [("<gpx", "GPX under another ending"), ("<kml", "KML")];
            let found = kinds.into_iter().find(|it| text.contains(it.0));
            let format = found.map_or("XML or HTML", |it| it.1);
            bail!("{self} is {format}, {NOT_READ}");
        }
        if let Some(at) = text.find(char::REPLACEMENT_CHARACTER).filter(|_| malformed) {
            let line = self.line(line_of(&text, at));
            bail!("{line}: this is not UTF-8 text; save the file as UTF-8, or as \"CSV UTF-8\"");
        }
        Ok(text)
    }
}

impl Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path.display().fmt(f)
    }
}

pub fn line_of(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&it| it == b'\n').count()
}
