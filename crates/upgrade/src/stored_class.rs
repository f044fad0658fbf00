//! A class as a roster's JSON has it, for `#[serde(with)]`: its keys, and the `timetable` that it states.

use quiet_mesh_core::{Class, Stated};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(flatten)]
    keys: Class,
    timetable: Option<Stated>,
}

/// Writes it.
pub fn serialize<S: Serializer>(class: &Class, to: S) -> Result<S::Ok, S::Error> {
    let (keys, timetable) = (class.clone(), class.stated);
    Stored { keys, timetable }.serialize(to)
}

/// Reads it.
pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Class, D::Error> {
    let Stored { keys, timetable } = Stored::deserialize(from)?;
    Ok(Class {
        stated: timetable,
        ..keys
    })
}
