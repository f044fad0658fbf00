//! Every way in which a request can fail.

use quiet_mesh_client::Problem;
use quiet_mesh_core::{Refusal, StoreError};

use crate::store::Fault;

/// A [`Problem`]'s `error`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Cause {
    BadRequest,
    NotFound,
    NoRunYet,
    WrongMethod,
    NotARover,
    ShutOut,
    Unsettled,
    TallyChanged,
    NoRoom,
    NoReports,
    BadEpoch,
    TooLarge,
    KeyReused,
    Undated,
    UnknownField,
    WrongChange,
    Overflow,
    Underflow,
    NotLost,
    Superseded,
    SeasonClosed,
    TooLong,
    TooLate,
    StoreDamaged,
    NoTimeLock,
    Busy,
    QueueFull,
    NotSaved,
    StoreUnreadable,
}

/// A response that is not a success.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Failure {
    pub code: u16,
    pub problem: Box<Problem>,
    /// The methods that the path takes, if the request had another.
    pub allow: Option<String>,
}

impl Cause {
    pub fn code(self) -> u16 {
        use Cause::*;
        match self {
            BadRequest => 400,
            NotFound | NoRunYet => 404,
            WrongMethod => 405,
            NotARover | ShutOut | Unsettled | TallyChanged | NoRoom | NoReports | BadEpoch
            | SeasonClosed => 409,
            TooLarge => 413,
            KeyReused | Undated | UnknownField | WrongChange | Overflow | Underflow | NotLost
            | TooLong | TooLate | Superseded => 422,
            StoreDamaged => 500,
            NoTimeLock | Busy | QueueFull | NotSaved | StoreUnreadable => 503,
        }
    }

    pub fn because(self, message: impl ToString) -> Failure {
        let problem = Problem {
            error: self.to_string(),
            message: message.to_string(),
            retry: self.code() == 503,
            ..Problem::default()
        };
        Failure {
            code: self.code(),
            problem: problem.into(),
            allow: None,
        }
    }
}

pub(super) fn bad_request(message: impl ToString) -> Failure {
    Cause::BadRequest.because(message)
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let cause = match refusal {
            Refusal::NoTimeLock | Refusal::UnprovenField => Cause::NoTimeLock,
            Refusal::Busy
            | Refusal::AwaitsInput
            | Refusal::AwaitsRow
            | Refusal::AwaitsSeason(_) => Cause::Busy,
            Refusal::NotSaved => Cause::NotSaved,
            Refusal::NotARover => Cause::NotARover,
            Refusal::Unsettled => Cause::Unsettled,
            Refusal::ShutOut => Cause::ShutOut,
            Refusal::Undated => Cause::Undated,
            Refusal::Superseded | Refusal::Overtaken | Refusal::SeasonClosed => Cause::Superseded,
            Refusal::TallyChanged { tally, revision } => {
                let mut failure = Cause::TallyChanged.because(refusal);
                (failure.problem.tally, failure.problem.revision) = (Some(tally), Some(revision));
                return failure;
            }
            Refusal::KeyReused | Refusal::OtherReceipt => Cause::KeyReused,
            Refusal::UnknownField { .. } => Cause::UnknownField,
            Refusal::WrongChange { .. } => Cause::WrongChange,
            Refusal::Overflow { .. } => Cause::Overflow,
            Refusal::Underflow { .. } => Cause::Underflow,
            Refusal::TotalOfClosedSeason {
                open_season,
                counted,
                ..
            } => {
                let mut failure = Cause::SeasonClosed.because(refusal);
                (failure.problem.season, failure.problem.counted) = (Some(open_season), counted);
                return failure;
            }
        };
        cause.because(refusal)
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match Fault::behind(&error) {
            Some(Fault::Disk(_)) => Cause::StoreUnreadable.because(error),
            Some(fault) => Cause::StoreDamaged.because(fault),
            None => Cause::StoreDamaged.because(error),
        }
    }
}
