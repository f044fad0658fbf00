use alloc::borrow::ToOwned;
use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::{Change, Field, FieldKind, Receipt, Run};

/// One request to change a station's input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Input {
    /// The field's name.
    pub field: String,
    /// What to do to it.
    pub change: Change,
    /// An input that repeats a key gets the first one's answer, and changes nothing. A disk keeps
    /// a key for a day, and until [`KEYS_KEPT`](crate::KEYS_KEPT) others have followed.
    pub key: Option<String>,
    /// If it was sent before with this key and no answer came: the run that was then the next.
    pub unanswered: Option<Run>,
    /// The station's epoch at that time. With none, only the run is compared.
    pub epoch: Option<u32>,
    /// If an input with this key is [lost](crate::Fate::Lost): that one's first run.
    pub replaces: Option<Run>,
    /// That one's receipt, which keeps a reading in its place. With no `replaces`, it says when the
    /// input was first sent, as `unanswered` does.
    pub receipt: Option<Receipt>,
    /// The [date](crate::Resend) of its first sending, which may be this one. That keeps a reading behind
    /// later ones, and a correction in its season and before later totals.
    pub date: Option<Box<Receipt>>,
    /// Whether no sending of its key came before that date, and each one since has carried it. Only then is
    /// its [leap](Receipt::leap) believed.
    pub first_date: bool,
    /// Whether its client may lack a sending from before those that it dates. Its dates then vouch for no key.
    pub is_unsure: bool,
    /// For a total: the revision of the tally that its count goes on from. That is 0 until the season has had
    /// an addition or a correction.
    pub revision: u32,
}

impl Input {
    /// Changes `field`, with no key.
    pub fn new(field: &str, change: Change) -> Self {
        Input {
            field: field.to_owned(),
            change,
            key: None,
            unanswered: None,
            epoch: None,
            replaces: None,
            receipt: None,
            date: None,
            first_date: false,
            is_unsure: false,
            revision: 0,
        }
    }

    /// Adds `amount` to the field `tally`, with no key.
    pub fn add(amount: u32) -> Self {
        Input::new("tally", Change::Add(amount))
    }

    /// Gives it an idempotency key.
    pub fn key(mut self, key: impl Into<String>) -> Self {
        self.key = Some(key.into());
        self
    }

    /// The number of its key's [`Record::Key`](crate::Record::Key).
    pub fn key_hash(&self) -> Option<u64> {
        self.key.as_deref().map(super::key::hash_key)
    }

    /// The place of its field, and its change as rows hold it.
    pub(crate) fn resolve(&self, fields: &[Field]) -> Result<(usize, Change), Refusal> {
        let filled = || (fields.iter().enumerate()).filter(|it| it.1.kind != FieldKind::Memo);
        let Some((place, field)) = filled().find(|(_, field)| field.name == self.field) else {
            let known: Vec<String> = filled().map(|(_, it)| format!("`{}`", it.name)).collect();
            return Err(Refusal::UnknownField {
                field: self.field.clone(),
                known: known.join(", "),
            });
        };
        match self.change {
            change if field.kind != change.kind() => Err(Refusal::WrongChange {
                field: field.name.clone(),
                takes: if field.kind == FieldKind::Tally {
                    "add"
                } else {
                    "set"
                },
            }),
            Change::Set(value) => match field.to_stored(value) {
                Some(stored) => Ok((place, Change::Set(stored))),
                None => Err(overflow(field)),
            },
            change => Ok((place, change)),
        }
    }

    /// Whether its receipt, if it has one, can be that of its key and of this `change` to its field.
    pub(crate) fn suits_receipt(&self, change: Change) -> bool {
        self.receipt.as_ref().is_none_or(|it| {
            it.suits_body(&self.field, change) && self.key.iter().all(|key| it.suits_key(key))
        })
    }
}

pub(super) fn overflow(field: &Field) -> Refusal {
    Refusal::Overflow {
        field: field.name.clone(),
        max: field.max(),
    }
}

/// The input is synced to the station's disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// The first run that can count it.
    pub first_run: Run,
    /// Whether the key had been acknowledged before.
    pub repeat: bool,
    /// Names the input, whatever becomes of the disk.
    pub receipt: Receipt,
}

impl Ack {
    /// The acknowledgement that holds `receipt`.
    pub fn new(receipt: Receipt, repeat: bool) -> Self {
        Ack {
            first_run: receipt.first_run,
            repeat,
            receipt,
        }
    }
}

/// Why an input is not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    /// The station cannot name the first run.
    #[error("the station has no time lock yet")]
    NoTimeLock,
    /// A wrong clock may have begun the epoch that adds the field, and the one before could not hold the input.
    #[error(
        "the field is new in this epoch, and the station is not yet sure of the time: send it again after the next run"
    )]
    UnprovenField,
    /// The disk is behind, or the input must wait for a recovery: a correction does. One that would
    /// overflow waits for a new season's first commit.
    #[error(
        "the station must first catch up with its disk, recover from a restart, or see how a change of \
         its fleet ends"
    )]
    Busy,
    /// The write failed. It may yet have reached the disk, so offer the input again with its key.
    #[error(
        "the station could not save the input, which may count even so: send it again only if it has a key, and with that key"
    )]
    NotSaved,
    /// An earlier sending may have been counted from another log. Only its fate can tell.
    #[error(
        "another disk or machine may have taken an earlier attempt: ask for that attempt's fate"
    )]
    Unsettled,
    /// Only rovers have an input.
    #[error("this station is not a rover, so it takes no input")]
    NotARover,
    /// No such field.
    #[error("`field` is {field:?}, but this fleet's fields are {known}")]
    UnknownField {
        /// The name given.
        field: String,
        /// The names that clients may use.
        known: String,
    },
    /// An `add` to a reading, or a `set` of a tally.
    #[error("field `{field}` takes `{takes}`")]
    WrongChange {
        /// The field.
        field: String,
        /// `add` or `set`.
        takes: &'static str,
    },
    /// The value would not fit.
    #[error("field `{field}` would overflow: it holds at most {max}")]
    Overflow {
        /// The field.
        field: String,
        /// Its largest value.
        max: u32,
    },
    /// A correction takes away more than there is.
    #[error("field `{field}` holds only {total}")]
    Underflow {
        /// The field.
        field: String,
        /// Its value.
        total: u64,
    },
    /// A lost correction came again before the lost input that it corrects.
    #[error(
        "the tally holds too little for this lost correction, until the input that it corrects has been sent again"
    )]
    AwaitsInput,
    /// A new epoch has no place for the station.
    #[error("no run can count the input: a new epoch shuts this station out")]
    ShutOut,
    /// A reading came again, after a later one.
    #[error(
        "the field has been set since this input was first sent, or may have been, so it is not taken"
    )]
    Superseded,
    /// A correction came after a total that may allow for it already, or the total that it corrects is lost.
    #[error(
        "the tally may have had or lost a total since this correction was first sent, so it is not taken. If the tally is still wrong, correct it under a new key"
    )]
    Overtaken,
    /// A total does not go on from the additions and corrections that its tally has had.
    #[error(
        "the tally holds {tally}, with additions or corrections that this total may not allow for. Count on from {tally}, and send that total with revision {revision}"
    )]
    TallyChanged {
        /// What the tally holds.
        tally: u32,
        /// Its revision.
        revision: u32,
    },
    /// A key came with no date, and may be one that a lost log had counted.
    #[error(
        "the station has lost keys, and cannot tell whether this one has been counted. Send it with the `resend` from before its first sending, which is the one given here only if the key is new"
    )]
    Undated,
    /// A key came with no date, to a rover that has lost its log and has yet to learn what that had counted.
    #[error(
        "the station has lost its log, and cannot tell before its next commit whether this key may have been counted. Send it again then, or now with the `resend` given here if the key is new"
    )]
    AwaitsRow,
    /// A correction came too late for its season.
    #[error(
        "no run is left of the season whose tally this corrects. To correct the new season's tally, use a new key once the station has committed a run of that"
    )]
    SeasonClosed,
    /// A total came too late for its season.
    #[error(
        "this total is of season {season}, which is over{}. Count afresh from 0, and send that total with season {open_season}",
        .counted.map_or(String::new(), |it| format!(" and has counted {it}"))
    )]
    TotalOfClosedSeason {
        /// The total's season.
        season: u32,
        /// The station's.
        open_season: u32,
        /// The tally with which the total's season ended, if the station knows it.
        counted: Option<u32>,
    },
    /// A total came before its season, or between two.
    #[error(
        "the station is in season {0}, and must commit a run before it can take or refuse this total"
    )]
    AwaitsSeason(u32),
    /// The receipt was given for another key, field or amount.
    #[error("`receipt` is that of a different input")]
    OtherReceipt,
    /// The key came before with another input.
    #[error("`key` was already used for a different input")]
    KeyReused,
}

impl Refusal {
    /// Whether the same input may be taken later.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Self::NoTimeLock
                | Self::UnprovenField
                | Self::Busy
                | Self::NotSaved
                | Self::AwaitsInput
                | Self::AwaitsRow
                | Self::AwaitsSeason(_)
        )
    }
}
