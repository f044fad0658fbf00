use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::chain::{Electorate, Epoch, Gap, Membership, Start};
use quiet_mesh_core::change::{Ancestors, Pending, Standing, Successor};
use quiet_mesh_core::fence::Fence;
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{
    Algorithm, Calendar, Catalog, Class, Field, Fleet, Leaf, Origin, Rest, Role, RowSize, Run,
    RunTimes, Salts, Serial, Site, StationId, TableHistory, Terrain, Timing, find_station,
    serial_of,
};
use quiet_mesh_upgrade::LostCover;
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;

/// The version of a roster and of an identity's files. Format 1 had no announcement keys and no site, and
/// format 2 no fence.
pub(super) const FORMAT: u32 = 4;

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
    /// The epoch, from 0. It is higher than its parent's. Only a rival may have the same.
    pub epoch: u32,
    /// The first run that this epoch may play. One that goes over the air also waits for a run to commit it.
    #[serde(rename = "first_run")]
    pub not_before: Run,
    /// See [`Successor::last_run`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_run: Option<Run>,
    /// When the epoch was made, in ms since 1970, and always later than the one before it.
    #[serde(default)]
    pub(crate) issued_ms: u64,
    /// The epochs that it descends from.
    #[serde(default, skip_serializing_if = "Ancestors::is_empty")]
    pub(crate) ancestors: Ancestors,
    /// If this is over 1, only the runs whose numbers it divides are played.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rest: u8,
    /// See [`Self::rests`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) rests: Vec<Rest>,
    /// Whether it shuts out hardware that was stolen, and so goes before a rival.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_theft: bool,
    /// Whether it gives the vote to those who are left, and takes force with no commit.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_forced: bool,
    /// The season, from 0.
    #[serde(default)]
    pub season: u32,
    /// Run `r` starts `r` periods and this long after the fleet's run 0 did. A new timing or fence moves it.
    #[serde(default)]
    pub shift_ns: i64,
    /// How long after the start of its period a run starts. Epochs change over between periods.
    #[serde(default)]
    pub(crate) offset_ns: i64,
    /// The public class, with its `timetable`.
    #[serde(with = "quiet_mesh_upgrade::stored_class")]
    pub class: Class,
    /// The names of the algorithms that every run computes.
    pub algorithms: Vec<String>,
    /// The fields that an algorithm added since would make optional. They stay as stores hold them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub plain_fields: Vec<String>,
    /// The fields of an epoch that an earlier release took back. They keep their inputs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_fields: Vec<Field>,
    /// The relays' ids, in ascending order.
    #[serde(default)]
    pub relays: Vec<StationId>,
    /// The fence, on cells. It has a file of its own.
    #[serde(skip)]
    pub fence: Option<Fence>,
    /// The epoch in which each station's hardware joined, unless that was the first.
    #[serde(default)]
    pub joined: BTreeMap<StationId, u32>,
    /// The epochs in which a fixed station had no vote, or an earlier release shut a rover out and let it in again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) gaps: BTreeMap<StationId, Gap>,
    /// The oldest voters that can still have the vote.
    pub floor: Electorate,
    /// Whether an epoch that is on no record may have begun, so that a store may have other fields.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) has_unknown_past: bool,
    /// The ids that no station holds any more, in ascending order.
    pub retired: Vec<StationId>,
    /// Where the ground's x = 0, y = 0 is, for stations that take fixes in degrees.
    pub origin: Option<Origin>,
    /// The stations' names by id, or none at all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<Option<String>>,
    /// The ids that may have had another name, each with the epoch that gave it the present one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) renamed: BTreeMap<StationId, u32>,
    /// What the next epoch is made from.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) ledger: Ledger,
    /// Those of its key tree.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) salts: Salts,
    /// What rovers need to open the rows that earlier epochs have sealed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) table_history: TableHistory,
    /// Whether every row of its season was sealed with a check.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) has_checked_rows: bool,
    /// Tells the operator key from any other, and gives nothing of it away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) operator_key_id: Option<String>,
    /// Whether its stations were given a ratchet with their last epoch by hand.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) has_ratchet: bool,
    /// And whether each rover was given a key for its reports.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) has_report_keys: bool,
    /// Base camp's public key, if the fleet has reports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camp: Option<[u8; 32]>,
    /// A fleet that has one is silent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) lost_cover: Option<LostCover>,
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
            not_before: 0,
            last_run: None,
            salts: Salts::default(),
            class,
            algorithms,
            plain_fields: Vec::new(),
            kept_fields: Vec::new(),
            retired: with(Role::Retired).map(|(id, _)| id).collect(),
            origin: None,
            names: Vec::new(),
            renamed: BTreeMap::new(),
            ledger: Ledger::default(),
            table_history: TableHistory::default(),
            has_checked_rows: false,
            issued_ms: 0,
            ancestors: Ancestors::default(),
            rest: 0,
            rests: Vec::new(),
            is_theft: false,
            is_forced: false,
            season: 0,
            shift_ns: 0,
            relays: with(Role::Relay).map(|(id, _)| id).collect(),
            fence: None,
            joined: BTreeMap::new(),
            gaps: BTreeMap::new(),
            floor: Epoch::first(0, roles, 0).floor,
            offset_ns: 0,
            has_unknown_past: false,
            operator_key_id: None,
            has_ratchet: false,
            has_report_keys: false,
            camp: None,
            lost_cover: None,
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
        fence.stations.sort_by_key(|it| it.id);
        self.class
            .set_fence(&*self.lay_out(&fence, None)?, &self.roles());
        self.fence = Some(fence);
        Ok(self)
    }

    /// The same for a new fleet, whose fixed stations have the vote from the start.
    pub fn first_fenced(self, fence: Fence) -> Result<Self> {
        let mut roster = self.fenced(fence)?;
        roster.floor = roster.link().electorate();
        Ok(roster)
    }

    /// The one station that has this name or id. `name:` or `id:` before it says which.
    pub fn find(&self, station: &str) -> Result<StationId> {
        let stations = self.ids().map(|id| (id, self.name(id)));
        let id =
            find_station(station, stations).with_context(|| format!("in epoch {}", self.epoch))?;
        ensure!(
            station.parse() != Ok(id) || !self.ledger.numbers_in_names.contains(&id),
            "{station:?} is an id, and also a name that these folders lack: write id:{id}, or the id of the station with that name"
        );
        Ok(id)
    }

    /// A station's id, and its name if it has one.
    pub fn describe(&self, id: StationId) -> String {
        match self.name(id) {
            Some(name) => format!("station {id} (named {name:?})"),
            None => format!("station {id}"),
        }
    }

    /// Every id, retired ones included.
    pub fn ids(&self) -> Range<StationId> {
        0..self.class.stations as StationId
    }

    /// What `id` is for.
    pub fn role(&self, id: StationId) -> Role {
        if self.retired.binary_search(&id).is_ok() {
            Role::Retired
        } else if self.relays.binary_search(&id).is_ok() {
            Role::Relay
        } else {
            Role::Rover
        }
    }

    /// Whether any hardware has the keys of `id`.
    pub fn is_active(&self, id: StationId) -> bool {
        self.has(id) && self.role(id) != Role::Retired
    }

    /// Whether that hardware took the place of one that was stolen, in the change that shut that out.
    pub fn has_spare(&self, id: StationId) -> bool {
        self.ledger.spares.contains(&id)
    }

    /// What the operator calls `id`.
    pub fn name(&self, id: StationId) -> Option<&str> {
        self.names.get(usize::from(id))?.as_deref()
    }

    pub(super) fn algorithm(&self, catalog: &Catalog) -> Result<Arc<dyn Algorithm>> {
        Ok(catalog.resolve_keeping(&self.algorithms, &self.plain_fields, &self.kept_fields)?)
    }

    /// The fleet, with its algorithms from `catalog`.
    pub fn fleet(&self, catalog: &Catalog) -> Result<Arc<Fleet>> {
        self.fleet_at(None, catalog)
    }

    /// The same for one `station`.
    pub(super) fn fleet_at(
        &self,
        station: Option<StationId>,
        catalog: &Catalog,
    ) -> Result<Arc<Fleet>> {
        let fence = self.fence.as_ref().map(|it| self.lay_out(it, station));
        let fleet = (self.charter()).fleet(self.algorithm(catalog)?, fence.transpose()?)?;
        Ok(fleet
            .with_table_history(self.table_history.clone())
            .with_checked_rows(self.has_checked_rows)
            .resting(self.rest, &self.rests()))
    }

    /// Works out [`Self::has_checked_rows`], once its timetable is stated. Rows with none may stay from an earlier
    /// release, or from a period that had no time for one, until their season ends.
    pub(super) fn note_checks(&mut self, parent: Option<&Roster>) {
        let has_no_old_rows = parent.map_or(self.epoch == 0, |it| {
            self.season > it.season || self.season == it.season && it.has_checked_rows
        });
        let fence = self.class.choices().fence;
        self.has_checked_rows =
            has_no_old_rows && fence.is_none_or(|it| it.row_size == RowSize::Full);
    }

    /// When the fleet has rested, as far as the operator could bound that. Up to 0.15.0 none was noted.
    pub(super) fn rests(&self) -> Vec<Rest> {
        let (from, every) = (self.not_before, self.rest.into());
        match self.rests.is_empty() && every > 1 {
            true => vec![Rest { from, every }],
            false => self.rests.clone(),
        }
    }

    /// All of it that bears on consensus.
    pub fn link(&self) -> Epoch {
        self.charter().link()
    }

    pub(super) fn terrain(&self, site: Option<&Site>) -> Terrain {
        let secret = [0; 32];
        Terrain {
            origin: self.origin,
            site: site.cloned().map(|site| Site { secret, ..site }),
            fence: self.fence.clone(),
        }
    }

    pub(super) fn membership(&self, id: StationId) -> Membership {
        Membership {
            since: self.joined_in(id),
            gap: self.gaps.get(&id).copied().unwrap_or_default(),
        }
    }

    /// The number and time of its first run.
    pub fn start(&self) -> Start {
        Start::new(
            self.not_before,
            self.shift_ns - self.offset_ns,
            self.class.period_ns(),
        )
    }

    /// What an earlier release hid this fleet with, if this one no longer has it.
    pub fn lost_cover(&self) -> Option<&'static str> {
        self.lost_cover.map(LostCover::name)
    }

    /// Whether the hardware that is station `id` was that in `epoch` already.
    pub fn has_stayed_since(&self, epoch: u32, id: StationId) -> bool {
        self.role(id) != Role::Retired && self.joined.get(&id).is_none_or(|&it| it <= epoch)
    }

    /// The ids whose hardware is new in this epoch.
    pub fn new_hardware(&self) -> Vec<StationId> {
        let new = self.joined.iter().filter(|it| *it.1 == self.epoch);
        new.map(|it| *it.0).collect()
    }

    /// Whether this is that epoch, or descends from it as far as its ancestors show.
    pub fn follows(&self, other: &Roster) -> bool {
        self.serial() == other.serial()
            || other.epoch < self.epoch && !self.ancestors.leave_out(other.serial())
    }

    /// Whether it was made on that very epoch.
    pub fn is_child_of(&self, other: &Roster) -> bool {
        self.ancestors == other.as_parent()
    }

    /// Whether it is another child of the same parent.
    pub fn is_rival_of(&self, other: &Roster) -> bool {
        self.ancestors == other.ancestors && self.serial() != other.serial()
    }

    /// The epoch that gave `id` its hardware. It is 0 for an id that is retired.
    pub fn joined_in(&self, id: StationId) -> u32 {
        self.joined.get(&id).copied().unwrap_or(0)
    }

    /// Whether any hardware of an `earlier` epoch has no keys in this one.
    pub fn shuts_out_hardware_of(&self, earlier: &Roster) -> bool {
        let has_keys = |it: &Roster, id| it.has_stayed_since(earlier.epoch, id);
        (earlier.ids()).any(|id| has_keys(earlier, id) && !has_keys(self, id))
    }

    /// Whether the hardware that got `id` in epoch `joined` has had to give it to other hardware.
    pub fn has_replaced(&self, id: StationId, joined: u32) -> bool {
        self.ledger.replaced.get(&id) > Some(&joined)
    }

    /// Whether that id is on it, retired or not.
    pub fn has(&self, id: StationId) -> bool {
        self.ids().contains(&id)
    }

    pub(super) fn calendar(&self) -> Calendar {
        Calendar::new(&Timing::of(&self.class), self.shift_ns)
    }

    pub(super) fn run_times(&self) -> RunTimes {
        RunTimes {
            shift_ns: self.shift_ns,
            period_ns: self.class.period_ns(),
        }
    }

    /// Tells it from any other epoch of its fleet. A later one's is higher.
    pub fn serial(&self) -> Serial {
        serial_of(self.epoch, self.issued_ms)
    }

    /// The ancestors of a child of this epoch.
    pub fn as_parent(&self) -> Ancestors {
        self.ancestors.and(self.serial())
    }

    /// What the rules of a change go by.
    pub fn as_successor(&self) -> Successor {
        Successor::of(&self.charter(), &self.trailer())
    }

    pub(crate) fn pending(&self, standing: Standing, has_keys: bool) -> Pending {
        Pending {
            epoch: self.as_successor(),
            standing,
            has_keys,
        }
    }

    fn lay_out(&self, fence: &Fence, station: Option<StationId>) -> Result<Arc<Layout>> {
        // Giving out the slots is most of a relay's start, which reads its epoch several times.
        static LAST: Mutex<(u64, Weak<Layout>)> = Mutex::new((0, Weak::new()));
        fence.validate()?;
        let roams = station.is_some_and(|id| fence.stations.iter().all(|it| it.id != id));
        let (fence, turnaround) = (fence.clone(), self.class.radio.turnaround_slots);
        if let Some(it) = self.class.fence.filter(|_| roams) {
            return Ok(Layout::of_shape(fence, turnaround, Some(it.shape)).into());
        }
        let last = || LAST.lock().expect("nothing panics under this lock");
        let (was_for, known) = last().clone();
        let stated = self.class.fence.map(|it| it.shape);
        let known = (known.upgrade())
            .filter(|it| (was_for, it.fence(), Some(it.shape())) == (turnaround, &fence, stated));
        let layout = known.unwrap_or_else(|| {
            let layout = Layout::new(fence, turnaround);
            stated.into_iter().fold(layout, Layout::timed_as).into()
        });
        *last() = (turnaround, Arc::downgrade(&layout));
        Ok(layout)
    }

    pub(super) fn roles(&self) -> Vec<Role> {
        self.ids().map(|id| self.role(id)).collect()
    }

    /// The same less what only the operator needs.
    pub(super) fn for_stations(&self) -> Self {
        Roster {
            names: Vec::new(),
            operator_key_id: None,
            ..self.clone()
        }
    }

    pub(super) fn leaf(&self, id: StationId) -> Leaf {
        self.ledger.leaf(id)
    }

    /// Leaves are given in order, and this is the next.
    pub(super) fn unused_leaf(&self) -> Leaf {
        let after = |id| self.leaf(id) + 1;
        self.ids()
            .map(after)
            .fold(self.ledger.leaves_given, Leaf::max)
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
