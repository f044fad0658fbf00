use std::io;
use std::path::PathBuf;

use quiet_mesh_core::{Receipt, Resend};
use serde::{Deserialize, Serialize};

/// The body of every response that is not a success.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// A stable name for the cause, such as `no-time-lock` or `overflow`.
    pub error: String,
    /// The cause, for people.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retry: bool,
    /// If an earlier sending of a refused input may count: what to ask for its fate with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Box<Receipt>>,
    /// If a total's season is over: the station's season.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub season: Option<u32>,
    /// With that: the tally with which the total's season ended, if the station knows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted: Option<u32>,
    /// If a total does not allow for an addition or a correction: what the tally holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tally: Option<u32>,
    /// With that: the [revision](crate::Total::revision) of a total that counts on from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u32>,
    /// If a key has no date and may have been counted: what to send it with if it is new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resend: Option<Box<Resend>>,
}

/// Why a request has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was sent.
    #[error("cannot reach a station at {socket}: {cause}")]
    Unreachable {
        /// Where it should listen.
        socket: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The station died or stalled. It may have acted on the request.
    #[error("the station did not answer: {0}")]
    NoAnswer(io::Error),
    /// The station said no.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// The answer is not this API's.
    #[error("the station's answer is malformed: {0}")]
    Malformed(String),
}

impl Error {
    /// Whether no station listens there.
    pub fn is_down(&self) -> bool {
        use std::io::ErrorKind::{ConnectionRefused, NotFound};
        matches!(self, Error::Unreachable { cause, .. } if matches!(cause.kind(), NotFound | ConnectionRefused))
    }

    /// Whether the station may have carried out the request all the same.
    pub fn may_have_acted(&self) -> bool {
        match self {
            Error::Unreachable { .. } => false,
            Error::NoAnswer(_) | Error::Malformed(_) => true,
            Error::Refused(problem) => problem.error == "not-saved",
        }
    }

    /// Whether the same request may succeed later. Send a submission again only with its key.
    pub fn is_temporary(&self) -> bool {
        match self {
            Error::Unreachable { cause, .. } => cause.kind() != io::ErrorKind::PermissionDenied,
            Error::NoAnswer(_) => true,
            Error::Refused(problem) => problem.retry,
            Error::Malformed(_) => false,
        }
    }
}
