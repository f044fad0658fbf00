//! The inputs that a station acknowledged and then had to drop.

use quiet_mesh_core::{Receipt, Run};
use serde::{Deserialize, Serialize};

use crate::submission::present;
use crate::{Client, Error, Status, Submission};

/// So many receipts fit a request.
const PER_REQUEST: usize = 32;

/// An input that is listed until someone [sends it again](Client::resend) or [dismisses](Client::dismiss) it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedInput {
    /// Its key, unless it had none, or a release before 0.8.0 took it.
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
    /// The run that dropped it.
    pub run: Run,
    /// Whether it corrects a tally that is gone, or a later reading may have taken its place.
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

/// The dropped inputs that a station is to stop listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dismissal {
    /// Their receipts. Any that is not listed is left alone.
    pub dismiss: Vec<Receipt>,
}

impl Client {
    /// Every input that the station lists as dropped.
    pub fn dropped(&self) -> Result<Vec<DroppedInput>, Error> {
        let (mut inputs, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: DroppedPage = self.send(&format!("GET /v1/dropped?from={from}"))?.finish()?;
            inputs.extend(page.inputs);
            next = page.next;
        }
        Ok(inputs)
    }

    /// Has the station take a dropped input again, and stop listing it. That is safe to repeat, but
    /// an input that other hardware has had counted then counts twice.
    pub fn resend(&self, input: &DroppedInput) -> Result<(), Error> {
        let receipt = &input.receipt;
        let number = receipt.number.map(|it| (it.session, it.serial));
        let (session, serial) = number.unwrap_or_default();
        self.submit(&Submission {
            field: Some(input.field.clone()),
            add: input.add,
            set: input.set,
            key: (input.key.clone()).or(Some(format!("dropped-{session:016x}-{serial}"))),
            replaces: Some(receipt.first_run.min(input.run)),
            receipt: Some(receipt.clone()),
            ..Submission::default()
        })?;
        match input.key {
            Some(_) => Ok(()),
            None => self.dismiss(std::slice::from_ref(receipt)),
        }
    }

    /// Has the station stop listing the inputs with these `receipts`.
    pub fn dismiss(&self, receipts: &[Receipt]) -> Result<(), Error> {
        for dismiss in receipts.chunks(PER_REQUEST).map(Vec::from) {
            let _: Status = self.post("/v1/dropped", &Dismissal { dismiss })?.finish()?;
        }
        Ok(())
    }
}
