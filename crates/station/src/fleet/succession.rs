//! How one epoch's roster may follow another's.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::chain::Header;
use quiet_mesh_core::fence::Fence;
use quiet_mesh_core::{
    Catalog, Class, FenceShape, Field, FieldKind, Role, ScheduleKind, StationId, dropped_field,
};

use super::given::Given;
use super::ledger::Ledger;
use super::roster::Roster;

/// What the operator says of the next epoch, beyond what its scenario does.
#[derive(Clone, Debug, Default)]
pub struct RosterChanges {
    /// Stations that get no keys from now on.
    pub retire: Vec<StationId>,
    /// Retired stations that come back.
    pub reinstate: Vec<StationId>,
    /// Stations whose id and tally pass to new hardware, perhaps under a new name.
    pub replace: Vec<StationId>,
    /// Stations whose hardware is stolen. Unless the rest says otherwise, a rover is retired and a relay replaced.
    pub stolen: Vec<StationId>,
    /// Stations that may have another name, on the same hardware.
    pub rename: Vec<StationId>,
    /// Whether the fleet may change to a schedule that can hide it less well.
    pub change_schedule: bool,
    /// That of any run which a station of the fleet has committed. A later one lets more be changed.
    pub committed: Option<Header>,
    /// An epoch that a station has begun, so that a thief may have recorded its announcement.
    pub aired: u32,
    /// Whether the epoch may commit with no quorum of any earlier roster. It can then undo runs.
    pub without_old_quorum: bool,
    /// The fixed stations that are to vote, or all if it is empty. With no old quorum, the vote is forced on them.
    pub voters: Option<Vec<StationId>>,
    /// Whether tallies and state start again.
    pub new_season: bool,
    /// Whether the epoch's runs may overlap the last one's, where the period leaves no room. A
    /// station that misses the epoch then exposes the cells near it.
    pub share_air: bool,
}

impl Roster {
    /// Makes this roster the epoch after `last`. Keys and tallies go by id, so ids keep their
    /// meaning: a roster only grows, and a retired station stays so until it is reinstated.
    ///
    /// This knows of no rival of the new epoch. [`Parent::followed_by`](crate::Parent::followed_by) does.
    pub fn after(self, last: &Roster, changes: &RosterChanges) -> Result<Self> {
        self.after_all(last, changes, &Given::default())
    }

    pub(super) fn after_all(
        mut self,
        last: &Roster,
        changes: &RosterChanges,
        given: &Given,
    ) -> Result<Self> {
        self.class.stated = None;
        self.check_class(last, changes)?;
        let changes = &self.staff_fence(last, &self.shut_out_stolen(last, changes))?;
        for &id in &changes.reinstate {
            let station = last.describe(id);
            ensure!(last.role(id) == Role::Retired, "{station} is not retired");
            ensure!(
                self.role(id) != Role::Retired && !changes.retire.contains(&id),
                "{station} cannot be both retired and reinstated"
            );
        }
        let kept = (last.retired.iter()).filter(|id| !changes.reinstate.contains(id));
        self.retired.extend(kept.chain(&changes.retire));
        self.retired.sort_unstable();
        self.retired.dedup();
        let retired = self.retired.clone();
        let stays = |id: &StationId| retired.binary_search(id).is_err();
        self.relays.retain(stays);
        if let Some(mut fence) = self.fence.take() {
            // A parked rover that is stolen has left its place already.
            let leaving = (fence.stations.iter().map(|it| it.id))
                .filter(|id| !stays(id) && !changes.stolen.contains(id));
            let (gone, leaving): (Vec<_>, Vec<_>) = leaving.partition(|&id| !last.is_active(id));
            fence.stations.retain(|relay| !gone.contains(&relay.id));
            ensure!(
                !fence.is_parted_without(&leaving),
                "without stations {leaving:?} no chain of relays joins the fence's ends, and runs would stop. Keep enough of them to bridge the gap, or move the fence with `fleet move`"
            );
            fence.stations.retain(|relay| stays(&relay.id));
            if self.plays_as(last, &fence) {
                (self.class, self.fence) = (self.class_as_fitted_for(last), last.fence.clone());
            } else {
                self.class.fence = None;
                self =
                    (self.fenced(fence)).context("the fence does not hold without the retired")?;
                self.count_retired_relays(last);
            }
        }
        for &id in &changes.replace {
            let is_retired = [last.role(id), self.role(id)].contains(&Role::Retired);
            let station = last.describe(id);
            ensure!(!is_retired, "{station} cannot be both retired and replaced");
        }
        for id in last.ids() {
            self.check_role(last, id)?;
            self.check_name(last, id, changes)?;
        }
        self.fleet_id.clone_from(&last.fleet_id);
        for roster in [last, &self] {
            roster.class.validate().context("the class is not valid")?;
        }
        (self.ledger, self.lost_cover) = (Ledger::default(), None);
        self.take_number(last, given)?;
        self.ledger.leaves_given = given.unused_leaf(last);
        let begun = changes.committed.map_or(0, |it| it.season);
        self.season = match changes.new_season {
            true => last.season.max(begun).max(given.season) + 1,
            false => last.season,
        };
        self.note_hardware(last, changes);
        self.choose_voters(last, changes.voters.as_deref())?;
        self.note_new_names(last, changes, given);
        self.keep_period(last)?;
        self.is_forced = changes.without_old_quorum && changes.voters.is_some();
        match changes.without_old_quorum {
            true => self.floor = self.link().electorate(),
            false => self.keep_voters(last, changes.committed)?,
        }
        self.keep_time(last, changes.share_air)?;
        Ok(self)
    }

    /// The `changes`, with each station that is stolen among those that they retire or replace.
    fn shut_out_stolen(&self, last: &Roster, changes: &RosterChanges) -> RosterChanges {
        let mut all = changes.clone();
        for id in changes.stolen.iter().filter(|&&id| self.is_active(id)) {
            match last.role(*id) {
                _ if changes.retire.contains(id) || changes.replace.contains(id) => {}
                Role::Rover => all.retire.push(*id),
                Role::Relay => all.replace.push(*id),
                Role::Retired => {}
            }
        }
        all
    }

    /// What `id` is, or was until it retired. None if it has never been on the air.
    pub fn former_role(&self, id: StationId) -> Option<Role> {
        let roles = [self.has(id).then(|| self.role(id)), self.ledger.role(id)];
        roles.into_iter().flatten().find(|&it| it != Role::Retired)
    }

    /// A scenario does not say which retired ids were rovers. They keep their room, so that no run changes.
    pub(super) fn count_retired_relays(&mut self, last: &Roster) {
        let as_was = |id| match self.role(id) {
            Role::Retired if last.former_role(id) == Some(Role::Rover) => Role::Rover,
            role => role,
        };
        let relays = FenceShape::retired_among(&Vec::from_iter(self.ids().map(as_was)));
        (self.class.fence.iter_mut()).for_each(|it| it.retired = relays);
    }

    /// Whether nothing that the timetable follows from has changed since the `last` epoch, given this `fence`. Each
    /// release lays a fence out anew and works out its `travel_m`, but a change must alter only what it names.
    fn plays_as(&self, last: &Roster, fence: &Fence) -> bool {
        let (mut fence, Some(standing)) = (fence.clone(), &last.fence) else {
            return false;
        };
        fence.design.travel_m = standing.design.travel_m;
        let class = Class {
            period_s: last.class.period_s,
            ..self.class_as_fitted_for(last)
        };
        let keeps_role = |id| !self.is_active(id) || last.former_role(id) == Some(self.role(id));
        (&fence, &class, &self.algorithms) == (standing, &last.class, &last.algorithms)
            && self.ids().all(keeps_role)
    }

    /// Its class, with all that a release works out taken from the `last` epoch.
    fn class_as_fitted_for(&self, last: &Roster) -> Class {
        Class {
            fence: last.class.fence,
            stated: last.class.stated,
            entry_bits: last.class.entry_bits,
            ..self.class.clone()
        }
    }

    /// Keeps every input field as the stations' stores may hold it, or fails.
    pub(super) fn keep_fields(&mut self, last: &Roster, catalog: &Catalog) -> Result<()> {
        let lasts = last.algorithm(catalog).with_context(|| {
            format!("this program cannot tell the fields of epoch {}, which may hold inputs: make this epoch with the one that made that", last.epoch)
        })?;
        let mut held = lasts.fields();
        held.retain(|it| it.kind != FieldKind::Memo);
        let asked = catalog.resolve(&self.algorithms)?.fields();
        let asked = |held: &Field| asked.iter().find(|it| it.name == held.name);
        let plain =
            (held.iter()).filter(|it| !it.optional && asked(it).is_some_and(|it| it.optional));
        self.plain_fields = plain.map(|it| it.name.clone()).collect();
        self.kept_fields = (held.iter().filter(|it| asked(it).is_none()).cloned()).collect();
        let algorithm = self.algorithm(catalog)?;
        if let Some(Field { name, .. }) = dropped_field(&held, &algorithm.fields()) {
            bail!(
                "the algorithms change the field `{name}`, which holds the stations' inputs: give the new algorithm a field of its own"
            );
        }
        if !self.kept_fields.is_empty() {
            self.class.fit(&*algorithm);
        }
        let both = [(&last.class, &*lasts), (&self.class, &*algorithm)];
        self.table_history.keep_layout(last.epoch, both);
        Ok(())
    }

    fn note_hardware(&mut self, last: &Roster, changes: &RosterChanges) {
        let joined = |id| {
            let had_keys = last.ids().contains(&id) && last.role(id) != Role::Retired;
            match had_keys && !changes.replace.contains(&id) {
                true => last.joined.get(&id).map(|&epoch| (id, epoch)),
                false => Some((id, self.epoch)),
            }
        };
        let active = self.ids().filter(|&id| self.role(id) != Role::Retired);
        self.joined = active.filter_map(joined).collect();
        self.gaps = last.gaps.clone();
        (self.gaps).retain(|&id, _| self.joined.get(&id) != Some(&self.epoch));
        let replaced = changes.replace.iter().map(|&id| (id, self.epoch));
        self.ledger.replaced = (last.ledger.replaced.clone().into_iter().chain(replaced)).collect();
        let is_spare = |id: &StationId| match changes.replace.contains(id) {
            true => changes.stolen.contains(id),
            false => last.has_spare(*id) && self.is_active(*id),
        };
        self.ledger.spares = self.ids().filter(is_spare).collect();
        let role = |id| (last.former_role(id)).unwrap_or(self.role(id));
        let roles = Vec::from_iter(self.ids().map(role));
        self.ledger.set_roles(&roles);
    }

    fn note_new_names(&mut self, last: &Roster, changes: &RosterChanges, given: &Given) {
        let had_another = |&id: &StationId| match last.has(id) {
            true => {
                changes.rename.contains(&id)
                    || last.name(id).is_some() && last.name(id) != self.name(id)
            }
            // An epoch that never took force may have named it.
            false => id < given.ids,
        };
        let renamed = self.ids().filter(had_another).map(|id| (id, self.epoch));
        self.renamed = last.renamed.clone().into_iter().chain(renamed).collect();
        self.ledger.numbers_in_names = self.numbers_in_later_names(last);
    }

    /// The ids that are also the name of another station, where an older copy of the operator's folder lacks that name.
    fn numbers_in_later_names(&self, last: &Roster) -> BTreeSet<StationId> {
        let number = |it: &Roster, id| it.name(id)?.parse().ok().filter(|&it| it != id);
        let explained = BTreeSet::from_iter(last.ids().filter_map(|id| number(last, id)));
        let is_later = |&id: &StationId| {
            self.joined_in(id) > 0
                || last.renamed.contains_key(&id)
                || last.name(id) != self.name(id)
        };
        let known = self
            .ids()
            .filter(is_later)
            .filter_map(|id| number(self, id));
        let unknown = last.ledger.numbers_in_names.difference(&explained).copied();
        known.chain(unknown).filter(|&id| self.has(id)).collect()
    }

    fn check_class(&self, last: &Roster, changes: &RosterChanges) -> Result<()> {
        let (epoch, had, has) = (last.epoch, last.class.stations, self.class.stations);
        ensure!(
            has >= had,
            "the scenario has {has} stations, but epoch {epoch} had {had}: keep every row, and retire those that are gone"
        );
        ensure!(
            self.not_before > 0,
            "the first run must come after run 0, with which the fleet began"
        );
        if let Some(name) = (last.algorithms.iter()).find(|it| !self.algorithms.contains(it)) {
            bail!("epoch {epoch} ran {name:?}: an epoch can add algorithms, but drop none");
        }
        let is_as_good = match self.class.schedule {
            ScheduleKind::Cells => true,
            _ if last.lost_cover().is_some() => false,
            ScheduleKind::Apertures => last.class.schedule != ScheduleKind::Cells,
            schedule => schedule == last.class.schedule,
        };
        ensure!(
            is_as_good || changes.change_schedule,
            "the scenario's schedule can hide the mesh less well than the last epoch's did. Give the scenario its ground, or say --change-schedule"
        );
        Ok(())
    }

    /// A relay has no row in the snapshot, so a rover's id would lose its tally as one.
    fn check_role(&self, last: &Roster, id: StationId) -> Result<()> {
        let (station, is) = (last.describe(id), self.role(id));
        match last.former_role(id) {
            Some(was) if is != Role::Retired && is != was => {
                let [was, is] = [was, is].map(|role| format!("{role:?}").to_lowercase());
                bail!(
                    "{station} was a {was} and is now a {is}: keep the rows in their order, and add new ones last, after any relays"
                )
            }
            _ => Ok(()),
        }
    }

    fn check_name(&self, last: &Roster, id: StationId, changes: &RosterChanges) -> Result<()> {
        let station = last.describe(id);
        let Some(name) = last.name(id).filter(|&name| self.name(id) != Some(name)) else {
            return Ok(());
        };
        if let Some(new) = self.ids().find(|&new| self.name(new) == Some(name)) {
            bail!(
                "{name:?} was station {id} and is now station {new}: keep the rows in their order, and add new ones last"
            );
        }
        ensure!(
            [&changes.replace, &changes.reinstate, &changes.rename]
                .iter()
                .any(|it| it.contains(&id)),
            "{station} is now {}: put its name back, change it with `fleet rename`, or say --replace id:{id} if other hardware takes its place",
            self.describe(id)
        );
        Ok(())
    }

    /// The `changes` that fill every place of this fence, less those that they retire themselves.
    ///
    /// `plan` reads only the scenario, which may still list stations that `last` has retired. The fence
    /// that the fleet already plays does without them, but a new one has been checked only as a whole.
    fn staff_fence(&self, last: &Roster, changes: &RosterChanges) -> Result<RosterChanges> {
        let [places, played] =
            [self, last].map(|it| it.fence.as_ref().map_or(&[][..], |it| &it.stations));
        let is_vacant = |id: &StationId| {
            last.role(*id) == Role::Retired
                && !changes.reinstate.contains(id)
                && !changes.retire.contains(id)
        };
        let mut vacant = Vec::from_iter(places.iter().map(|it| it.id).filter(is_vacant));
        let mut changes = changes.clone();
        if last.lost_cover().is_some() {
            // The crew puts up every relay anew. Lost hardware gets no key from an epoch that goes by hand.
            (changes.reinstate).extend(vacant.extract_if(.., |id| self.role(*id) == Role::Relay));
        }
        let is_as_played =
            (places.iter()).all(|it| last.role(it.id) == Role::Retired || played.contains(it));
        let vacant = Vec::from_iter(vacant.iter().map(|id| format!("id:{id}"))).join(",");
        ensure!(
            vacant.is_empty() || is_as_played,
            "the fence has changed, and counts on stations that are retired. Say --reinstate {vacant} if hardware stands in their places, or mark them `retired` in stations.csv and run `plan` again"
        );
        Ok(changes)
    }
}
