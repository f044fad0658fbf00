//! Records for base camp, a rover's condition, and the windows that a gateway reads.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use quiet_mesh_core::Run;
use quiet_mesh_core::reports::{Acknowledgement, Form, RecordFate};
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Client, Error};

/// What a client hands its rover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewRecord {
    /// Its name at base camp. The same key and data are one record, however often they are sent.
    pub key: Option<String>,
    /// Up to 64 KiB.
    #[serde(serialize_with = "encode", deserialize_with = "decode")]
    pub data: Vec<u8>,
}

/// How a record stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordReport {
    /// Its key.
    pub key: String,
    /// The length of its data.
    pub bytes: usize,
    /// Whether base camp has it.
    pub fate: RecordFate,
    /// Whether the rover had it before this request.
    pub repeat: bool,
}

/// What a rover's own software knows of it: degrees or metres, a battery's percentage, or both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct NewCondition {
    pub lat: Option<f64>,
    pub lon: Option<f64>,
    pub x_m: Option<f64>,
    pub y_m: Option<f64>,
    pub battery: Option<u8>,
}

/// A rover's part in the reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reporting {
    /// Its room for records in each window.
    pub bytes: usize,
    /// The records that base camp is not known to have.
    pub waiting: usize,
    /// The bytes of their data.
    pub waiting_bytes: usize,
    /// The latest run whose report base camp has answered, since the station started.
    pub last_heard_run: Option<Run>,
}

/// What a station has heard for its gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Windows {
    /// The public key that the reports are sealed to.
    #[serde(serialize_with = "encode", deserialize_with = "decode")]
    pub camp: [u8; 32],
    /// The oldest first.
    pub windows: Vec<Window>,
    /// The run of the last window that the station has had no room to keep, since it started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Run>,
}

/// One run's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// That run.
    pub run: Run,
    /// They are sealed, and in no rover's order.
    #[serde(serialize_with = "encode_each", deserialize_with = "decode_each")]
    pub reports: Vec<Vec<u8>>,
    /// What it takes to open and answer them.
    pub form: Form,
}

fn encode<S: Serializer>(bytes: &impl AsRef<[u8]>, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&BASE64_STANDARD.encode(bytes))
}

fn encode_each<S: Serializer>(all: &[Vec<u8>], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(all.iter().map(|it| BASE64_STANDARD.encode(it)))
}

fn decode<'a, D: Deserializer<'a>, T: TryFrom<Vec<u8>>>(from: D) -> Result<T, D::Error> {
    // The `base64` command breaks its lines.
    let text = String::deserialize(from)?.replace(['\n', '\r'], "");
    let bytes = BASE64_STANDARD.decode(text);
    let bytes = bytes.map_err(|why| D::Error::custom(format!("it is not base64: {why}")))?;
    (bytes.try_into()).map_err(|_| D::Error::custom("it has the wrong length"))
}

fn decode_each<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Vec<u8>>, D::Error> {
    let decode = |text| {
        BASE64_STANDARD
            .decode::<String>(text)
            .map_err(D::Error::custom)
    };
    Vec::deserialize(from)?.into_iter().map(decode).collect()
}

impl Client {
    /// Hands in a record. The answer comes once the disk has it, and then as soon as it is delivered or `wait` has
    /// passed. It is always safe to repeat.
    pub fn send_record(&self, record: &NewRecord, wait: Duration) -> Result<RecordReport, Error> {
        self.post_waiting("/v1/records?", record, wait)?.finish()
    }

    /// How the record with this `key` stands, as soon as it no longer waits or after `wait`.
    pub fn record(&self, key: &str, wait: Duration) -> Result<RecordReport, Error> {
        let key = String::from_iter(form_urlencoded::byte_serialize(key.as_bytes()));
        (self.get_waiting(&format!("/v1/records?key={key}&"), wait)?).finish()
    }

    /// Tells the rover what to report.
    pub fn set_condition(&self, condition: &NewCondition) -> Result<(), Error> {
        (self
            .post::<IgnoredAny>("/v1/condition", condition)?
            .finish())
        .map(drop)
    }

    /// The next few windows from that of run `from` on, as soon as there is one or after `wait`. A station keeps
    /// them once it has been asked.
    pub fn reports(&self, from: Run, wait: Duration) -> Result<Windows, Error> {
        (self.get_waiting(&format!("/v1/reports?from={from}&"), wait)?).finish()
    }

    /// Has the station send a gateway's answers in the next window.
    pub fn acknowledge(&self, acknowledgement: &Acknowledgement) -> Result<(), Error> {
        let answer = self.post::<IgnoredAny>("/v1/reports/acknowledgement", acknowledgement)?;
        answer.finish().map(drop)
    }
}
