//! Reads `scenario.toml`, and names the line of whatever is wrong in it.

use std::fmt::Display;

use anyhow::{Error, Result, anyhow};
use quiet_mesh_core::{Class, Ground, RadioRate, ScheduleKind};
use toml::de::DeTable;

use super::keys::{Keys, RadioKeys, VERSION};
use super::roster::Roster;
use super::text::{Source, line_of, quote};
use crate::{RadioProfile, Scenario, Station};

/// A `scenario.toml` that parses.
pub struct Settings {
    file: Source,
    text: String,
    pub keys: Keys,
}

impl Settings {
    pub fn read(file: Source) -> Result<Self> {
        let text = file.text(1_000)?;
        let keys = Keys::parse(&text).map_err(|error| {
            let line = line_of(&text, error.span().map_or(0, |span| span.start));
            let content = quote(text.lines().nth(line - 1).unwrap_or_default().trim());
            let message = error.message().replace(char::is_control, " ");
            file.error(line, format!("{message}, at {content}"))
        })?;
        let it = Settings { file, text, keys };
        if it.keys.version.is_some_and(|version| version != VERSION) {
            return Err(it.error("version", format!("this program reads version {VERSION}")));
        }
        match it.keys.beyond_limits() {
            Some((key, rule)) => Err(it.error(key, rule)),
            None => Ok(it),
        }
    }

    /// Whether a program wrote the folder. Every release writes the version, which people need not.
    pub fn is_saved(&self) -> bool {
        self.keys.version.is_some()
    }

    /// Whether an earlier release laid the roster's fence. This one names the rule of any that it saves.
    pub fn has_old_fence(&self, roster: &Roster) -> bool {
        let has_no_rule = self.is_saved() && self.keys.relays.is_none_or(|it| it.rule.is_none());
        let has_fence = roster.stations.iter().any(Station::is_in_fence);
        has_fence && (roster.has_old_duties || has_no_rule)
    }

    /// A scenario of these settings, the roster, which came from `stations`, and the ground.
    pub fn scenario(
        &self,
        roster: &Roster,
        stations: &Source,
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
        } else if scenario.has_fence() {
            scenario.relays.thin.get_or_insert(false);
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
        let (schedule, has_fence) = (scenario.class.schedule, scenario.has_fence());
        let refuse = |key, rule: &str| Err(self.error(key, rule));
        if scenario.algorithms.is_empty() {
            refuse("algorithms", "must name at least one")
        } else if stated != listed {
            let rule = format!("is {stated}, but {stations} lists {listed}");
            refuse("stations", &rule)
        } else if keys.fence.as_ref().is_some_and(|it| it != "none") && !has_fence {
            let advice = "remove this line, and `quiet-mesh plan --out` lays a fence of relays";
            refuse("fence", &format!("went with the decoys; {advice}"))
        } else if has_fence && schedule != ScheduleKind::Cells && !roster.has_old_duties {
            let rule = "a scenario with relays plays `cells`; remove this line";
            refuse("schedule", rule)
        } else if schedule == ScheduleKind::Apertures && scenario.ground.is_none() {
            let rule = "needs a ground.csv; `quiet-mesh plan` proposes one";
            refuse("schedule", rule)
        } else {
            Ok(scenario)
        }
    }

    fn class(&self, roster: &Roster) -> Result<Class> {
        let keys = &self.keys.class;
        let (hops, least, most) = (keys.max_diameter, keys.min_degree, keys.max_degree);
        let mut class = Class::new(keys.stations, hops, least, most);
        class.min_cut = keys.min_cut.unwrap_or(class.min_cut);
        class.period_s = keys.period_s.unwrap_or(class.period_s);
        class.laps = keys.laps;
        class.reports = keys.reports.unwrap_or(0);
        class.save_ms = keys.save_ms.unwrap_or(class.save_ms);
        class.radio = match keys.radio {
            None => class.radio,
            Some(RadioKeys::Timing(radio)) => radio,
            Some(RadioKeys::Profile(ref name)) => {
                let profile = RadioProfile::named(name);
                profile.map_err(|why| self.error("radio", why))?.radio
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

    pub fn error(&self, key: &str, message: impl Display) -> Error {
        self.error_on_line(key, format!("`{key}`: {message}"))
    }

    fn error_on_line(&self, key: &str, message: impl Display) -> Error {
        let document = DeTable::parse(&self.text).ok();
        match document.and_then(|it| offset_of(key, it.get_ref())) {
            Some(offset) => self.file.error(line_of(&self.text, offset), message),
            None => anyhow!("{}: {message}", self.file),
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
