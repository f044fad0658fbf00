//! `scenario.toml`.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Error, Result, anyhow};
use quiet_mesh_core::fence::MAX_CALLERS;
use quiet_mesh_core::{Class, Ground, LINK_BOUNDS, Origin, RadioRate, Run, ScheduleKind};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use toml::de::{DeTable, DeValue};

use super::Reader;
use super::roster::{Ids, Roster};
use super::text::{self, error_at, line_of};
use crate::{Impairments, RadioProfile, RelaySettings, Scenario, Station};

const VERSION: u32 = 1;
/// Keys of `[relays]` that went with the fence of earlier releases.
const DROPPED_KEYS: [&str; 3] = ["layout", "spares", "fix_error_m"];
pub(super) const RANGE_M: RangeInclusive<f64> = 0.001..=1e6;
pub(super) const RANGE_RULE: &str = "must be from 0.001 to 1000000 metres";

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    version: Option<u32>,
    range_m: f64,
    runs: Run,
    algorithms: Option<Vec<String>>,
    /// It went with planned places.
    #[serde(default, skip_serializing, rename = "drift_m")]
    _drift_m: IgnoredAny,
    ground_seed: Option<u64>,
    /// The kind of fence that decoys made.
    #[serde(skip_serializing)]
    fence: Option<String>,
    cover_backoff: Option<f64>,
    longest_link: Option<f64>,
    antenna_m: Option<f64>,
    class: ClassKeys,
    relays: Option<RelaySettings>,
    impairments: Option<Impairments>,
    origin: Option<Origin>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct ClassKeys {
    stations: usize,
    max_diameter: usize,
    min_degree: usize,
    max_degree: usize,
    min_cut: Option<usize>,
    period_s: Option<u64>,
    schedule: Option<ScheduleKind>,
    /// These two chose between designs, of which one is left.
    #[serde(default, skip_serializing, rename = "agreement")]
    _agreement: IgnoredAny,
    #[serde(default, skip_serializing, rename = "carrier")]
    _carrier: IgnoredAny,
    laps: Option<u64>,
    save_ms: Option<u64>,
    radio: Option<RadioKeys>,
}

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
#[serde(
    expecting = "expected a radio's name, or a table of whole `bits_per_s` and `overhead_us`, which may have `turnaround_slots` and `max_frame_len`"
)]
enum RadioKeys {
    Profile(String),
    Timing(RadioRate),
}

impl Keys {
    fn parse(text: &str) -> Result<Self, toml::de::Error> {
        let mut document = DeTable::parse(text)?;
        let relays = document.get_mut().get_mut("relays");
        if let Some(DeValue::Table(relays)) = relays.map(|it| it.get_mut()) {
            DROPPED_KEYS.iter().for_each(|&key| _ = relays.remove(key));
        }
        Keys::deserialize(toml::Deserializer::from(document))
    }

    /// The first key whose value is beyond its limits, and what those are.
    fn beyond_limits(&self) -> Option<(&'static str, String)> {
        let (relays, range) = (self.relays.unwrap_or_default(), self.range_m);
        let poor = self.impairments.unwrap_or_default();
        let limits = [
            ("range_m", Some(range), RANGE_M),
            ("runs", Some(self.runs as f64), 1.0..=1e6),
            ("cover_backoff", self.cover_backoff, 0.1..=1.0),
            ("longest_link", self.longest_link, LINK_BOUNDS),
            ("antenna_m", self.antenna_m, 0.001..=1e6),
            ("power_step_db", Some(poor.power_step_db), 0.0..=10.0),
            ("position_error_m", Some(poor.position_error_m), 0.0..=1e3),
            ("impairments.deaf_db", Some(poor.deaf_db), -30.0..=30.0),
            ("shadowing", Some(poor.shadowing), 0.0..=0.5),
            ("relay_range_m", relays.relay_range_m, range..=20.0 * range),
            ("survey_error_m", relays.survey_error_m, 0.0..=range / 10.0),
            ("power_span_db", relays.power_span_db, 0.0..=200.0),
            ("k", relays.k.map(f64::from), 0.0..=MAX_CALLERS as f64),
            ("deaf_db", relays.deaf_db, 0.0..=8.0),
            ("colours", relays.colours.map(f64::from), 3.0..=32.0),
            ("bears", relays.bears, 0.01..=0.3),
            ("mast_m", relays.mast_m, 0.0..=100.0),
            ("lat", self.origin.map(|it| it.lat), -90.0..=90.0),
            ("lon", self.origin.map(|it| it.lon), -180.0..=180.0),
        ];
        let mut limits = limits.into_iter();
        let (key, _, limit) = limits.find(|it| it.1.is_some_and(|value| !it.2.contains(&value)))?;
        Some((
            key,
            format!("must be from {} to {}", limit.start(), limit.end()),
        ))
    }
}

impl Scenario {
    /// Refuses settings with which a saved folder would not load.
    pub fn check_settings(&self) -> Result<()> {
        match keys_of(self).beyond_limits() {
            Some((key, rule)) => Err(anyhow!("the setting `{key}` {rule}")),
            None => Ok(()),
        }
    }
}

/// A `scenario.toml` that parses.
pub(super) struct Settings {
    path: PathBuf,
    text: String,
    keys: Keys,
}

impl Settings {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let text = text::read(path, 1_000)?;
        let keys = Keys::parse(&text).map_err(|error| {
            let line = line_of(&text, error.span().map_or(0, |span| span.start));
            let content = text::quote(text.lines().nth(line - 1).unwrap_or_default().trim());
            let message = error.message().replace(char::is_control, " ");
            error_at(path, line, format!("{message}, at {content}"))
        })?;
        let settings = Settings {
            path: path.to_owned(),
            text,
            keys,
        };
        settings.check_limits()?;
        Ok(settings)
    }

    /// Whether a program wrote the folder. Every release writes the version, which people need not.
    pub(super) fn is_saved(&self) -> bool {
        self.keys.version.is_some()
    }

    /// Whether an earlier release laid the roster's fence. This one names the rule of any that it saves.
    pub(super) fn has_old_fence(&self, roster: &Roster) -> bool {
        let has_no_rule = self.is_saved() && self.keys.relays.is_none_or(|it| it.rule.is_none());
        let has_fence = roster.stations.iter().any(Station::is_in_fence);
        has_fence && (roster.has_old_duties || has_no_rule)
    }

    fn check_limits(&self) -> Result<()> {
        let keys = &self.keys;
        if keys.version.is_some_and(|version| version != VERSION) {
            return Err(self.error("version", format!("this program reads version {VERSION}")));
        }
        match keys.beyond_limits() {
            Some((key, rule)) => Err(self.error(key, rule)),
            None => Ok(()),
        }
    }

    pub(super) fn roster(
        &self,
        reader: &Reader,
        path: &Path,
        ground: Option<&Path>,
    ) -> Result<Roster> {
        let keys = &self.keys;
        Roster::read(
            reader,
            path,
            Ids::FromZero,
            keys.origin,
            ground,
            keys.range_m,
        )
    }

    /// A scenario of these settings, the roster, which came from `stations_path`, and the ground.
    pub(super) fn scenario(
        &self,
        roster: &Roster,
        stations_path: &Path,
        ground: Option<Ground>,
    ) -> Result<Scenario> {
        let keys = &self.keys;
        let mut scenario = Scenario::new(self.class(roster)?, keys.range_m, []);
        scenario.stations.clone_from(&roster.stations);
        scenario.origin = roster.frame.origin;
        scenario.relays = keys.relays.unwrap_or_default();
        if self.has_old_fence(roster) {
            // Its relays reached little further than rovers.
            scenario.relays.relay_range_m = None;
        }
        scenario.runs = keys.runs;
        scenario.antenna_m = keys.antenna_m;
        scenario.algorithms = keys.algorithms.clone().unwrap_or(scenario.algorithms);
        scenario.ground_seed = keys.ground_seed.unwrap_or_default();
        scenario.cover_backoff = keys.cover_backoff.unwrap_or(scenario.cover_backoff);
        scenario.impairments = keys.impairments.unwrap_or_default();
        scenario.longest_link = keys.longest_link.unwrap_or(scenario.longest_link);
        scenario.set_ground(ground);
        scenario.class.schedule = keys.class.schedule.unwrap_or(scenario.class.schedule);
        let (stated, listed) = (keys.class.stations, roster.stations.len());
        let mismatch = format!(
            "is {stated}, but {} lists {listed}",
            stations_path.display()
        );
        let has_ground = scenario.ground.is_some();
        let on_cells = scenario.class.schedule == ScheduleKind::Cells;
        let rules = [
            (
                "algorithms",
                !scenario.algorithms.is_empty(),
                "must name at least one",
            ),
            ("stations", stated == listed, &mismatch),
            (
                "fence",
                keys.fence.as_ref().is_none_or(|it| it == "none") || scenario.has_fence(),
                "went with the decoys; remove this line, and `quiet-mesh plan --out` lays a fence of relays",
            ),
            (
                "schedule",
                on_cells || !scenario.has_fence() || roster.has_old_duties,
                "a scenario with relays plays `cells`; remove this line",
            ),
            (
                "schedule",
                has_ground || scenario.class.schedule != ScheduleKind::Apertures,
                "needs a ground.csv; `quiet-mesh plan` proposes one",
            ),
        ];
        match rules.into_iter().find(|&(_, holds, _)| !holds) {
            Some((key, _, rule)) => Err(self.error(key, rule)),
            None => Ok(scenario),
        }
    }

    fn class(&self, roster: &Roster) -> Result<Class> {
        let keys = &self.keys.class;
        let mut class = Class::new(
            keys.stations,
            keys.max_diameter,
            keys.min_degree,
            keys.max_degree,
        );
        class.min_cut = keys.min_cut.unwrap_or(class.min_cut);
        class.period_s = keys.period_s.unwrap_or(class.period_s);
        class.laps = keys.laps;
        class.save_ms = keys.save_ms.unwrap_or(class.save_ms);
        class.radio = match keys.radio {
            None => class.radio,
            Some(RadioKeys::Timing(radio)) => radio,
            Some(RadioKeys::Profile(ref name)) => {
                RadioProfile::named(name)
                    .map_err(|why| self.error("radio", why))?
                    .radio
            }
        };
        // A fence's frames are shorter than these, and are checked once it is mapped.
        let mut unfenced = class.clone();
        if roster.stations.iter().any(Station::is_in_fence) {
            unfenced.radio.max_frame_len = RadioRate::REFERENCE.max_frame_len;
        }
        (unfenced.validate()).map_err(|error| self.error_on_line(error.key, &error))?;
        Ok(class)
    }

    pub(super) fn error(&self, key: &str, message: impl Display) -> Error {
        self.error_on_line(key, format!("`{key}`: {message}"))
    }

    fn error_on_line(&self, key: &str, message: impl Display) -> Error {
        let document = DeTable::parse(&self.text).ok();
        match document.and_then(|it| offset_of(key, it.get_ref())) {
            Some(offset) => error_at(&self.path, line_of(&self.text, offset), message),
            None => anyhow!("{}: {message}", self.path.display()),
        }
    }
}

fn offset_of(wanted: &str, table: &DeTable) -> Option<usize> {
    table.iter().find_map(|(key, value)| {
        let nested = || offset_of(wanted, value.get_ref().as_table()?);
        (key.get_ref() == wanted)
            .then(|| key.span().start)
            .or_else(nested)
    })
}

/// The text of a scenario's `scenario.toml`.
pub(super) fn text_of(scenario: &Scenario) -> Result<String> {
    Ok(toml::to_string(&keys_of(scenario))?)
}

fn keys_of(scenario: &Scenario) -> Keys {
    let class = &scenario.class;
    let radio = match RadioProfile::of(class.radio).filter(|it| it.radio == class.radio) {
        Some(profile) => RadioKeys::Profile(profile.name.to_owned()),
        None => RadioKeys::Timing(class.radio),
    };
    let mut relays = scenario.relays;
    if scenario.has_fence() {
        relays.rule.get_or_insert_default();
    }
    Keys {
        version: Some(VERSION),
        range_m: scenario.range_m,
        runs: scenario.runs,
        algorithms: Some(scenario.algorithms.clone()),
        _drift_m: IgnoredAny,
        ground_seed: Some(scenario.ground_seed).filter(|&it| it != 0),
        fence: None,
        cover_backoff: Some(scenario.cover_backoff).filter(|&it| it != 1.0),
        longest_link: Some(scenario.longest_link).filter(|it| it != LINK_BOUNDS.end()),
        impairments: Some(scenario.impairments).filter(|&it| it != Impairments::default()),
        antenna_m: scenario.antenna_m,
        origin: scenario.origin,
        relays: Some(relays).filter(|&it| it != RelaySettings::default()),
        class: ClassKeys {
            stations: class.stations,
            max_diameter: class.max_diameter,
            min_degree: class.min_degree,
            max_degree: class.max_degree,
            min_cut: Some(class.min_cut),
            period_s: Some(class.period_s),
            // Left out, it follows a ground or a radio that is edited later.
            schedule: Some(class.schedule).filter(|&it| it != scenario.default_schedule()),
            _agreement: IgnoredAny,
            _carrier: IgnoredAny,
            laps: class.laps,
            save_ms: Some(class.save_ms),
            radio: Some(radio),
        },
    }
}
