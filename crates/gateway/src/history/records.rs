//! The rovers' records, and which of them each broker has had.
//!
//! `links` has each record's place in its rover's chain: its **point**, which is a hash of all up to it, and the point
//! before. `published` has a [`Claim`] for each record that a broker has had, from whichever gateway. `gaps` has the points
//! that a rover no longer kept when they were asked for, and `idle` the rovers that last had nothing to send.
//!
//! Invariant: a record is passed over only if a claim names it, or proves by the chain that it came before. A place
//! follows a rover's clock, so it decides only how long a record waits for such a proof.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use quiet_mesh_client::{Run, StationId, Timestamp};
use quiet_mesh_core::reports::{self, Assembler, Link};
use rusqlite::{Row, params};
use serde::{Deserialize, Serialize};

use super::database::History;

const RECORD: &str = "SELECT station, id, run, place, key, data, rowid FROM records";

/// A record waits for a rover that has fallen silent for so many windows.
const SILENT_WINDOWS: u32 = 16;

/// A record's place among its rover's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The run in which it was whole at this gateway.
    pub run: Run,
    /// It grows with each record, unless a clock has been wrong.
    pub place: u64,
    /// A hash of its key and its data.
    pub id: String,
}

pub struct Record {
    pub station: StationId,
    pub mark: Mark,
    pub key: String,
    pub data: Vec<u8>,
}

/// A broker has had this record, and the `depth` records before its `point`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub station: StationId,
    pub id: String,
    pub place: u64,
    /// Earlier releases gave none.
    pub point: Option<u64>,
    pub depth: u64,
}

/// The records that a broker is not known to have had, as of some row of one history.
#[derive(Default)]
pub(crate) struct Backlog {
    birth: Option<String>,
    row: i64,
    waiting: BTreeMap<StationId, BTreeSet<Mark>>,
}

fn id_of(record: &reports::Record) -> String {
    format!("{:032x}", u128::from_be_bytes(record.id()))
}

impl Record {
    /// Whether it is what its rover sent.
    pub fn is_sound(&self) -> bool {
        let (key, data, place) = (self.key.clone(), self.data.clone(), self.mark.place);
        id_of(&reports::Record { key, data, place }) == self.mark.id
    }

    /// The run that was the last to have started when its rover took it, if the rover had the time.
    pub fn filed_after(&self) -> Option<Run> {
        reports::filed_after(self.mark.place)
    }

    fn of(row: &Row) -> Result<Record> {
        let text = |column| {
            anyhow::Ok(String::from_utf8_lossy(row.get_ref(column)?.as_bytes()?).into_owned())
        };
        Ok(Record {
            station: row.get(0)?,
            mark: Mark {
                id: text(1)?,
                run: row.get(2)?,
                place: row.get(3)?,
            },
            key: text(4)?,
            data: row.get_ref(5)?.as_bytes()?.to_vec(),
        })
    }
}

impl History {
    pub(super) fn add_record(
        &self,
        station: StationId,
        run: Run,
        record: &reports::Record,
        link: Link,
    ) -> Result<()> {
        let id = id_of(record);
        let values = params![station, id, run, record.place, record.key, record.data];
        // A sound copy takes the place of a damaged one.
        let sql = "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?)
            ON CONFLICT DO UPDATE SET key = excluded.key, data = excluded.data WHERE (key, data) != (excluded.key, excluded.data)";
        self.execute(sql, values)?;
        self.add_link(station, &id, link)
    }

    fn add_link(&self, station: StationId, id: &str, link: Link) -> Result<()> {
        let values = params![station, link.point, link.after, id];
        self.execute("INSERT OR IGNORE INTO links VALUES (?, ?, ?, ?)", values)
            .map(drop)
    }

    /// Gives links to the records that came before version 3.
    pub(super) fn link_old_records(&self) -> Result<()> {
        let sql = "SELECT DISTINCT station FROM main.records WHERE NOT EXISTS
            (SELECT 1 FROM main.links WHERE station = records.station AND id = records.id)";
        for station in self.all(sql, |it| Ok(it.get::<_, StationId>(0)?))? {
            let sql = format!(
                "SELECT id FROM main.records WHERE station = {station} ORDER BY run, place"
            );
            let ids = self.all(&sql, |it| Ok(it.get::<_, String>(0)?))?;
            let hashes = ids
                .iter()
                .map(|it| u128::from_str_radix(it, 16).unwrap_or(0).to_be_bytes());
            let sql = "SELECT state FROM main.assemblers WHERE station = ?";
            let state: Option<Vec<u8>> = self.first(sql, [station], |it| Ok(it.get(0)?))?;
            let assembler: Assembler = state
                .and_then(|it| postcard::from_bytes(&it).ok())
                .unwrap_or_default();
            for (id, link) in ids.iter().zip(assembler.links_of(&Vec::from_iter(hashes))) {
                self.add_link(station, id, link)?;
            }
        }
        Ok(())
    }

    /// Has a rover send again what it keeps of its records from the one that came in `run` on.
    pub(super) fn ask_again(&self, station: StationId, run: Run) -> Result<()> {
        self.execute("DELETE FROM main.assemblers WHERE station = ?", [station])?;
        let sql = "DELETE FROM main.links WHERE station = ?1 AND id NOT IN
            (SELECT id FROM main.records WHERE station = ?1 AND run < ?2)";
        self.execute(sql, params![station, run]).map(drop)
    }

    /// The id of the record at a `point` of a rover's chain, and the point before that.
    pub(super) fn link(&self, station: StationId, point: u64) -> Result<Option<(String, u64)>> {
        let sql = "SELECT id, after FROM links WHERE station = ? AND point = ?";
        self.first(sql, params![station, point], |it| {
            Ok((it.get(0)?, it.get(1)?))
        })
    }

    pub(super) fn add_gap(&self, station: StationId, point: u64) -> Result<()> {
        let values = params![station, point, Timestamp::now().as_millisecond()];
        self.execute("INSERT OR IGNORE INTO gaps VALUES (?, ?, ?)", values)
            .map(drop)
    }

    /// The rovers of which it still lacks records that another history has saved, and when it last found that.
    pub fn gaps(&self) -> Result<Vec<(StationId, Timestamp)>> {
        let sql = "SELECT station, max(found_ms) FROM gaps
            WHERE NOT EXISTS (SELECT 1 FROM links WHERE station = gaps.station AND point = gaps.point) GROUP BY station";
        self.all(sql, |it| {
            Ok((it.get(0)?, Timestamp::from_millisecond(it.get(1)?)?))
        })
    }

    /// How many came in each run `from` this one on.
    pub(super) fn record_counts(&self, from: Run) -> Result<Vec<(Run, u64)>> {
        let sql = format!("SELECT run, count(*) FROM records WHERE run >= {from} GROUP BY run");
        self.all(&sql, |it| Ok((it.get(0)?, it.get(1)?)))
    }

    /// The runs in which any came, in order.
    pub fn runs_with_records(&self) -> Result<Vec<Run>> {
        self.all("SELECT DISTINCT run FROM records ORDER BY run", |it| {
            Ok(it.get(0)?)
        })
    }

    /// Those that came in a `run`, each rover's in order.
    pub fn records_in(&self, run: Run) -> Result<Vec<Record>> {
        self.all(
            &format!("{RECORD} WHERE run = {run} ORDER BY station, place"),
            Record::of,
        )
    }

    /// The rows of those that are not [sound](Record::is_sound).
    pub(super) fn damaged_records(&self) -> Result<Vec<i64>> {
        let mut rows = Vec::new();
        self.each(RECORD, [], |row| {
            if !Record::of(row).is_ok_and(|it| it.is_sound()) {
                rows.push(row.get(6)?);
            }
            Ok(())
        })?;
        Ok(rows)
    }

    fn record(&self, station: StationId, id: &str) -> Result<Option<Record>> {
        let sql = format!("{RECORD} WHERE station = ? AND id = ?");
        self.first(&sql, params![station, id], Record::of)
    }

    pub(crate) fn add_claim(&self, broker: &str, claim: &Claim) -> Result<()> {
        let sql = "INSERT INTO published VALUES (?, ?, ?, ?, ?, ?)
            ON CONFLICT DO UPDATE SET point = excluded.point, depth = excluded.depth WHERE excluded.depth > depth";
        let Claim {
            station,
            id,
            place,
            point,
            depth,
        } = claim;
        self.execute(sql, params![broker, station, id, place, point, depth])
            .map(drop)
    }

    /// Takes the claims that were saved under a broker's `address` alone for its own camp's.
    pub(crate) fn rename_broker(&self, address: &str, name: &str) -> Result<()> {
        let sql = "SELECT 1 FROM published WHERE broker = ?";
        if self.first(sql, [address], |_| Ok(()))?.is_some() {
            let sql = "UPDATE OR REPLACE published SET broker = ?2 WHERE broker = ?1";
            self.write_aside(|| self.execute(sql, [address, name]).map(drop))?;
        }
        Ok(())
    }

    /// Up to 0.15.0 a gateway kept only the `last` record of each rover that it had published, and had passed all before.
    pub(crate) fn add_old_mark(&self, broker: &str, station: StationId, last: &Mark) -> Result<()> {
        let (run, rule) = match self.record(station, &last.id)? {
            Some(own) => (own.mark.run, "(run, place) <= (?3, ?4)"),
            None => (last.run, "run <= ?3 AND place <= ?4"),
        };
        let sql = format!(
            "INSERT OR IGNORE INTO published SELECT ?1, station, id, place, NULL, 0 FROM records WHERE station = ?2 AND {rule}"
        );
        self.execute(&sql, params![broker, station, run, last.place])?;
        let (id, place) = (last.id.clone(), last.place);
        self.add_claim(
            broker,
            &Claim {
                station,
                id,
                place,
                point: None,
                depth: 0,
            },
        )
    }

    /// That of each rover's last record at a `broker`.
    pub(crate) fn last_claims(&self, broker: &str) -> Result<Vec<Claim>> {
        let sql = "SELECT station, id, max(place), point, depth FROM published WHERE broker = ? GROUP BY station";
        self.claims(sql, params![broker])
    }

    fn claim_of(&self, broker: &str, station: StationId, id: &str) -> Result<Option<Claim>> {
        let sql = "SELECT station, id, place, point, depth FROM published WHERE broker = ? AND station = ? AND id = ?";
        Ok(self.claims(sql, params![broker, station, id])?.pop())
    }

    fn claims(&self, sql: &str, values: impl rusqlite::Params) -> Result<Vec<Claim>> {
        let mut claims = Vec::new();
        self.each(sql, values, |it| {
            let (station, id, place) = (it.get(0)?, it.get(1)?, it.get(2)?);
            let (point, depth) = (it.get(3)?, it.get(4)?);
            claims.push(Claim {
                station,
                id,
                place,
                point,
                depth,
            });
            Ok(())
        })?;
        Ok(claims)
    }

    /// What holds once a `broker` has had this `record` too.
    pub(crate) fn claim_for(&self, broker: &str, record: &Record) -> Result<Claim> {
        let (station, Mark { id, place, .. }) = (record.station, record.mark.clone());
        let sql = "SELECT point, after FROM links WHERE station = ? AND id = ?";
        let link = self.first(sql, params![station, id], |it| Ok((it.get(0)?, it.get(1)?)))?;
        let (point, after): (Option<u64>, Option<u64>) = link.unzip();
        let (mut depth, mut before) = (0, after);
        // A claim that an earlier release has left names only its own record.
        while let Some((id, earlier)) = before
            .map(|it| self.link(station, it))
            .transpose()?
            .flatten()
            && let Some(claim) = self.claim_of(broker, station, &id)?
        {
            let is_on_chain = claim.point == before;
            depth += 1 + if is_on_chain { claim.depth } else { 0 };
            before = (!is_on_chain).then_some(earlier);
        }
        Ok(Claim {
            station,
            id,
            place,
            point,
            depth,
        })
    }

    /// Gives each record that a `claim` covers one of its own. Returns whether the history has the claim's point.
    fn follow(&self, broker: &str, claim: &Claim) -> Result<bool> {
        let station = claim.station;
        let link = claim
            .point
            .map(|it| self.link(station, it))
            .transpose()?
            .flatten();
        let Some((_, mut point)) = link else {
            return Ok(false);
        };
        for depth in (0..claim.depth).rev() {
            let Some((id, after)) = self.link(station, point)? else {
                break;
            };
            let known = self.claim_of(broker, station, &id)?;
            if known.is_some_and(|it| it.point == Some(point) && it.depth >= depth) {
                break;
            }
            let place = self.record(station, &id)?.map_or(0, |it| it.mark.place);
            self.add_claim(
                broker,
                &Claim {
                    station,
                    id,
                    place,
                    point: Some(point),
                    depth,
                },
            )?;
            point = after;
        }
        Ok(true)
    }

    /// Follows the claims that may cover a rover's record. Returns whether any names a record that is still on
    /// its way here, and may then prove that the broker has had this one.
    fn awaits_proof(&self, broker: &str, station: StationId, mark: &Mark) -> Result<bool> {
        let sql = "SELECT station, id, place, point, depth FROM published
            WHERE broker = ? AND station = ? AND place > ? AND depth > 0 ORDER BY place";
        let (claims, mut unknown) = (
            self.claims(sql, params![broker, station, mark.place])?,
            None,
        );
        if !claims.is_empty() {
            self.write_aside(|| {
                for claim in &claims {
                    unknown = if self.follow(broker, claim)? {
                        unknown
                    } else {
                        Some(claim.place)
                    };
                }
                Ok(())
            })?;
        }
        let Some(place) = unknown else {
            return Ok(false);
        };
        let sql = "SELECT NOT EXISTS (SELECT 1 FROM idle WHERE station = ?1)
            AND NOT EXISTS (SELECT 1 FROM records WHERE station = ?1 AND run >= ?2 AND place >= ?3)";
        let may_come = self.first(sql, params![station, mark.run, place], |it| Ok(it.get(0)?))?;
        Ok(may_come == Some(true) && self.has_reported_in_last(station, SILENT_WINDOWS)?)
    }

    /// The next record for a `broker` of each rover that `is_open`, for up to `count` rovers. It leaves out
    /// damaged ones, until a restore has mended them.
    pub(crate) fn unpublished(
        &self,
        broker: &str,
        backlog: &mut Backlog,
        is_open: impl Fn(StationId) -> bool,
        count: usize,
    ) -> Result<Vec<Record>> {
        self.extend(broker, backlog)?;
        let mut next = Vec::new();
        for (&station, waiting) in backlog.waiting.iter_mut().filter(|it| is_open(*it.0)) {
            let is_published =
                |it: &Mark| anyhow::Ok(self.claim_of(broker, station, &it.id)?.is_some());
            if next.len() == count {
                break;
            }
            let mut done = Vec::new();
            for mark in waiting.iter() {
                let awaits_proof =
                    !is_published(mark)? && self.awaits_proof(broker, station, mark)?;
                if is_published(mark)? {
                    done.push(mark.clone());
                } else if awaits_proof {
                    break;
                } else if let Some(record) =
                    self.record(station, &mark.id)?.filter(Record::is_sound)
                {
                    next.push(record);
                    break;
                }
            }
            done.iter().for_each(|it| _ = waiting.remove(it));
        }
        backlog.waiting.retain(|_, it| !it.is_empty());
        Ok(next)
    }

    /// Adds the records that have come since, also by a restore.
    fn extend(&self, broker: &str, backlog: &mut Backlog) -> Result<()> {
        let birth = self.birth()?;
        if backlog.birth != birth {
            *backlog = Backlog {
                birth,
                ..Backlog::default()
            };
        }
        let last = self.first("SELECT coalesce(max(rowid), 0) FROM records", [], |it| {
            Ok(it.get(0)?)
        })?;
        let sql = "SELECT station, id, run, place FROM records WHERE rowid > ?2 AND rowid <= ?3 AND NOT EXISTS
            (SELECT 1 FROM published WHERE broker = ?1 AND station = records.station AND id = records.id)";
        self.each(sql, params![broker, backlog.row, last], |it| {
            let (id, run, place) = (it.get(1)?, it.get(2)?, it.get(3)?);
            backlog
                .waiting
                .entry(it.get(0)?)
                .or_default()
                .insert(Mark { run, place, id });
            Ok(())
        })?;
        backlog.row = last.unwrap_or(0);
        Ok(())
    }
}
