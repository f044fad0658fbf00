//! The console as a page, and as lines for a terminal. The page needs no script to be read, and escapes every text.

use std::collections::BTreeMap;

use anyhow::Result;
use jiff::tz::TimeZone;
use minijinja::Environment;
use minijinja::value::Serde;
use quiet_mesh_client::Timestamp;
use quiet_mesh_core::Place;
use serde_json::{Value, json};

use super::findings::{Console, Report, Rover};
use super::setting::{Setting, time_zone};

pub(crate) const SCRIPT: &str = include_str!("page.js");

const TOP_FINDERS: usize = 10;

/// The whole map has the rovers that are within this of the floor or the fence.
const STRAY_M: f64 = 5_000.0;

pub(crate) fn page(
    console: &Console,
    setting: &Setting,
    [sees_secrets, may_order]: [bool; 2],
    now: Timestamp,
) -> Result<String> {
    let more = json!({
        "sees_secrets": sees_secrets,
        "may_order": may_order,
        "lines": setting.ground.lines,
        "areas": setting.areas,
        "frame": frame(console, setting),
    });
    let (templates, facts) = prepare(console, setting.zone.clone(), now, more);
    Ok(templates.render_named_str("page.html", include_str!("page.html"), Serde(facts))?)
}

/// Lists the missing rovers, or if it `has_all` every one. Each user's text goes through `quoted`.
pub fn lines(
    console: &Console,
    has_all: bool,
    quoted: fn(&str) -> String,
    now: Timestamp,
) -> Result<String> {
    let zone =
        (console.zone.clone()).map_or_else(|| time_zone(console.time_zone.as_deref()), Ok)?;
    let (mut templates, facts) = prepare(console, zone, now, json!({"has_all": has_all}));
    templates.add_filter("quoted", move |text: &str| quoted(text));
    let lines = templates.render_named_str("lines.txt", include_str!("lines.txt"), Serde(facts))?;
    Ok(lines.trim_start().to_owned())
}

/// The filters that both templates have, and their `facts` with the console's.
fn prepare(
    console: &Console,
    zone: TimeZone,
    now: Timestamp,
    mut facts: Value,
) -> (Environment<'static>, Value) {
    let rovers = console.rovers.iter().map(|it| (it.station, &it.name));
    let names = rovers.chain(console.relays.iter().map(|it| (it.station, &it.name)));
    let names = names.chain(console.retired.iter().map(|it| (it.station, &it.name)));
    let top = |samples: fn(&Rover) -> Option<i64>| {
        let mut top = Vec::from_iter(console.rovers.iter().filter(|it| samples(it) > Some(0)));
        top.sort_by_key(|it| (std::cmp::Reverse(samples(it)), it.station));
        json!(top[..top.len().min(TOP_FINDERS)])
    };
    (facts["console"], facts["names"]) = (json!(console), json!(BTreeMap::from_iter(names)));
    facts["now"] = json!(
        now.to_zoned(zone.clone())
            .strftime("%F %H:%M %Z")
            .to_string()
    );
    facts["found_today"] = json!(console.found_today());
    let needs_care =
        |it: &Report| !it.alarms.is_empty() || it.battery.as_ref().is_some_and(|it| it.is_low);
    let to_check = (console.rovers.iter())
        .filter(|it| it.absence.is_none() && it.report.as_ref().is_some_and(needs_care));
    facts["to_check"] = json!(Vec::from_iter(to_check));
    facts["top_today"] = top(|it| it.today);
    facts["top_season"] = top(|it| it.tally.map(i64::from));
    let (mut templates, today) = (Environment::new(), zone.to_datetime(now).date());
    templates.add_filter("time", move |text: &str| {
        let time = zone.to_datetime(text.parse().ok()?);
        let layout = if time.date() == today {
            "%H:%M"
        } else {
            "%F %H:%M"
        };
        Some(time.strftime(layout).to_string())
    });
    templates.add_filter("age", move |text: &str| Some(age(text.parse().ok()?, now)));
    templates.add_filter("place", |it: minijinja::Value| {
        let get = |name| f64::try_from(it.get_attr(name).ok()?).ok();
        Some(match get("lat").zip(get("lon")) {
            Some((lat, lon)) => format!("{lat:.5}, {lon:.5}"),
            None => format!(
                "{}, {} m",
                get("x_m")?.round() as i64,
                get("y_m")?.round() as i64
            ),
        })
    });
    (templates, facts)
}

fn age(at: Timestamp, now: Timestamp) -> String {
    match now.as_second() - at.as_second() {
        ..-60 => "ahead of this clock".to_owned(),
        seconds @ ..120 => format!("{} s ago", seconds.max(0)),
        seconds @ ..7_200 => format!("{} min ago", seconds / 60),
        seconds @ ..172_800 => format!("{} h ago", seconds / 3_600),
        seconds => format!("{} days ago", seconds / 86_400),
    }
}

/// The map's left, top, width and height in metres, with north up. None if nothing has a place.
fn frame(console: &Console, setting: &Setting) -> Option<[f64; 4]> {
    let stations = (console.rovers.iter().flat_map(|it| &it.position))
        .chain(console.relays.iter().map(|it| &it.position));
    let (fixes, fixed): (Vec<_>, Vec<_>) = stations.partition(|it| it.kind == "reported");
    let floor = setting.ground.lines.iter().flatten().map(|it| it.place);
    let floor = floor.chain(setting.areas.iter().flatten().copied());
    let known = Vec::from_iter(floor.chain(fixed.iter().filter_map(|it| it.place())));
    // One wild fix must not shrink all else to a dot.
    let is_near =
        |fix: &Place| known.is_empty() || known.iter().any(|it| it.distance(*fix) < STRAY_M);
    let fixes = fixes.iter().filter_map(|it| it.place()).filter(is_near);
    let corners = fixes
        .chain(known.iter().copied())
        .map(|it| [it.x_m, -it.y_m, it.x_m, -it.y_m]);
    let [left, top, right, bottom] = corners.reduce(|a, b| {
        [
            a[0].min(b[0]),
            a[1].min(b[1]),
            a[2].max(b[2]),
            a[3].max(b[3]),
        ]
    })?;
    let margin = 0.06 * (right - left).max(bottom - top).max(200.0);
    let (width, height) = (right - left + 2.0 * margin, bottom - top + 2.0 * margin);
    Some([left - margin, top - margin, width, height].map(f64::round))
}
