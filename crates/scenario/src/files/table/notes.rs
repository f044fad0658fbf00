//! What a receiver noted of each fix. Every maker has its own headings, so they are known by their words.

use crate::files::text::{feet, fold, is_among, words};

/// A heading with one of these is about something else, or about some of the satellites.
const OTHER_MATTERS: &str = "vert alt elev height vrms speed bearing heading time view visible \
    gpssatellites glonass galileo beidou qzss sbas";
/// Words, or whole cells folded. A cell with `2d` is poor too: that fix assumes a height, whose error moves it sideways.
const POOR_FIXES: &str = "none no not nofix notfixed 0 false invalid void estimated deadreckoning \
    manual simulated simulation simulator wifi lost searching acquiring poor bad";
/// These are poor only as a whole cell: `Network RTK` is among the best. `V` is NMEA's void.
const POOR_CELLS: &str = "network cell v dr";
/// A heading gives a length by which the fix may be out if it has one of these words, or of these parts.
const ERROR_WORDS: &str =
    "rms drms rmse xrms yrms eph epe epx epy ehpe hpe herr acc err cep sd sdn sde std sigma";
const ERROR_PARTS: &str =
    "accuracy hacc hrms precision horzprec error uncertainty stdev stddev deviation";
const LEAST_SATELLITES: f64 = 4.0;
/// Above this, a fix is out by at least as many metres.
const FAIR_HDOP: f64 = 5.0;

#[derive(Clone, Copy)]
pub enum Note {
    Fix,
    /// By NMEA's numbers. Under `fix_type`, an autopilot gives its best fixes the same ones.
    Quality,
    Satellites,
    Hdop,
    Pdop,
    Error,
}

impl Note {
    pub fn under(heading: &str) -> Option<Note> {
        let folded = fold(heading);
        let has_part = |parts: &str| parts.split(' ').any(|it| folded.contains(it));
        let has_word = |list| words(heading).any(|it| is_among(&it, list));
        let last = words(heading).last().unwrap_or_default();
        let is_fix = is_among(&last, "fix quality solution provider")
            || has_word("gps gnss") && has_word("mode status")
            || has_part(
                "gpsfix fixtype fixstatus fixmode solutionstatus solutiontype positiontype",
            );
        let is_error = has_word(ERROR_WORDS) || has_part(ERROR_PARTS);
        let is_count = has_word("sat sats sv svs nsat nsats")
            || has_part("satellites numsat numsv satsused satcount");
        match () {
            () if has_part(OTHER_MATTERS) || has_word("v z up") => None,
            () if has_part("fixquality gpsquality") || folded == "quality" => Some(Note::Quality),
            () if has_part("hdop horizontaldilution") => Some(Note::Hdop),
            () if has_part("pdop gdop dilution") || has_word("dop") => Some(Note::Pdop),
            () if is_error => Some(Note::Error),
            () if is_count => Some(Note::Satellites),
            () => is_fix.then_some(Note::Fix),
        }
    }

    pub fn is_poor(self, heading: &str, cell: &str, bound_m: f64) -> bool {
        let figures = figures(cell);
        let any = |is_poor: &dyn Fn(f64) -> bool| figures.iter().any(|it| is_poor(it.0));
        let (word, most_hdop) = (fold(cell), FAIR_HDOP.max(bound_m));
        let is_no_fix = word.contains("2d")
            || is_among(&word, POOR_CELLS)
            || words(cell)
                .chain([word.clone()])
                .any(|it| is_among(&it, POOR_FIXES));
        match self {
            // As a mode, NMEA and gpsd have 1 for no fix, and 2 for one in two dimensions.
            Note::Fix => is_no_fix || fold(heading).ends_with("mode") && ["1", "2"].contains(&cell),
            Note::Quality => is_no_fix || ["6", "7", "8"].contains(&cell),
            // Some programs write 0 for what they do not know.
            Note::Satellites => any(&|it| it > 0.0 && it < LEAST_SATELLITES),
            Note::Hdop => any(&|it| it > most_hdop),
            // It counts the height too, which is usually the larger part.
            Note::Pdop => any(&|it| it > 2.0 * most_hdop),
            Note::Error if figures.is_empty() => is_among(&word, "poor bad low inf infinity nofix"),
            Note::Error => figures.iter().any(|(number, after)| {
                let usual_m = words(heading).filter_map(|it| unit_m(&it)).last();
                let unit_m = words(after).find_map(|it| unit_m(&it)).or(usual_m);
                number * unit_m.unwrap_or(1.0) > bound_m
            }),
        }
    }
}

/// Each number of a cell such as `±12 ft`, with the text after it. A confidence, as in `CEP95` or `95%`, is none.
fn figures(cell: &str) -> Vec<(f64, &str)> {
    let (mut figures, mut rest) = (Vec::new(), cell);
    while let Some(start) = rest.find(|it: char| it.is_ascii_digit() || it == '.') {
        let (before, from) = rest.split_at(start);
        let parsed = |len| Some((from.get(..len)?.replace(',', ".").parse().ok()?, len));
        let longest = (1..=from.len().min(32)).rev().find_map(parsed);
        rest = &from[longest.map_or(1, |it| it.1)..];
        let is_label = ["cep", "ce", "r"].contains(&&*fold(
            before
                .rsplit(|it: char| !it.is_alphabetic())
                .next()
                .unwrap_or_default(),
        ));
        if !is_label && !rest.trim_start().starts_with('%') {
            figures.extend(longest.map(|it| (it.0, rest)));
        }
    }
    figures
}

fn unit_m(word: &str) -> Option<f64> {
    match word {
        "m" | "meter" | "meters" | "metre" | "metres" => Some(1.0),
        "km" => Some(1e3),
        "mi" => Some(1_609.344),
        "cm" => Some(0.01),
        "mm" => Some(0.001),
        word => feet::strip(word).map(|_| feet::FOOT_M),
    }
}
