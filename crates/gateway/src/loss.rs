//! Signs that inputs, orders or records may have been lost. The gateway cannot tell when that is mended,
//! so each sign is an alarm for a day, through any restart.

use std::collections::BTreeMap;
use std::time::Duration;

use quiet_mesh_client::Timestamp;
use serde::{Deserialize, Serialize};

/// Their name in the store.
pub(crate) const LOSSES: &str = "losses";

pub(crate) const LASTS: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Loss {
    Queue,
    Session,
    State,
    Access,
    /// Only a store of 0.15.0 has this. The history now knows which records it lacks.
    Records,
    Reports,
}

/// When each was last seen.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Losses(BTreeMap<Loss, Timestamp>);

impl Losses {
    pub fn note(&mut self, loss: Loss, now: Timestamp) {
        let before = self.0.insert(loss, now).map(|it| alarm(loss, it));
        if before != Some(alarm(loss, now)) {
            log::error!("{}", alarm(loss, now));
        }
    }

    /// Returns whether any has ended.
    pub fn expire(&mut self, now: Timestamp) -> bool {
        let len = self.0.len();
        self.0
            .retain(|_, &mut it| now.duration_since(it).unsigned_abs() < LASTS);
        self.0.len() < len
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(&loss, &at)| alarm(loss, at))
    }
}

fn alarm(loss: Loss, at: Timestamp) -> String {
    let at = at.strftime("%Y-%m-%d %H:%M UTC");
    let why = match loss {
        Loss::Records => {
            return format!(
                "at {at} the history lacked records that another history had saved: `restore` a backup of that. This alarm lasts a day even so"
            );
        }
        Loss::Reports => {
            return format!(
                "before {at} the gateway was away for longer than its rover keeps reports, so the history lacks some positions, batteries and alarms. No record is lost by that"
            );
        }
        Loss::Queue => {
            "the broker dropped a message for the gateway, as it does when its queue is full (Mosquitto's max_queued_messages)"
        }
        Loss::Session => {
            "the broker had forgotten the gateway and its queue (Mosquitto's persistence)"
        }
        Loss::Access => "the broker did not let the gateway read its topics (see its access list)",
        Loss::State => "the gateway's state was lost or put back, with whatever it had queued",
    };
    format!(
        "inputs or orders from before {at} may be lost: {why}. Send again each that has no final answer, with its key"
    )
}
