//! The keys of `scenario.toml`, and their limits.

use std::ops::RangeInclusive;

use anyhow::{Result, anyhow};
use quiet_mesh_core::fence::MAX_CALLERS;
use quiet_mesh_core::{LINK_BOUNDS, Origin, RadioRate, Run, ScheduleKind};
use serde::{Deserialize, Serialize};
use toml::de::{DeTable, DeValue};

use crate::{Impairments, RadioProfile, RelaySettings, Scenario};

pub const VERSION: u32 = 1;
/// The keys of each table that went with the designs of earlier releases. So did `drift_m`.
const DROPPED_KEYS: [(&str, &[&str]); 2] = [
    ("class", &["agreement", "carrier"]),
    ("relays", &["layout", "spares", "fix_error_m"]),
];
pub const RANGE_M: RangeInclusive<f64> = 0.001..=1e6;
pub const RANGE_RULE: &str = "must be from 0.001 to 1000000 metres";

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    pub version: Option<u32>,
    pub range_m: f64,
    pub runs: Run,
    pub algorithms: Option<Vec<String>>,
    pub ground_seed: Option<u64>,
    /// The kind of fence that decoys made.
    #[serde(skip_serializing)]
    pub fence: Option<String>,
    pub cover_backoff: Option<f64>,
    pub longest_link: Option<f64>,
    pub antenna_m: Option<f64>,
    pub class: ClassKeys,
    pub relays: Option<RelaySettings>,
    pub impairments: Option<Impairments>,
    pub origin: Option<Origin>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ClassKeys {
    pub stations: usize,
    pub max_diameter: usize,
    pub min_degree: usize,
    pub max_degree: usize,
    pub min_cut: Option<usize>,
    pub period_s: Option<u64>,
    pub schedule: Option<ScheduleKind>,
    pub laps: Option<u64>,
    pub save_ms: Option<u64>,
    pub reports: Option<usize>,
    pub radio: Option<RadioKeys>,
}

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
#[serde(
    expecting = "expected a radio's name, or a table of whole `bits_per_s` and `overhead_us`, which may have `turnaround_slots` and `max_frame_len`"
)]
pub enum RadioKeys {
    Profile(String),
    Timing(RadioRate),
}

impl Keys {
    pub fn of(scenario: &Scenario) -> Keys {
        let class = &scenario.class;
        let radio = match RadioProfile::of(class.radio).filter(|it| it.radio == class.radio) {
            Some(profile) => RadioKeys::Profile(profile.name.to_owned()),
            None => RadioKeys::Timing(class.radio),
        };
        let mut relays = scenario.relays;
        if scenario.has_fence() {
            relays.rule.get_or_insert_default();
            relays.thin.get_or_insert(true);
        }
        Keys {
            version: Some(VERSION),
            range_m: scenario.range_m,
            runs: scenario.runs,
            algorithms: Some(scenario.algorithms.clone()),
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
                laps: class.laps,
                save_ms: Some(class.save_ms),
                reports: Some(class.reports).filter(|&it| it > 0),
                radio: Some(radio),
            },
        }
    }

    pub fn parse(text: &str) -> Result<Self, toml::de::Error> {
        let mut document = DeTable::parse(text)?;
        document.get_mut().remove("drift_m");
        for (name, keys) in DROPPED_KEYS {
            let table = document.get_mut().get_mut(name);
            if let Some(DeValue::Table(table)) = table.map(|it| it.get_mut()) {
                keys.iter().for_each(|&key| _ = table.remove(key));
            }
        }
        Keys::deserialize(toml::Deserializer::from(document))
    }

    /// The first key whose value is beyond its limits, and what those are.
    pub fn beyond_limits(&self) -> Option<(&'static str, String)> {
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
            ("deaf_db", relays.deaf_db, 0.0..=crate::MOST_DEAF_DB),
            ("colours", relays.colours.map(f64::from), 3.0..=32.0),
            ("bears", relays.bears, 0.01..=0.3),
            ("mast_m", relays.mast_m, 0.0..=100.0),
            ("lat", self.origin.map(|it| it.lat), -90.0..=90.0),
            ("lon", self.origin.map(|it| it.lon), -180.0..=180.0),
        ];
        let mut limits = limits.into_iter();
        let (key, _, limit) = limits.find(|it| it.1.is_some_and(|value| !it.2.contains(&value)))?;
        let (least, most) = limit.into_inner();
        Some((key, format!("must be from {least} to {most}")))
    }
}

impl Scenario {
    /// Refuses settings with which a saved folder would not load.
    pub fn check_settings(&self) -> Result<()> {
        match Keys::of(self).beyond_limits() {
            Some((key, rule)) => Err(anyhow!("the setting `{key}` {rule}")),
            None => Ok(()),
        }
    }
}
