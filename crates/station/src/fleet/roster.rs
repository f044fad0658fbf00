use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::{
    Algorithm, Calendar, Catalog, Class, Fence, FenceMap, Field, Fleet, FoundTurns, Leaf,
    OldRoster, Origin, Role, Run, ScheduleKind, Serial, StationId, Timing, find_station,
};
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};

use super::identity::FORMAT;
use super::taken_back::TakenBack;
use super::{OperatorFolder, released_period};

/// The bits of a [`Serial`] that hold the time at which its epoch was made. The rest hold its number.
const ISSUED_BITS: u32 = 44;
pub(super) const MAX_EPOCH: u32 = (Serial::MAX >> ISSUED_BITS) as u32;

/// Orders epochs as they were made. Numbers alone do not, since 0.3.0 gave some twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Made {
    issued_ms: u64,
    pub epoch: u32,
}

/// Who is in a fleet during one epoch, and what it computes. It holds no key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The version of this layout, and of the files beside it in a station's folder.
    pub(crate) format: u32,
    /// Names the fleet through all its epochs. Provisioning gives a new fleet one.
    pub fleet_id: Option<String>,
    /// The key id of the last epoch that was carried by hand. Those announced since share it.
    pub(crate) lineage: Option<String>,
    /// The epoch, from 0. No number is given twice, so one that was taken back is skipped.
    pub epoch: u32,
    /// The first run that this epoch plays.
    pub first_run: Run,
    /// When the epoch was made, in ms since 1970, and always later than the one before it.
    #[serde(default)]
    pub(crate) issued_ms: u64,
    /// The season, from 0.
    #[serde(default)]
    pub season: u32,
    /// Run `r` starts `r` periods and this long after the fleet's run 0 did. A new timing or fence moves it.
    #[serde(default)]
    pub shift_ns: i64,
    /// The public class.
    #[serde(
        serialize_with = "marked_class",
        deserialize_with = "class_of_any_release"
    )]
    pub class: Class,
    /// The names of the algorithms that every run computes.
    pub algorithms: Vec<String>,
    /// The fields that an algorithm added since would make optional. They stay as stores hold them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub plain_fields: Vec<String>,
    /// The fields that only an epoch which was taken back has used. They keep their inputs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_fields: Vec<Field>,
    /// Formats 1 and 2 had decoys, whose ids these are. They count as retired.
    #[serde(default, skip_serializing)]
    pub(crate) decoys: Vec<StationId>,
    /// The relays' ids, in ascending order.
    #[serde(default)]
    pub relays: Vec<StationId>,
    /// The fence, on cells. It has a file of its own.
    #[serde(skip)]
    pub fence: Option<Fence>,
    /// The epoch in which each station's hardware joined, unless that was the first.
    #[serde(default)]
    pub joined: BTreeMap<StationId, u32>,
    /// The earlier epochs that may have committed the latest run, each with its quorum.
    #[serde(default)]
    pub(crate) old_quorums: Vec<(u32, usize)>,
    /// Whether the first of those may not have begun. It is then one that needed no old quorum.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) supersedes_oldest: bool,
    /// The epochs that were taken back, and may have committed the latest run all the same.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) taken_back: Vec<TakenBack>,
    /// Whether any epoch ever was, so that a store may have fields which no algorithm has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_taken_back: bool,
    /// The ids that no station holds any more, in ascending order.
    pub retired: Vec<StationId>,
    /// The ids whose hardware took the place of other hardware, in this epoch or an earlier one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<StationId>,
    /// Those that have been retired since, each with the epoch in which that hardware had joined.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) replaced_before_retiring: BTreeMap<StationId, u32>,
    /// Where the ground's x = 0, y = 0 is, for stations that take fixes in degrees.
    pub origin: Option<Origin>,
    /// The stations' names by id, or none at all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<Option<String>>,
    /// The stations' places in the key tree by id, or none while each is at its id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) leaves: Vec<Leaf>,
    /// No leaf below this one is given again, whether or not a station has it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) leaves_given: Leaf,
    /// If a station may lack this terrain, the ids whose places in the fence it may lack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) moved: Option<BTreeSet<StationId>>,
    /// The calendar until this epoch, if it brings a new period.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) old_calendar: Option<Calendar>,
    /// The calendars of other epochs that a station may still keep, from the oldest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) spent_air: Vec<Calendar>,
    /// Format 2 listed epochs here whose quorums all meet this one's.
    #[serde(default, skip_serializing, rename = "earlier")]
    pub(super) _earlier: IgnoredAny,
    /// Tells the operator key from any other, and gives nothing of it away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) operator_key_id: Option<String>,
    /// Whether this roster is of format 1, for a fleet with planned places.
    #[serde(skip)]
    pub(crate) had_planned_places: bool,
    /// Whether its calendar is yet to be [fitted](Self::keep_numbers_rising) to the runs of 0.4.0.
    #[serde(skip)]
    pub(super) had_short_runs: bool,
    /// Whether the station was told that the others have begun it, after it had been given a later one.
    #[serde(skip)]
    pub(super) has_begun: bool,
}

impl Roster {
    /// The first epoch of a fleet with one role for each station of `class`.
    pub fn new(class: Class, roles: &[Role], algorithms: Vec<String>) -> Self {
        let with = |role| (0..).zip(roles).filter(move |&(_, &it)| it == role);
        Roster {
            format: FORMAT,
            fleet_id: None,
            lineage: None,
            epoch: 0,
            first_run: 0,
            class,
            algorithms,
            plain_fields: Vec::new(),
            kept_fields: Vec::new(),
            decoys: Vec::new(),
            retired: with(Role::Retired).map(|(id, _)| id).collect(),
            replaced: Vec::new(),
            replaced_before_retiring: BTreeMap::new(),
            origin: None,
            names: Vec::new(),
            leaves: Vec::new(),
            issued_ms: 0,
            season: 0,
            shift_ns: 0,
            relays: with(Role::Relay).map(|(id, _)| id).collect(),
            fence: None,
            joined: BTreeMap::new(),
            old_quorums: Vec::new(),
            supersedes_oldest: false,
            taken_back: Vec::new(),
            has_taken_back: false,
            leaves_given: 0,
            moved: None,
            old_calendar: None,
            spent_air: Vec::new(),
            _earlier: IgnoredAny,
            operator_key_id: None,
            had_planned_places: false,
            had_short_runs: false,
            has_begun: false,
        }
    }

    /// Gives the stations their names, by id.
    #[must_use]
    pub fn named(mut self, names: impl IntoIterator<Item = Option<String>>) -> Self {
        self.names = names.into_iter().collect();
        if self.names.iter().all(Option::is_none) {
            self.names.clear();
        }
        self
    }

    /// Has the fleet play cells inside `fence`.
    pub fn fenced(mut self, mut fence: Fence) -> Result<Self> {
        fence.relays.sort_by_key(|relay| relay.id);
        self.fence = Some(fence);
        self.class.schedule = ScheduleKind::Cells;
        self.class.fence = self
            .map_fence(None)?
            .map(|map| map.shape_among(&self.roles()));
        Ok(self)
    }

    /// Reads the `roster.json` that provisioning wrote, at `path` or in the folder `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(OperatorFolder::open(path)?.roster)
    }

    /// The one station that has this name or id. `name:` or `id:` before it says which.
    pub fn find(&self, station: &str) -> Result<StationId> {
        let stations = self.ids().map(|id| (id, self.name(id)));
        find_station(station, stations).with_context(|| format!("in epoch {}", self.epoch))
    }

    /// A station's id, and its name if it has one.
    pub fn describe(&self, id: StationId) -> String {
        match self.name(id) {
            Some(name) => format!("station {id} (named {name:?})"),
            None => format!("station {id}"),
        }
    }

    /// Every id, retired ones included.
    pub fn ids(&self) -> std::ops::Range<StationId> {
        0..self.class.stations as StationId
    }

    /// What `id` is for.
    pub fn role(&self, id: StationId) -> Role {
        if self.retired.binary_search(&id).is_ok() || self.decoys.binary_search(&id).is_ok() {
            Role::Retired
        } else if self.relays.binary_search(&id).is_ok() {
            Role::Relay
        } else {
            Role::Rover
        }
    }

    /// What the operator calls `id`.
    pub fn name(&self, id: StationId) -> Option<&str> {
        self.names.get(usize::from(id))?.as_deref()
    }

    /// The fleet, with its algorithms from `catalog`.
    pub fn fleet(&self, catalog: &Catalog) -> Result<Arc<Fleet>> {
        self.fleet_recalling(catalog, None)
    }

    pub(super) fn algorithm(&self, catalog: &Catalog) -> Result<Arc<dyn Algorithm>> {
        Ok(catalog.resolve_keeping(&self.algorithms, &self.plain_fields, &self.kept_fields)?)
    }

    pub(super) fn fleet_recalling(
        &self,
        catalog: &Catalog,
        turns: Option<FoundTurns>,
    ) -> Result<Arc<Fleet>> {
        let algorithm = self.algorithm(catalog)?;
        let mut class = self.class.clone();
        if self.format < FORMAT {
            class.fit(&*algorithm);
            if class.validate().is_ok() {
                released_period::shorten(&mut class);
            }
        }
        let fleet = match self.map_fence(turns)? {
            Some(map) => Fleet::fenced(class, self.epoch, self.roles(), algorithm, map.into()),
            None => Fleet::new(class, self.epoch, self.roles(), algorithm),
        };
        let old_roster = |(epoch, quorum)| OldRoster {
            epoch,
            quorum,
            voters: self.rovers_since(epoch).collect(),
        };
        let old_rosters = self.old_quorums.iter().copied().map(old_roster).collect();
        let taken_back = |it: &TakenBack| OldRoster {
            epoch: it.epoch,
            quorum: it.quorum,
            voters: self.voters_of(it).collect(),
        };
        let taken_back = self.taken_back.iter().map(taken_back).collect();
        let fleet = fleet?.following(old_rosters, self.season);
        let fleet = fleet.with_hardware(self.joined.clone());
        Ok(match self.has_taken_back {
            true => fleet.taking_back(taken_back),
            false => fleet,
        })
    }

    /// What an earlier release hid this fleet with, if this one no longer has it.
    pub fn lost_cover(&self) -> Option<&'static str> {
        let decoys = (!self.decoys.is_empty()).then_some("decoys");
        decoys.or(self.had_planned_places.then_some("planned places"))
    }

    /// Whether the hardware that is station `id` was that in `epoch` already.
    pub fn has_stayed_since(&self, epoch: u32, id: StationId) -> bool {
        self.role(id) != Role::Retired && self.joined.get(&id).is_none_or(|&it| it <= epoch)
    }

    pub(super) fn rovers_since(&self, epoch: u32) -> impl Iterator<Item = StationId> {
        (self.ids())
            .filter(move |&id| self.role(id) == Role::Rover && self.has_stayed_since(epoch, id))
    }

    pub(super) fn has(&self, id: StationId) -> bool {
        self.ids().contains(&id)
    }

    pub(super) fn made(&self) -> Made {
        let (issued_ms, epoch) = (self.issued_ms, self.epoch);
        Made { issued_ms, epoch }
    }

    pub(super) fn calendar(&self) -> Calendar {
        Calendar::new(&Timing::of(&self.class), self.shift_ns)
    }

    pub(super) fn start_ns(&self, run: Run) -> i128 {
        let since_ns = i128::from(run) * i128::from(Timing::of(&self.class).period_ns);
        i128::from(self.shift_ns) + since_ns
    }

    pub(super) fn serial(&self) -> Serial {
        serial(self.epoch, self.issued_ms)
    }

    pub(super) fn map_fence(&self, turns: Option<FoundTurns>) -> Result<Option<FenceMap>> {
        let map = |fence| FenceMap::recalling(fence, self.class.radio.turnaround_slots, turns);
        Ok(self.fence.clone().map(map).transpose()?)
    }

    pub(super) fn roles(&self) -> Vec<Role> {
        self.ids().map(|id| self.role(id)).collect()
    }

    /// The same less what only the operator needs.
    pub(super) fn for_stations(&self) -> Self {
        Roster {
            names: Vec::new(),
            leaves: Vec::new(),
            leaves_given: 0,
            replaced: Vec::new(),
            replaced_before_retiring: BTreeMap::new(),
            moved: None,
            old_calendar: None,
            spent_air: Vec::new(),
            operator_key_id: None,
            ..self.clone()
        }
    }

    pub(super) fn leaf(&self, id: StationId) -> Leaf {
        self.leaves.get(usize::from(id)).copied().unwrap_or(id)
    }

    /// Leaves are given in order, and this is the next.
    pub(super) fn unused_leaf(&self) -> Leaf {
        let after = |id| self.leaf(id) + 1;
        self.ids().map(after).fold(self.leaves_given, Leaf::max)
    }

    /// The leaves that were given to hardware which is no longer a station.
    pub(super) fn revoked_leaves(&self) -> Vec<Leaf> {
        let active = self.ids().filter(|&id| self.role(id) != Role::Retired);
        let held: BTreeSet<_> = active.map(|id| self.leaf(id)).collect();
        let given = 0..self.unused_leaf();
        given.filter(|leaf| !held.contains(leaf)).collect()
    }
}

/// Of two epochs with one number, the one that was made later supersedes.
pub(super) fn serial(epoch: u32, issued_ms: u64) -> Serial {
    (Serial::from(epoch) << ISSUED_BITS) | (issued_ms % (1 << ISSUED_BITS))
}

fn is_zero(leaf: &Leaf) -> bool {
    *leaf == 0
}

/// Marks a class whose runs have had room for a state and the widest entry from the start.
const FULL_ROOM: &str = "full_room";

/// Whether a release before 0.4.0 wrote this roster.
pub(super) fn had_short_runs(roster: &Value) -> bool {
    roster["class"].get(FULL_ROOM).is_none()
}

fn marked_class<S: Serializer>(class: &Class, to: S) -> Result<S::Ok, S::Error> {
    let mut class = serde_json::json!(class);
    class[FULL_ROOM] = true.into();
    class.serialize(to)
}

/// An identity outlives releases, so a key that its class lacks takes the default.
fn class_of_any_release<'de, D: Deserializer<'de>>(from: D) -> Result<Class, D::Error> {
    let mut class = serde_json::to_value(Class::new(1, 1, 1, 1)).map_err(Error::custom)?;
    let stored = Map::deserialize(from)?;
    let is_released = !stored.contains_key("save_ms");
    let had_full_room = stored.contains_key(FULL_ROOM);
    for (key, value) in stored {
        class[key] = value;
    }
    let mut class = Class::deserialize::<Value>(class).map_err(Error::custom)?;
    if is_released {
        released_period::keep(&mut class);
    } else if !had_full_room {
        released_period::keep_alone(&mut class);
    }
    Ok(class)
}
