//! What a receiver noted of each fix. Every maker has its own headings, so they are known by their words.

use anyhow::Result;

use super::feet;
use super::sources::SLACK_M;
use super::table::Table;
use super::text::{fold, quote};

/// A heading with one of these is about something else, or about some of the satellites.
const OTHER_MATTERS: &str = "vert alt elev height vrms speed bearing heading time view visible \
    gpssatellites glonass galileo beidou qzss sbas";
/// Folded. Only `2d` may go on: such a fix assumes a height, whose error moves it sideways.
const POOR_FIXES: &str =
    "none no nofix notfixed 0 false invalid void estimated deadreckoning manual";
const LEAST_SATELLITES: f64 = 4.0;
/// Above this, a fix is out by at least as many metres.
const FAIR_HDOP: f64 = 5.0;

#[derive(Clone, Copy)]
pub(super) enum Note {
    Fix,
    /// By NMEA's numbers. Under `fix_type`, an autopilot gives its best fixes the same ones.
    Quality,
    Satellites,
    Hdop,
    Pdop,
    Error,
}

impl Note {
    pub(super) fn under(heading: &str) -> Option<Note> {
        let (folded, words) = (fold(heading), words(heading));
        let has_part = |parts: &str| parts.split(' ').any(|it| folded.contains(it));
        let has_word = |all: &str| all.split(' ').any(|it| words.iter().any(|word| word == it));
        let is_fix = words.last().is_some_and(|it| it == "fix")
            || has_part("gpsfix fixtype fixstatus fixmode solutionstatus");
        let is_error = has_word("rms eph epe ehpe")
            || has_part("accuracy hacc hrms precision horzprec positionerror horizontalerror");
        let notes = [
            (has_part("fixquality gpsquality"), Note::Quality),
            (has_part("hdop"), Note::Hdop),
            (has_part("pdop"), Note::Pdop),
            (is_error, Note::Error),
            (
                has_word("sat sats") || has_part("satellites numsats satsused"),
                Note::Satellites,
            ),
            (is_fix, Note::Fix),
        ];
        let is_other = has_part(OTHER_MATTERS) || has_word("v z up");
        (notes.into_iter().find(|it| it.0 && !is_other)).map(|it| it.1)
    }

    fn is_poor(self, heading: &str, cell: &str, bound_m: f64) -> bool {
        // As in `±12 ft`.
        let digits = cell.trim_matches(|it: char| !it.is_ascii_digit() && it != '.');
        let number = digits.replace(',', ".").parse().unwrap_or(0.0);
        let (word, most_hdop) = (fold(cell), FAIR_HDOP.max(bound_m));
        let is_no_fix = word.starts_with("2d") || POOR_FIXES.split(' ').any(|it| it == word);
        match self {
            Note::Fix => is_no_fix,
            Note::Quality => is_no_fix || ["6", "7", "8"].contains(&cell),
            // Some programs write 0 for what they do not know.
            Note::Satellites => number > 0.0 && number < LEAST_SATELLITES,
            Note::Hdop => number > most_hdop,
            // It counts the height too, which is usually the larger part.
            Note::Pdop => number > 2.0 * most_hdop,
            Note::Error => {
                number * unit_m(cell).or(unit_m(heading)).unwrap_or(1.0) > bound_m.max(SLACK_M)
            }
        }
    }
}

fn words(text: &str) -> Vec<String> {
    let words = text.split(|it: char| !it.is_alphabetic());
    Vec::from_iter(words.filter(|it| !it.is_empty()).map(fold))
}

fn unit_m(text: &str) -> Option<f64> {
    match words(text).last()?.as_str() {
        "m" => Some(1.0),
        "cm" => Some(0.01),
        "mm" => Some(0.001),
        word => feet::strip(word).map(|_| feet::FOOT_M),
    }
}

/// Refuses a position that its receiver did not trust to `bound_m`.
pub(super) fn check_fixes(table: &Table, bound_m: f64) -> Result<()> {
    for (at, heading) in table.other_headings() {
        let Some(note) = Note::under(heading) else {
            continue;
        };
        if let Some(row) = (table.rows()).find(|it| note.is_poor(heading, it.cell(at), bound_m)) {
            return Err(row.fault(format!(
                "{} under {} says that this position may be over the {bound_m} m out that the fence allows for; \
                 survey this relay again",
                quote(row.cell(at)),
                quote(heading)
            )));
        }
    }
    Ok(())
}
