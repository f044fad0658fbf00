use alloc::string::String;

use serde::{Deserialize, Serialize};

/// A station's place on the roster, from 0.
pub type StationId = u16;

/// The largest roster.
pub const MAX_STATIONS: usize = 20_000;

/// What a roster place is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Enters an input, relays and votes.
    Rover,
    /// Held by a rover of an earlier epoch, so that the other ids keep their meaning.
    Retired,
    /// Stands at a public place in the fence, covers, and passes frames on. It has no input and
    /// no vote.
    Relay,
}

/// Text that does not mean exactly one station.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotOneStation {
    /// It means none.
    #[error("there is no station {0:?}")]
    Unknown(String),
    /// It means these two, at least.
    #[error("{0:?} could be station {1} or station {2}: write id:{1} or id:{2}")]
    Ambiguous(String, StationId, StationId),
}

/// The one of `stations` whose id or name is `text`. `#7` and `id:7` are always an id, and `name:7`
/// is always a name.
pub fn find_station<'a>(
    text: &str,
    stations: impl IntoIterator<Item = (StationId, Option<&'a str>)>,
) -> Result<StationId, NotOneStation> {
    let marked = text.strip_prefix('#').or(text.strip_prefix("id:"));
    let (id, name) = match (marked.map(str::parse::<u64>), text.strip_prefix("name:")) {
        (Some(Ok(id)), _) => (Some(id), None),
        (_, Some(name)) => (None, Some(name)),
        _ => (text.parse().ok(), Some(text)),
    };
    let mut meant = (stations.into_iter())
        .filter(|it| Some(it.0.into()) == id || name.is_some() && it.1 == name);
    match (meant.next(), meant.next()) {
        (None, _) => Err(NotOneStation::Unknown(text.into())),
        (Some((id, _)), None) => Ok(id),
        (Some((one, _)), Some((other, _))) => {
            Err(NotOneStation::Ambiguous(text.into(), one, other))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_id_is_no_name_and_what_could_mean_two_stations_is_refused() {
        let names = ["Ada", "2", "700", "Bo", "Bo", "#0", "#x"];
        let find = |text| find_station(text, (0..).zip(names.map(Some))).ok();
        let found = [
            "Ada", "3", "700", "#2", "id:2", "name:2", "#0", "name:#0", "#x",
        ];
        assert_eq!(found.map(find), [0, 3, 2, 2, 2, 1, 0, 5, 6].map(Some));
        assert_eq!(["2", "Bo", "Cy", "#700", "7"].map(find), [None; 5]);
    }
}
