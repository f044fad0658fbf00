//! A class as a roster's JSON has it, for `#[serde(with)]`: its keys, and the `timetable` that it states.

use quiet_mesh_core::{Class, Stated};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(flatten)]
    keys: Class,
    timetable: Option<Stated>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reports: Option<usize>,
}

/// Writes it.
pub fn serialize<S: Serializer>(class: &Class, to: S) -> Result<S::Ok, S::Error> {
    let (keys, timetable) = (class.clone(), class.stated);
    let reports = Some(class.reports).filter(|&it| it > 0);
    Stored {
        keys,
        timetable,
        reports,
    }
    .serialize(to)
}

/// Reads it.
pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Class, D::Error> {
    let Stored {
        keys,
        timetable,
        reports,
    } = Stored::deserialize(from)?;
    Ok(Class {
        stated: timetable,
        reports: reports.unwrap_or(0),
        ..keys
    })
}
