//! Numbers and names as a report gives them.

use quiet_mesh_core::ScheduleKind;
use quiet_mesh_plan::ScheduleCost;

/// Longer lists are left to `--json` and `--out`.
pub(super) const MAX_LISTED: usize = 10;

pub(super) fn name(schedule: &ScheduleCost) -> String {
    match schedule.schedule {
        ScheduleKind::Apertures => "apertures",
        ScheduleKind::Cells => "cells",
        ScheduleKind::OneSpeaker => "one-speaker",
        ScheduleKind::Aloha => "aloha (leaks)",
    }
    .to_owned()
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
        ..10_000.0 => format!("{} s", figure(seconds)),
        _ => format!("{} h", figure(seconds / 3_600.0)),
    }
}

pub(super) fn rate(bits_per_s: u64) -> String {
    // Rounded up, so that a rate shown as needed is enough.
    let shown = |unit: u64| (bits_per_s * 100).div_ceil(unit) as f64 / 100.0;
    match bits_per_s {
        ..1_000_000 => format!("{} kbit/s", shown(1_000)),
        _ => format!("{} Mbit/s", shown(1_000_000)),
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
