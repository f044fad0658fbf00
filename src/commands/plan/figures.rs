//! Numbers and names as a report gives them.

use comfy_table::{Table, presets};
use serde::Serialize;

/// Longer lists are left to `--json` and `--out`.
pub(super) const MAX_LISTED: usize = 10;

/// A schedule or a rule, as the options spell it.
pub(super) fn name(choice: impl Serialize) -> String {
    let name = serde_json::to_value(choice).unwrap_or_default();
    name.as_str().unwrap_or("none").to_owned()
}

pub(super) fn table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table.add_rows(rows).trim_fmt()
}

pub(super) fn list(items: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let more = match items.len().saturating_sub(MAX_LISTED) {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    let shown: Vec<String> = items.take(MAX_LISTED).map(|it| it.to_string()).collect();
    shown.join(", ") + &more
}

/// Three significant figures, and never fewer than the whole number.
pub(super) fn figure(value: f64) -> String {
    let decimals = (2.0 - value.log10().floor()).clamp(0.0, 3.0) as usize;
    format!("{value:.decimals$}")
}

pub(super) fn duration(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{} ms", figure(seconds * 1e3)),
        ..10_000.0 => format!("{} s", figure(seconds)),
        _ => format!("{} h", figure(seconds / 3_600.0)),
    }
}

/// Only all is 100%, and only none is 0%.
pub(super) fn percent(share: f64) -> String {
    match share {
        0.0 | 1.0 => format!("{}%", share * 100.0),
        1.0.. => format!("{:.0}%", (share * 100.0).ceil()),
        _ => format!("{:.1}%", (share * 100.0).clamp(0.1, 99.9)),
    }
}
