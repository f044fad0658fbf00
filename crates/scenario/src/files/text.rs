use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail};

const MAX_FILE_BYTES: usize = 256 << 20;
/// No export is so wordy, so a file that is longer for its most rows need not be read.
const MAX_ROW_BYTES: usize = 4_096;

/// How files that are no table start, and what to call them.
const OTHER_FORMATS: &[(&[u8], &str)] = &[
    (b"PK\x03\x04", "a ZIP archive, such as XLSX, ODS or KMZ"),
    (b"\xd0\xcf\x11\xe0", "an XLS workbook"),
    (b"SQLite format", "a GeoPackage or another SQLite database"),
    (b"\0\0\x27\x0a", "a shapefile"),
];

/// The content of a file of `max_rows` at most.
pub(super) fn bytes(path: &Path, max_rows: usize) -> Result<Vec<u8>> {
    let limit = max_rows.saturating_mul(MAX_ROW_BYTES).min(MAX_FILE_BYTES);
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(limit as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    if let Some((_, format)) = OTHER_FORMATS.iter().find(|it| bytes.starts_with(it.0)) {
        return Err(other_format(path, format));
    }
    if bytes.len() > limit {
        let rows =
            (limit < MAX_FILE_BYTES).then(|| format!(", and may have {max_rows} rows at most"));
        bail!(
            "{} is over {} MiB{}",
            path.display(),
            limit >> 20,
            rows.unwrap_or_default()
        );
    }
    Ok(bytes)
}

/// The text of such a file, with every line ended by `\n`.
pub(super) fn read(path: &Path, max_rows: usize) -> Result<String> {
    let bytes = bytes(path, max_rows)?;
    let (text, _, malformed) = encoding_rs::UTF_8.decode(&bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    if text.trim_start().starts_with('<') {
        let format = [("<gpx", "GPX under another ending"), ("<kml", "KML")]
            .into_iter()
            .find(|it| text.contains(it.0));
        return Err(other_format(path, format.map_or("XML or HTML", |it| it.1)));
    }
    match text.find(char::REPLACEMENT_CHARACTER) {
        Some(at) if malformed => {
            let advice = "this is not UTF-8 text; save the file as UTF-8, or as \"CSV UTF-8\"";
            Err(error_at(path, line_of(&text, at), advice))
        }
        _ => Ok(text),
    }
}

fn other_format(path: &Path, format: &str) -> Error {
    anyhow!(
        "{} is {format}, which is not read; export it as CSV or GeoJSON",
        path.display()
    )
}

pub(super) fn extension(path: &Path) -> String {
    let extension = path.extension().unwrap_or_default();
    extension.to_string_lossy().to_lowercase()
}

pub(super) fn line_of(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&it| it == b'\n').count()
}

pub(super) fn error_at(path: &Path, line: usize, message: impl Display) -> Error {
    anyhow!("{}, line {line}: {message}", path.display())
}

/// A user's text for a message: quoted, short and with no live control characters.
pub(super) fn quote(text: &str) -> String {
    match text.char_indices().nth(40) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// A name without its case, spaces and punctuation, so that `X (m)` reads as `x_m`. A percent sign
/// stays, since it changes what the numbers mean.
pub(super) fn fold(name: &str) -> String {
    let letters = name.chars().filter(|&it| it.is_alphanumeric() || it == '%');
    letters.flat_map(char::to_lowercase).collect()
}

/// Whether `typed` could be a slip for `meant`, or has it as one of its words.
pub(super) fn resembles(typed: &str, meant: &str) -> bool {
    let meant = fold(meant);
    let slips = match meant.len() {
        0..2 => 0,
        2..6 => 1,
        _ => 2,
    };
    let mut words = typed.split(|it: char| !it.is_alphanumeric());
    (meant.len() > 2 && words.any(|word| fold(word) == meant))
        || (typed.len() < 40 && is_slip(&fold(typed), &meant, slips))
}

/// Slips seldom touch the first letter, while `z_m` and `costs` differ on purpose from `y_m` and
/// `posts`.
pub(super) fn is_slip(typed: &str, meant: &str, slips: usize) -> bool {
    typed.chars().next() == meant.chars().next() && strsim::osa_distance(typed, meant) <= slips
}
