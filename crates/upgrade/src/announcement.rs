//! Reads announcements of layouts 2 to 4.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Broadcast, Catalog, Class, Field, Role, Run, StationId};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::convert_roster;
use crate::roster::{FULL_ROOM, TakenBack};

/// Layout 2 ends before `taken_back`, and layout 3 before `kept_fields`.
#[derive(Deserialize)]
struct Layout4<Patch> {
    epoch: u32,
    issued_ms: u64,
    first_run: Run,
    season: u32,
    shift_ns: i64,
    key_id: String,
    class: Class,
    algorithms: Vec<String>,
    /// Each role and epoch of joining, with the number of ids in a row that have them.
    stations: Vec<((Role, u32), usize)>,
    old_quorums: Vec<(u32, usize)>,
    terrain_id: [u8; 8],
    terrain_patch: Option<Patch>,
    secrets: Broadcast,
    taken_back: Option<Vec<TakenBack>>,
    plain_fields: Vec<String>,
    kept_fields: Vec<Field>,
}

/// An announcement's key id, its terrain's id and patch, and its secrets.
pub type Cargo<Patch> = (String, [u8; 8], Option<Patch>, Broadcast);

/// Today's roster of the `signed` part of an announcement, and the rest of that.
pub fn convert_announcement<Patch: DeserializeOwned>(
    signed: &[u8],
) -> Result<(Value, Cargo<Patch>)> {
    let [layout @ 2..=4, content @ ..] = signed else {
        bail!("another release of this program made it");
    };
    // Only a fence's bytes have changed.
    let old = postcard::from_bytes::<Layout4<Patch>>(&[content, &[0; 3]].concat()).ok();
    let old = old.filter(|it| it.class.fence.is_none()).context(
        "its fence is of the old kind: lay it again with `plan`, and carry the next epoch by hand",
    )?;
    let stations = (old.stations.iter()).flat_map(|&(it, count)| std::iter::repeat_n(it, count));
    let stations = (0 as StationId..).zip(stations);
    let with = |role| Vec::from_iter(stations.clone().filter(|it| it.1.0 == role).map(|it| it.0));
    let joined = stations.clone().map(|(id, it)| (id, it.1));
    let mut roster = json!({
        "format": 3, "epoch": old.epoch, "issued_ms": old.issued_ms, "first_run": old.first_run,
        "season": old.season, "shift_ns": old.shift_ns, "class": old.class, "algorithms": old.algorithms,
        "plain_fields": old.plain_fields, "kept_fields": old.kept_fields,
        "relays": with(Role::Relay), "retired": with(Role::Retired),
        "joined": BTreeMap::from_iter(joined.filter(|it| it.1 > 0)), "old_quorums": old.old_quorums,
        "has_taken_back": old.taken_back.is_some(), "taken_back": old.taken_back.unwrap_or_default(),
    });
    if *layout > 2 {
        roster["class"][FULL_ROOM] = true.into();
    }
    let cargo = (old.key_id, old.terrain_id, old.terrain_patch, old.secrets);
    Ok((convert_roster(roster, &Catalog::default())?, cargo))
}

#[test]
fn layout_3_reads_as_layout_2_with_what_it_added() {
    let second = include_bytes!("../tests/announcement-of-0.3.0");
    let taken_back = Some(vec![(0u32, 5usize, vec![0u16], false)]);
    let third = postcard::to_extend(
        &(taken_back, vec!["priority"]),
        [&[3], &second[1..]].concat(),
    );
    let [second, third] =
        [second, &third.unwrap()[..]].map(|it| convert_announcement::<()>(it).unwrap().0);
    assert_eq!(
        [&third["epoch"], &third["joined"]],
        [&json!(1), &json!({ "3": 1 })]
    );
    assert_eq!(third["plain_fields"], json!(["priority"]));
    assert!(third["floor"]["quorum"].as_u64() > second["floor"]["quorum"].as_u64());
}
