//! Runs, orders and alarms as server-sent events.

use std::collections::HashSet;
use std::fmt::{self, Display};
use std::str::FromStr;

use quiet_mesh_client::{CarriedOrder, RunReport, RunStatus};
use quiet_mesh_core::{LEARNABLE_RUNS, Run, StoreError};
use serde::Serialize;

use super::records::Records;

/// How far a client has been told. It is each event's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    next: Run,
    /// Bit `i` is set if run `next - 1 - i` had no result, which the station may yet learn.
    open: u64,
}

const _: () = assert!(LEARNABLE_RUNS < u64::BITS as Run);

/// What one client has been told.
pub(super) struct Events {
    cursor: Cursor,
    alarms: Option<Vec<String>>,
    /// A sender that hears no receipt has a later run carry its order again.
    orders: HashSet<CarriedOrder>,
}

impl Cursor {
    pub fn at(next: Run) -> Self {
        Cursor { next, open: 0 }
    }

    /// Moves past `run`, and past any before it that the station has no record of.
    fn pass(&mut self, run: Run, has_result: bool) {
        for _ in 0..(run + 1 - self.next).min(u64::BITS.into()) {
            self.open = self.open << 1 | 1;
        }
        (self.next, self.open) = (run + 1, self.open ^ u64::from(has_result));
    }

    /// The next report that is news, in one step of the cursor.
    fn step(&mut self, records: &Records) -> Result<Option<RunReport>, StoreError> {
        for age in (0..self.next.min(u64::BITS.into())).rev() {
            if self.open >> age & 1 == 1 {
                let report = records.report(self.next - 1 - age)?;
                if report.decision().is_some() {
                    self.open ^= 1 << age;
                    return Ok(Some(report));
                }
            }
        }
        let report = records.first_from(self.next)?;
        let report = report.filter(|it| it.status != RunStatus::Pending);
        Ok(report.inspect(|it| self.pass(it.run, it.decision().is_some())))
    }
}

impl Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}", self.next, self.open)
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    /// An event's id, or a run's number.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (next, open) = text.split_once('-').unwrap_or((text, "0"));
        let (next, open) = (next.parse()?, u64::from_str_radix(open, 16)?);
        Ok(Cursor { next, open })
    }
}

impl Events {
    pub fn from(cursor: Cursor) -> Self {
        Events {
            cursor,
            alarms: None,
            orders: HashSet::new(),
        }
    }

    /// An event, unless the client has been told these `alarms`.
    pub fn of_alarms(&mut self, alarms: Vec<String>) -> Option<String> {
        let is_news = self.alarms.as_ref() != Some(&alarms);
        is_news.then(|| event("alarms", self.alarms.insert(alarms), self.cursor))
    }

    /// The events of the next run that is news: its orders for this station, and then its report.
    pub fn of_next_run(&mut self, records: &Records) -> Result<Option<String>, StoreError> {
        let before = self.cursor;
        Ok(self.cursor.step(records)?.map(|report| {
            let orders = report
                .inbox()
                .filter(|it| self.orders.insert(it.identity()));
            let orders =
                orders.map(|order| event("order", &order.aged(records.last_run()), before));
            orders.chain([event("run", &report, self.cursor)]).collect()
        }))
    }
}

fn event(name: &str, data: &impl Serialize, id: Cursor) -> String {
    let data = serde_json::to_string(data).expect("plain data");
    format!("event: {name}\nid: {id}\ndata: {data}\n\n")
}
