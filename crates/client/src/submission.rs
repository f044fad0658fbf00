use quiet_mesh_core::{Change, Input, Receipt, Run};
use serde::{Deserialize, Deserializer, Serialize};

/// A change to a station's input. It has either `add` or `set`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// The field's name. The default is `tally`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// What to add to a tally. A negative amount is a correction, and needs a key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub add: Option<i64>,
    /// The new value of a reading. Null clears it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "present")]
    pub set: Option<Option<u32>>,
    /// An idempotency key. With one, the same submission can be sent again safely.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// If it was sent before with this key and no answer came: the run that was then the next.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unanswered: Option<Run>,
    /// The status's `epoch` at that time. Without it, it is taken to be 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u32>,
    /// If an input with this key is lost: that one's first run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<Run>,
    /// The receipt of an earlier sending, which says when that was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// If it was sent before, whatever the answer: the status's [`date`](crate::Resend) at the first sending.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<Box<Receipt>>,
    /// Whether no sending of its key came before that date, and each one since has carried it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_date: bool,
    /// Whether its key may have been sent before the first sending that it dates. The station then decides, as
    /// for a key with no date.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsure: bool,
}

impl Submission {
    /// Adds to a tally.
    pub fn add(amount: u32) -> Self {
        Submission {
            add: Some(amount.into()),
            ..Self::default()
        }
    }

    /// Takes `amount` from a tally. It needs a [key](Self::key).
    pub fn subtract(amount: u32) -> Self {
        Submission {
            add: Change::Subtract(amount).amount(),
            ..Self::default()
        }
    }

    /// Replaces the reading named `field`.
    pub fn set(field: &str, value: u32) -> Self {
        Submission {
            set: Some(Some(value)),
            ..Self::clear(field)
        }
    }

    /// Puts the reading named `field` back to what it was before it was first set.
    pub fn clear(field: &str) -> Self {
        Submission {
            field: Some(field.to_owned()),
            set: Some(None),
            ..Self::default()
        }
    }

    /// Names the field.
    pub fn field(mut self, field: impl Into<String>) -> Self {
        self.field = Some(field.into());
        self
    }

    /// Gives it an idempotency key.
    pub fn key(mut self, key: impl Into<String>) -> Self {
        self.key = Some(key.into());
        self
    }

    pub(crate) fn is_correction(&self) -> bool {
        self.add.is_some_and(i64::is_negative)
    }

    /// Whether it matters what came before it: it is a reading or a correction.
    pub(crate) fn has_place(&self) -> bool {
        self.add.is_none_or(i64::is_negative)
    }

    /// Takes the `date` of a sending, which perhaps `is_first`. An addition needs only one with a [leap](Receipt::leap).
    pub(crate) fn take_date(&mut self, date: Option<&Receipt>, is_first: bool) {
        match self.has_place() {
            true => self.keep_date(date),
            false => self.date = date.filter(|it| it.leap().is_some()).cloned().map(Box::new),
        }
        let is_taken = date.is_some_and(|it| it.leap().is_some()) && self.date.as_deref() == date;
        self.first_date = is_first && is_taken;
    }

    /// Takes `date`, if it needs one and has none as early.
    pub(crate) fn keep_date(&mut self, date: Option<&Receipt>) {
        let is_earlier =
            |new: &Receipt| self.date.iter().all(|it| new.since().run < it.since().run);
        if let Some(date) = date.filter(|it| self.has_place() && is_earlier(it)) {
            // A spare dates by an earlier run and a later epoch than the hardware that may have counted it.
            let (mut date, mut since) = (date.clone(), date.since());
            if let Some(own) = self
                .date
                .as_ref()
                .filter(|it| it.since().epoch < since.epoch)
            {
                since.epoch = own.since().epoch;
                date.set_since(since, date.leap());
            }
            (self.date, self.first_date) = (Some(date.into()), false);
        }
    }
}

impl From<&Input> for Submission {
    fn from(input: &Input) -> Self {
        let change = match input.change {
            Change::Add(amount) => Self::add(amount).field(&input.field),
            Change::Subtract(amount) => Self::subtract(amount).field(&input.field),
            Change::Clear => Self::clear(&input.field),
            Change::Set(value) => Self::set(&input.field, value),
            // It has a request of its own, and a station refuses a submission that changes nothing.
            Change::Total { .. } => Self::default().field(&input.field),
        };
        Submission {
            key: input.key.clone(),
            unanswered: input.unanswered,
            epoch: input.epoch,
            replaces: input.replaces,
            receipt: input.receipt.clone(),
            date: input.date.clone(),
            first_date: input.first_date,
            unsure: input.is_unsure,
            ..change
        }
    }
}

impl TryFrom<&Submission> for Input {
    /// What is wrong with it.
    type Error = String;

    fn try_from(submission: &Submission) -> Result<Self, String> {
        let change = match (submission.add, submission.set) {
            (Some(amount), None | Some(None)) => Change::by(amount)
                .ok_or_else(|| format!("`add`: {amount} is more than a tally holds"))?,
            (None, Some(value)) => value.map_or(Change::Clear, Change::Set),
            _ => return Err("the body needs either `add` or `set`".into()),
        };
        let is_sent_again = submission.unanswered.or(submission.replaces).is_some();
        if submission.key.is_none() && (is_sent_again || matches!(change, Change::Subtract(_))) {
            return Err("a negative `add`, `unanswered` and `replaces` need a `key`".into());
        }
        Ok(Input {
            field: (submission.field.clone()).unwrap_or_else(|| Input::add(0).field),
            change,
            key: submission.key.clone(),
            unanswered: submission.unanswered,
            epoch: submission.epoch,
            replaces: submission.replaces,
            receipt: submission.receipt.clone(),
            date: submission.date.clone(),
            first_date: submission.first_date,
            is_unsure: submission.unsure,
            revision: 0,
        })
    }
}

/// Tells a null from a field that is left out.
pub(crate) fn present<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Option<u32>>, D::Error> {
    Option::deserialize(from).map(Some)
}
