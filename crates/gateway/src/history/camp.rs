//! The roster, the messages, their clearings and the time zone. They are in the history so that a backup has them.

use std::collections::BTreeMap;
use std::{env, fs};

use anyhow::Result;
use jiff::fmt::temporal::{DateTimeParser, DateTimePrinter};
use jiff::tz::TimeZone;
use quiet_mesh_client::{RosterEntry, Timestamp};
use quiet_mesh_core::Role;
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::database::{History, VERSION};
use crate::console::{self, Console};
use crate::inbox::Received;

pub(super) const ZONE: &str = "zone";

/// A time zone as another machine can use it.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Zone {
    /// A name, an offset, or a rule such as MST7.
    Text(String),
    /// That of a machine whose zone is a plain file.
    Tzif(Vec<u8>),
}

impl Zone {
    fn of(zone: &TimeZone) -> Option<Zone> {
        let text = DateTimePrinter::new().time_zone_to_string(zone);
        let of_machine = || {
            let file = env::var("TZ").unwrap_or("/etc/localtime".into());
            // A machine with no zone keeps UTC.
            let bytes = fs::read(file.trim_start_matches(':')).ok();
            bytes
                .map(Zone::Tzif)
                .or(zone.is_unknown().then(|| Zone::Text("UTC".into())))
        };
        text.ok()
            .filter(|_| !zone.is_unknown())
            .map(Zone::Text)
            .or_else(of_machine)
    }
}

impl History {
    /// That of its gateway's days. An earlier release saved it only if it had a name.
    pub fn zone(&self) -> Result<Option<TimeZone>> {
        let named = || self.note::<Console>(console::NOTE).ok()??.time_zone;
        Ok(match self.note(ZONE)?.or_else(|| named().map(Zone::Text)) {
            Some(Zone::Text(text)) => Some(DateTimeParser::new().parse_time_zone(text)?),
            Some(Zone::Tzif(bytes)) => Some(TimeZone::tzif("camp", &bytes)?),
            None => None,
        })
    }

    pub(crate) fn set_zone(&self, zone: &TimeZone) -> Result<()> {
        match Zone::of(zone) {
            Some(zone) => self.set_note(ZONE, &zone),
            None => self.remove_note(ZONE),
        }
    }

    /// Every station that any epoch has had, as the last epoch that is known here has it.
    pub fn roster(&self) -> Result<Vec<(u32, RosterEntry)>> {
        self.readable("SELECT epoch, entry FROM roster ORDER BY station", |it| {
            Ok((it.get(0)?, serde_json::from_str(it.get_ref(1)?.as_str()?)?))
        })
    }

    pub(crate) fn add_station(&self, epoch: u32, entry: &RosterEntry) -> Result<()> {
        let sql = "INSERT INTO roster VALUES (?, ?, ?)
            ON CONFLICT DO UPDATE SET epoch = excluded.epoch, entry = excluded.entry WHERE excluded.epoch >= epoch";
        let values = params![entry.station, epoch, serde_json::to_string(entry)?];
        self.execute(sql, values).map(drop)
    }

    /// In the order in which they came.
    pub(crate) fn messages(&self) -> Result<Vec<Received>> {
        self.readable("SELECT message FROM messages ORDER BY heard, rowid", |it| {
            Ok(serde_json::from_str(it.get_ref(0)?.as_str()?)?)
        })
    }

    pub(super) fn add_message(&self, message: &Received) -> Result<()> {
        let sql = "INSERT INTO messages VALUES (?, ?, ?)
            ON CONFLICT DO UPDATE SET heard = excluded.heard, message = excluded.message WHERE excluded.heard < heard";
        let values = params![
            message.id,
            message.heard.run,
            serde_json::to_string(message)?
        ];
        self.execute(sql, values).map(drop)
    }

    /// When each urgent message was cleared, by its id.
    pub(crate) fn clearings(&self) -> Result<BTreeMap<String, Timestamp>> {
        let all = self.readable("SELECT id, cleared_ms FROM clearings", |it| {
            Ok((it.get(0)?, Timestamp::from_millisecond(it.get(1)?)?))
        });
        Ok(all?.into_iter().collect())
    }

    pub(crate) fn add_clearing(&self, id: &str, at: Timestamp) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO clearings VALUES (?, ?)";
        self.execute(sql, params![id, at.as_millisecond()])
            .map(drop)
    }

    /// Whether a gateway has saved its clearings here, as none did before version 3.
    pub(crate) fn has_clearings(&self) -> bool {
        self.version == VERSION
    }

    /// Up to version 2, the messages were only in the runs, and the roster only in the console.
    pub(super) fn fill_camp_tables(&self) -> Result<()> {
        let messages = self.reports(0, |it| Vec::from_iter(Received::all_in(&it)))?;
        (messages.iter().flatten()).try_for_each(|it| self.add_message(it))?;
        let console = self
            .note::<Console>(console::NOTE)
            .ok()
            .flatten()
            .unwrap_or_default();
        let rovers = console.rovers.into_iter().map(|it| RosterEntry {
            station: it.station,
            name: it.name,
            role: Role::Rover,
        });
        rovers
            .chain(console.retired)
            .try_for_each(|it| self.add_station(0, &it))
    }
}
