//! The fence, in words.

use quiet_mesh_client::{Battery, FenceReport};
use quiet_mesh_core::{DownRelay, Place, Stretch};

use super::export::some_ids;

/// The most lines of each kind. `--json` has them all.
const SHOWN: usize = 5;

pub(super) fn lines(
    FenceReport { run, upkeep, .. }: &FenceReport,
    batteries: &[Battery],
) -> Vec<(&'static str, String)> {
    let heard = upkeep.relays - upkeep.down.len() - upkeep.cut_off.len();
    let mut fence = format!("run {run} heard of {heard} of {} relays", upkeep.relays);
    if !upkeep.down.is_empty() {
        let down = Vec::from_iter(upkeep.down.iter().map(|it| it.station));
        fence += &format!("; down: {}", some_ids(&down));
    }
    if !upkeep.cut_off.is_empty() {
        fence += &format!("; {} more are down or cut off", upkeep.cut_off.len());
    }
    let mut lines = vec![("fence", fence)];
    lines.extend(upkeep.down.first().map(|relay| ("mend", mend(relay))));
    let mut list = |label, texts: Vec<String>| {
        let more = (texts.len() > SHOWN).then(|| format!("and {} more", texts.len() - SHOWN));
        lines.extend(
            texts
                .into_iter()
                .take(SHOWN)
                .chain(more)
                .map(|text| (label, text)),
        );
    };
    let doubt = match upkeep.cut_off.is_empty() {
        true => "",
        false => ", unless it is served behind a break",
    };
    let unserved = upkeep
        .unserved
        .iter()
        .map(|it| format!("floor {}{doubt}", stretch(it)));
    list("unserved", unserved.collect());
    let weak = upkeep.weak.iter().map(|it| {
        let (id, at, count) = (it.station, place(it.place), it.cuts_off);
        format!("if relay {id} at {at} fails too, it cuts off {count}")
    });
    list("weak", weak.collect());
    let level = |it: &Battery| {
        let (id, at) = (it.station, place(it.place));
        format!("relay {id} at {at}, with {}% in run {}", it.percent, it.run)
    };
    list(
        "charge",
        batteries
            .iter()
            .filter(|it| it.is_low())
            .map(level)
            .collect(),
    );
    if let Some(lowest) = batteries.first().filter(|it| !it.is_low()) {
        let text = format!(
            "none of {} batteries is low; the lowest is {}",
            batteries.len(),
            level(lowest)
        );
        list("charge", vec![text]);
    }
    lines
}

pub(super) fn stretch(Stretch { ends, near, .. }: &Stretch) -> String {
    let ([from, to], [first, last]) = (ends.map(place), near);
    format!("from {from} by relay {first} to {to} by relay {last}")
}

fn mend(relay: &DownRelay) -> String {
    let gain = match (relay.rejoins, relay.serves_floor) {
        (0, false) => String::new(),
        (0, true) => ": it serves floor again".to_owned(),
        (count, _) => format!(": up to {count} relays lie behind it"),
    };
    format!(
        "first relay {} at {}{gain}",
        relay.station,
        place(relay.place)
    )
}

fn place(Place { x_m, y_m }: Place) -> String {
    format!("({x_m:.0}, {y_m:.0})")
}
