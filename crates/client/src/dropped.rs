//! The inputs that a station acknowledged and then had to drop.

use quiet_mesh_core::{Receipt, Run};
use serde::{Deserialize, Serialize};

use crate::submission::present;
use crate::{Client, Error, Status};

/// So many ids fit a request.
const PER_REQUEST: usize = 256;

/// An input that is listed until someone [sends it again](Client::resend) or [dismisses](Client::dismiss) it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedInput {
    /// Its place in the station's log.
    pub id: u64,
    /// Its key, if it had one and the station knows the text.
    pub key: Option<String>,
    /// Its field.
    pub field: String,
    /// What it added to a tally.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub add: Option<i64>,
    /// The value that it gave a reading. Null cleared it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "present")]
    pub set: Option<Option<u32>>,
    /// The running total that it gave a tally.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub total: Option<u32>,
    /// That total's season.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub season: Option<u32>,
    /// The run that dropped it.
    pub run: Run,
    /// Whether it corrects or raises a tally that is gone, or a later reading may have taken its place.
    pub void: bool,
    /// What to ask for its fate with.
    pub receipt: Receipt,
}

/// Consecutive dropped inputs, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedPage {
    /// The inputs.
    pub inputs: Vec<DroppedInput>,
    /// Where the next page starts, if there is one.
    pub next: Option<u64>,
}

/// What is to become of dropped inputs, by their ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Settlement {
    /// The station takes this one again.
    Resend(u64),
    /// It only stops listing these.
    Dismiss(Vec<u64>),
}

impl Client {
    /// Every input that the station lists as dropped.
    pub fn dropped(&self) -> Result<Vec<DroppedInput>, Error> {
        let (mut inputs, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: DroppedPage = self
                .send(&format!("GET /v1/dropped?from={from}"))?
                .finish()?;
            inputs.extend(page.inputs);
            next = page.next;
        }
        Ok(inputs)
    }

    /// Has the station take the dropped input with this `id` again, unless it is no longer listed. One
    /// that other hardware has had counted then counts twice.
    pub fn resend(&self, id: u64) -> Result<(), Error> {
        self.settle(Settlement::Resend(id))
    }

    /// Has the station stop listing the inputs with these `ids`.
    pub fn dismiss(&self, ids: &[u64]) -> Result<(), Error> {
        (ids.chunks(PER_REQUEST)).try_for_each(|it| self.settle(Settlement::Dismiss(it.into())))
    }

    fn settle(&self, settlement: Settlement) -> Result<(), Error> {
        let settled = self.post::<Status>("/v1/dropped", &settlement)?;
        settled.finish().map(drop)
    }
}
