//! What a sender publishes: the body of an input or an order, and the fields that are only for the gateway.

use std::fmt;

use serde::de::value::MapDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// The fields that no station sees.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub(crate) struct Envelope {
    /// The fleet that it is for, and whose runs its dates count.
    pub fleet: Option<String>,
    /// The readings that waited at the gateway when it was dated.
    #[serde(default)]
    pub after: Vec<String>,
    /// The process that gave that date.
    pub gateway: Option<String>,
    /// Who numbers it, and its number.
    pub sender: Option<String>,
    pub seq: Option<u64>,
}

const ENVELOPE: [&str; 5] = ["fleet", "after", "gateway", "sender", "seq"];

/// An object's fields as they came, so that one that comes twice is an error.
#[derive(Default)]
pub(crate) struct Fields(Vec<(String, Value)>);

impl Fields {
    pub fn envelope(&self) -> Result<Envelope, String> {
        let envelope: Envelope = self.read(true)?;
        match (&envelope.sender, envelope.seq) {
            (None, None) => Ok(envelope),
            (Some(name), Some(1..)) if is_sender(name) => Ok(envelope),
            _ => Err(format!(
                "`sender` is 1 to {MAX_SENDER_BYTES} letters, digits, - and _, and goes with a `seq` from 1 on"
            )),
        }
    }

    pub fn body<T: DeserializeOwned>(&self) -> Result<T, String> {
        self.read(false)
    }

    fn read<T: DeserializeOwned>(&self, is_envelope: bool) -> Result<T, String> {
        let fields = (self.0.iter()).filter(|(name, _)| ENVELOPE.contains(&&**name) == is_envelope);
        let fields = MapDeserializer::<_, serde_json::Error>::new(fields.cloned());
        serde_path_to_error::deserialize(fields).map_err(|it| it.to_string())
    }
}

const MAX_SENDER_BYTES: usize = 64;

/// Whether a `name` can be one level of a topic on any broker.
pub(crate) fn is_sender(name: &str) -> bool {
    (1..=MAX_SENDER_BYTES).contains(&name.len())
        && (name.bytes()).all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
}

/// A message's sender and `seq`. One that is refused has come too.
pub(crate) fn number_of(message: &[u8]) -> Option<(String, u64)> {
    let envelope = serde_json::from_slice::<Fields>(message)
        .ok()?
        .envelope()
        .ok()?;
    envelope.sender.zip(envelope.seq)
}

/// Whether a message only asks for a fresh date.
pub(crate) fn asks_for_date(message: &[u8]) -> bool {
    serde_json::from_slice::<Value>(message)
        .is_ok_and(|it| it == serde_json::json!({"ask": "date"}))
}

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Fields::default())
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}
