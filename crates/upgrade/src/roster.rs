//! Makes a link of the chain out of a roster of formats 1 to 3.
//!
//! Such a roster listed every earlier one whose quorum it needed, even those that were taken back. It now
//! is its own floor, with a quorum so large that it includes all of theirs.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use quiet_mesh_core::{Catalog, Choices, Class, ScheduleKind, StationId, quorum_of};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::{period, stored_class};

/// Marks a class whose runs have had room for a state and the widest entry from the start.
pub(crate) const FULL_ROOM: &str = "full_room";

const DROPPED: &str =
    "decoys earlier old_quorums supersedes_oldest taken_back has_taken_back old_calendar spent_air";

const NOT_IN_A_LEDGER: &str =
    "leaves replaced replaced_before_retiring just_moved reached guessed_votes is_unlinked";

/// What an earlier release hid a fleet with, and this one does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LostCover {
    /// Stations that sent only cover.
    Decoys,
    /// A plan of where each rover would be.
    PlannedPlaces,
    /// A fence in which rovers found their cells by their own fixes.
    Fence,
}

/// The keys that do not carry over as they are.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Roster {
    format: u32,
    epoch: u32,
    class: Map<String, Value>,
    algorithms: Vec<String>,
    decoys: Vec<StationId>,
    relays: Vec<StationId>,
    retired: Vec<StationId>,
    joined: BTreeMap<StationId, u32>,
    old_quorums: Vec<(u32, usize)>,
    taken_back: Vec<TakenBack>,
    has_taken_back: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TakenBack {
    epoch: u32,
    quorum: usize,
    /// The later roster's rovers that had no vote in it, though their hardware is older.
    voteless: Vec<StationId>,
    is_guess: bool,
}

impl LostCover {
    /// What the manual called it.
    pub fn name(self) -> &'static str {
        match self {
            LostCover::Decoys => "decoys",
            LostCover::PlannedPlaces => "planned places",
            LostCover::Fence => "a fence of the old kind",
        }
    }
}

/// A roster of any format, with today's keys.
pub fn convert_roster(json: Value, catalog: &Catalog) -> Result<Value> {
    with_timetable(with_ledger(with_floor(json, catalog)?)?)
}

fn with_timetable(mut json: Value) -> Result<Value> {
    if let Some(choices) = json.pointer_mut("/class/timetable/choices")
        && choices["revision"] != Choices::REVISION
    {
        choices.take();
    }
    let mut class = stored_class::deserialize(&json["class"]).context("its class is damaged")?;
    period::state_timetable(&mut class);
    json["class"] = stored_class::serialize(&class, serde_json::value::Serializer)?;
    Ok(json)
}

fn with_floor(mut json: Value, catalog: &Catalog) -> Result<Value> {
    if json.get("floor").is_some() {
        return Ok(json);
    }
    let mut old = Roster::deserialize(&json)?;
    let keys = json.as_object_mut().context("it is no roster")?;
    keys.retain(|key, _| DROPPED.split(' ').all(|it| it != key));
    // No release had both. A decoy keeps its id and its folder, as a relay of the next fence.
    old.relays.extend(&old.decoys);
    let class = old.class(catalog)?;
    json["floor"] = json!({ "epoch": old.epoch, "quorum": old.floor_quorum(class.stations) });
    json["has_unknown_past"] = old.has_taken_back.into();
    json["lost_cover"] = json!(old.lost_cover());
    json["relays"] = old.relays.into();
    json["retired"] = old.retired.into();
    json["class"] = json!(class);
    Ok(json)
}

/// Up to 0.14.0 the record of the key tree lay among a roster's own keys, beside notes for taking epochs back.
fn with_ledger(mut json: Value) -> Result<Value> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Hardware {
        leaves: Vec<u16>,
        joined: BTreeMap<StationId, u32>,
        replaced: Vec<StationId>,
        replaced_before_retiring: BTreeMap<StationId, u32>,
    }
    if json.get("ledger").is_some() {
        return Ok(json);
    }
    let old = Hardware::deserialize(&json)?;
    let rows = old.leaves.chunk_by(|a, b| a + 1 == *b);
    let mut replaced = old.replaced_before_retiring;
    replaced.extend((old.replaced.iter()).filter_map(|id| Some((*id, *old.joined.get(id)?))));
    let leaves = Vec::from_iter(rows.map(|it| (it[0], it.len())));
    let mut ledger = json!({ "leaves": leaves, "replaced": replaced });
    let keys = json.as_object_mut().context("it is no roster")?;
    for key in ["leaves_given", "readers", "moved"] {
        keys.remove(key).into_iter().for_each(|it| ledger[key] = it);
    }
    keys.retain(|key, _| NOT_IN_A_LEDGER.split(' ').all(|it| it != key));
    json["ledger"] = ledger;
    Ok(json)
}

impl Roster {
    /// A key that it lacks takes the default, and its runs start as often as they did.
    fn class(&self, catalog: &Catalog) -> Result<Class> {
        let mut class = json!(Class::new(1, 1, 1, 1));
        for (key, value) in &self.class {
            class[key] = value.clone();
        }
        class["fence"] = Value::Null;
        let mut class = Class::deserialize(class)?;
        let algorithm = (catalog.resolve(&self.algorithms).ok()).filter(|_| self.format < 3);
        if class.schedule == ScheduleKind::Cells {
            algorithm.inspect(|it| class.fit(&**it));
            period::keep_in_silence(&mut class);
            return Ok(class);
        }
        if !self.class.contains_key("save_ms") {
            period::keep(&mut class);
        } else if !self.class.contains_key(FULL_ROOM) {
            period::keep_alone(&mut class);
        }
        if let Some(algorithm) = algorithm {
            class.fit(&*algorithm);
            if class.validate().is_ok() {
                period::shorten(&mut class);
            }
        }
        Ok(class)
    }

    fn floor_quorum(&self, stations: usize) -> usize {
        let is_rover = |id: &StationId| !self.retired.contains(id) && !self.relays.contains(id);
        let rovers = Vec::from_iter((0..stations as StationId).filter(is_rover));
        let needed = |epoch: u32, quorum: usize, voteless: &[StationId]| {
            let had_none =
                |id: &&StationId| self.joined.get(id) > Some(&epoch) || voteless.contains(id);
            quorum + rovers.iter().filter(had_none).count()
        };
        let old = self.old_quorums.iter().map(|it| needed(it.0, it.1, &[]));
        let taken_back =
            (self.taken_back.iter()).map(|it| needed(it.epoch, it.quorum, &it.voteless));
        (old.chain(taken_back)
            .fold(quorum_of(rovers.len()), usize::max))
        .min(rovers.len())
    }

    fn lost_cover(&self) -> Option<LostCover> {
        let is_planned = self.class.get("planned") == Some(&Value::Bool(true));
        let decoys = (!self.decoys.is_empty()).then_some(LostCover::Decoys);
        let fence =
            (self.class.get("schedule") == Some(&json!("cells"))).then_some(LostCover::Fence);
        decoys
            .or(is_planned.then_some(LostCover::PlannedPlaces))
            .or(fence)
    }
}
