//! The record that each write of formats 5 to 9 had, and the own entry that outlived a store.

use anyhow::Result;
use quiet_mesh_core::{Field, LogVersion, OrderId, Run, StationId, Time, layout};
use serde::Deserialize;

use crate::ledger::{Ledger, Season, Stamped};
use crate::records::{OWN_ENTRY, Value};

#[derive(Default)]
pub(crate) struct Head {
    pub station: StationId,
    pub fields: Vec<Field>,
    pub ledger: Ledger,
    pub committed: Option<Run>,
    pub has_snapshot: bool,
    /// The run after the last one that the rover ended as its row's owner, unless it cannot have entered that.
    pub open_run: Option<Run>,
    pub is_recovering: bool,
    /// What an own entry has brought back, while the rover has yet to recover.
    pub vouched: Option<Ledger>,
    /// Whether a copy of the rover's new folder has written its row.
    pub is_displaced: bool,
    pub lineage: Lineage,
}

/// What a rover knew of its own starts, on whichever store.
#[derive(Default)]
pub(crate) struct Lineage {
    pub saved_at: Option<Time>,
    pub writes: u64,
    pub went_back: Vec<Time>,
    pub newest_snapshot: Option<Run>,
    pub home: Option<u64>,
    /// The sessions on a wrong clock, each with the run by which its inputs became due.
    pulled_back: Vec<(u64, Run)>,
    pub birthmark: Option<u16>,
    /// The epoch in which the hardware joined that began the ledger.
    pub hardware: u32,
    pub sessions: Vec<SessionNote>,
    /// When the latest orders were given.
    pub orders: Vec<(OrderId, u64)>,
    /// The sessions whose inputs waited for a run, since earlier hardware was still counted.
    put_off: Vec<(u64, Run)>,
}

/// A session's last input.
#[derive(Deserialize)]
pub(crate) struct SessionNote {
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    pub serial: u64,
    pub first_run: Run,
    _key_sum: u64,
}

impl Lineage {
    fn read_rest(&mut self, value: &mut Value) -> Result<()> {
        (self.birthmark, self.hardware, self.sessions, self.orders) = value.since(8)?;
        self.put_off = value.since(9)?;
        Ok(())
    }

    /// The first run that could count an input of `session` which was `told` another.
    pub fn first_run(&self, session: u64, told: Run) -> Run {
        let of = |runs: &[(u64, Run)]| {
            runs.iter()
                .filter(|it| it.0 == session)
                .map(|it| it.1)
                .min()
        };
        (of(&self.pulled_back).map_or(told, |it| it.min(told))).max(of(&self.put_off).unwrap_or(0))
    }

    pub fn version(&self) -> LogVersion {
        LogVersion {
            returns: self.went_back.len(),
            saved_at: self.saved_at,
            writes: self.writes,
        }
    }

    pub fn converted(&self, station: StationId) -> layout::Lineage {
        layout::Lineage {
            station,
            saved_at: self.saved_at,
            writes: self.writes,
            went_back: self.went_back.clone(),
            newest_snapshot: self.newest_snapshot,
            home: self.home,
            sure_next_run: 0,
            wrong_from: None,
            moments: self.orders.iter().map(|it| (it.0, it.1.into())).collect(),
        }
    }
}

impl Head {
    /// The rover's snapshot is of `season`.
    pub fn read(mut value: Value, season: Season) -> Result<Self> {
        let mut head = Head::default();
        let lineage = &mut head.lineage;
        (head.station, head.fields, lineage.saved_at) = value.part()?;
        if value.format == 5 {
            // It knew its season by the first run alone.
            let (anchor, from, batches) = value.part()?;
            let number = season.number - u32::from(from < season.from);
            head.ledger = Ledger::unnumbered(anchor, batches, Season { number, from });
        } else {
            head.ledger = Ledger::read(&mut value)?;
        }
        let owned_through: Option<Run>;
        (head.committed, owned_through, head.has_snapshot) = value.part()?;
        head.open_run = Some(owned_through.map_or(0, |run| run + 1));
        (lineage.newest_snapshot, lineage.writes) = value.since(6)?;
        head.is_recovering = value.since(6)?;
        if head.is_recovering {
            head.vouched = Some(Ledger::read(&mut value)?);
            head.open_run = value.part()?;
        }
        let was_put_back: bool = value.since(6)?;
        head.vouched.take_if(|_| !was_put_back);
        (lineage.went_back, lineage.pulled_back) = value.since(6)?;
        (head.is_displaced, lineage.home) = value.since(6)?;
        lineage.read_rest(&mut value)?;
        Ok(head)
    }

    /// Takes what the `file` of an own entry says, if that is later than the store. The store's snapshot
    /// is of `season`.
    pub fn catch_up(&mut self, file: &[u8], season: Season) -> Result<()> {
        // From format 6 on the record follows a zero and its length.
        let record = match file {
            [0, a, b, c, d, rest @ ..] => rest.get(..u32::from_le_bytes([*a, *b, *c, *d]) as usize),
            record => Some(record),
        };
        let mut value = Value::of(OWN_ENTRY, record.unwrap_or_default())?;
        let (fields, mut ledger) = if value.format < 6 {
            let fields: Vec<Field> = value.part()?;
            if value.format == 4 {
                let _rows: u8 = value.part()?;
            }
            let row: Stamped = value.part()?;
            self.lineage.newest_snapshot = self.lineage.newest_snapshot.max(row.run);
            if !row.extends(&self.ledger.anchor) {
                return Ok(());
            }
            self.open_run = None;
            // The row names no season. If it is of a later one than the snapshot's, the log tells so by its
            // run as it enters that.
            let number = season.number - u32::from(row.run < season.from);
            let mut ledger = Ledger::unnumbered(row, Vec::new(), Season { number, ..season });
            // It is the row in a proposal that the rover saved.
            ledger.counted = ledger.anchor.clone();
            (fields, ledger)
        } else {
            let (mut own, (station, fields)): (_, (StationId, _)) =
                (Lineage::default(), value.part()?);
            (own.saved_at, own.writes, own.went_back) = value.part()?;
            (own.newest_snapshot, own.home) = value.part()?;
            let (ledger, open_run) = (Ledger::read(&mut value)?, value.part::<Option<Run>>()?);
            own.pulled_back = value.since(7)?;
            own.read_rest(&mut value)?;
            if station != self.station || own.version() <= self.lineage.version() {
                return Ok(());
            }
            // The store's inputs are from a wrong time, and may have been counted in the right one.
            if own.went_back.len() > self.lineage.went_back.len() {
                self.ledger = Ledger::default();
            }
            own.newest_snapshot = own.newest_snapshot.max(self.lineage.newest_snapshot);
            (self.lineage, self.open_run) = (own, open_run);
            (fields, ledger)
        };
        let added = Vec::from_iter(
            fields
                .iter()
                .filter(|it| !self.fields.contains(it))
                .cloned(),
        );
        self.fields.extend(added);
        ledger.rearrange(&fields, &self.fields);
        self.vouched = Some(ledger);
        Ok(())
    }
}
