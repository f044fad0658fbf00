//! How one epoch's roster may follow another's.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::chain::{Header, TooFewLeft};
use quiet_mesh_core::{
    Catalog, FenceShape, Field, FieldKind, Role, ScheduleKind, StationId, dropped_field,
};

use super::history::{Gap, History};
use super::prospects::{Prospects, Sighting};
use super::{OperatorFolder, Roster};

/// What the operator says of the next epoch, beyond what its scenario does.
#[derive(Clone, Debug, Default)]
pub struct RosterChanges {
    /// Stations that get no keys from now on.
    pub retire: Vec<StationId>,
    /// Retired stations that come back.
    pub reinstate: Vec<StationId>,
    /// Stations whose id and tally pass to new hardware, perhaps under a new name.
    pub replace: Vec<StationId>,
    /// The stations whose hardware no later epoch may let in again. Each is retired or replaced too.
    pub stolen: Vec<StationId>,
    /// An epoch that comes first. The places that it has given to new relays stay with those.
    pub keep_relays_of: Option<Roster>,
    /// When its first period starts. Without that, its first run says.
    pub start_ns: Option<i128>,
    /// What a running station shows.
    pub sighting: Option<Sighting>,
    /// Whether the fleet may change to a schedule that can hide it less well.
    pub change_schedule: bool,
    /// That of any run which a station of the fleet has committed. A later one lets more be changed.
    pub committed: Option<Header>,
    /// An epoch that the fleet is said to have begun. If it has not, it may have to wait, but no result
    /// depends on that.
    pub reached: Option<u32>,
    /// An epoch that a station has begun, so that a thief may have recorded its announcement.
    pub aired: u32,
    /// Whether every station has been seen in the last epoch, so that none needs its moves repeated.
    pub have_all_followed: bool,
    /// Whether the epoch may commit with no quorum of any earlier roster. It can then undo runs.
    pub without_old_quorum: bool,
    /// Whether tallies and state start again.
    pub new_season: bool,
    /// Whether the season stays, though an epoch that this one brings forward would end it.
    pub keep_season: bool,
    /// Whether the epoch's runs may overlap the last one's, where the periods leave no room. A
    /// station that misses the epoch then exposes the cells near it.
    pub share_air: bool,
}

impl RosterChanges {
    /// The same, and any hardware of `last` that is on record as stolen is shut out of `next`.
    fn with_thefts(&self, history: &History, last: &Roster, next: &Roster) -> Self {
        let mut changes = self.clone();
        let stays = |id: &StationId| {
            ![&last.retired, &next.retired, &self.retire, &self.replace]
                .iter()
                .any(|it| it.contains(id))
                && self.kept_relay(last, *id).is_none()
        };
        for id in history.stolen_from(last).into_iter().filter(stays) {
            match last.role(id) {
                Role::Relay => changes.replace.push(id),
                _ => changes.retire.push(id),
            }
        }
        changes
    }

    /// The epoch whose hardware relay `id` is to have, if that is later than the one of `last`.
    pub(super) fn kept_relay(&self, last: &Roster, id: StationId) -> Option<&Roster> {
        (self.keep_relays_of.as_ref()).filter(|it| {
            it.role(id) == Role::Relay
                && last.role(id) == Role::Relay
                && it.joined.get(&id) > last.joined.get(&id)
        })
    }
}

impl OperatorFolder {
    /// Makes `next` the chain's next epoch. It has this one's hardware, and so takes back any that came between.
    pub fn followed_by(
        &self,
        mut next: Roster,
        changes: &RosterChanges,
        catalog: &Catalog,
    ) -> Result<Roster> {
        let history = History::around(self)?;
        let rovers = next.class.rovers();
        next.count_retired_relays(&history, &self.roster);
        if next.class.rovers() != rovers {
            next.class.fit(&*next.algorithm(catalog)?);
        }
        next.keep_fields(&history, &self.roster, catalog)?;
        let changes = &changes.with_thefts(&history, &self.roster, &next);
        let next = next.after_all(&history, &self.roster, changes);
        // A folder that a first step would need must not be erased.
        if !next.as_ref().is_err_and(|it| it.is::<TooFewLeft>()) {
            history.check_is_latest(self)?;
        }
        next
    }
}

impl Roster {
    /// Makes this roster the epoch after `last`. Keys and tallies go by id, so ids keep their
    /// meaning: a roster only grows, and a retired station stays so until it is reinstated.
    ///
    /// This knows of no other epoch. [`OperatorFolder::followed_by`] does.
    pub fn after(self, last: &Roster, changes: &RosterChanges) -> Result<Self> {
        self.after_all(&History::default(), last, changes)
    }

    pub(super) fn after_all(
        mut self,
        history: &History,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<Self> {
        self.check_class(last, changes)?;
        let changes = &self.staff_fence(last, changes)?;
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
            fence.stations.retain(|relay| stays(&relay.id));
            self.class.fence = None;
            self = (self.fenced(fence)).context("the fence does not hold without the retired")?;
            self = self.on_fence_of(last).unwrap_or(self);
            self.count_retired_relays(history, last);
        }
        for &id in &changes.replace {
            let is_retired = [last.role(id), self.role(id)].contains(&Role::Retired);
            let station = last.describe(id);
            ensure!(!is_retired, "{station} cannot be both retired and replaced");
        }
        for id in last.ids() {
            self.check_role(history, last, id)?;
            self.check_name(last, id, changes)?;
        }
        self.fleet_id.clone_from(&last.fleet_id);
        for roster in [last, &self] {
            roster.class.validate().context("the class is not valid")?;
        }
        (self.is_unlinked, self.lost_cover) = (false, None);
        self.take_numbers(history, last, changes)?;
        self.note_new_hardware(last, changes);
        self.note_new_names(history, last);
        let prospects = &Prospects::new(history, last, changes, self.reached);
        let start_ns = changes
            .start_ns
            .map_or_else(|| prospects.time_of(self.first_run, changes), Ok)?;
        let (mut all, before) = (history.through(last), prospects.before(start_ns));
        all.retain(|it| history.was_finished(it.0));
        if changes.keep_season {
            self.season = before.season;
        }
        let begun = changes.reached.max(changes.committed.map(|it| it.epoch));
        if let Some((begun, _)) = all
            .iter()
            .rfind(|it| Some(it.0.epoch) == begun && !history.was_never_begun(it.0))
        {
            ensure!(
                start_ns > begun.start().ns,
                "the first run must come after run {}, with which epoch {} began",
                begun.first_run,
                begun.epoch
            );
        }
        let start = self.take_link(start_ns, (history, prospects), [last, before], changes)?;
        self.keep_time(start, (&all, prospects), [last, before], changes.share_air)?;
        assert!(
            self.start().ns == start_ns,
            "an epoch starts when it was asked to"
        );
        Ok(self)
    }

    /// A scenario does not say which retired ids were rovers. They keep their room, so that no run changes.
    fn count_retired_relays(&mut self, history: &History, last: &Roster) {
        let as_was = |id| match self.role(id) {
            Role::Retired if history.role_until(last, id) == Some(Role::Rover) => Role::Rover,
            role => role,
        };
        let relays = FenceShape::retired_among(&Vec::from_iter(self.ids().map(as_was)));
        (self.class.fence.iter_mut()).for_each(|it| it.retired = relays);
    }

    /// This roster on the `last` one's fence, if only `travel_m` differs and invitations last no longer.
    /// Each release works that out anew, and a change of the roster must not be one of the fence too.
    fn on_fence_of(&self, last: &Roster) -> Option<Self> {
        let (mut fence, standing) = (self.fence.clone()?, last.fence.as_ref()?);
        let travel_m = std::mem::replace(&mut fence.design.travel_m, standing.design.travel_m);
        let is_alike = (self.class.radio, &self.algorithms) == (last.class.radio, &last.algorithms);
        (is_alike && fence == *standing && travel_m != standing.design.travel_m).then_some(())?;
        let mut kept = self.clone();
        kept.class.fence = None;
        let kept = kept.fenced(fence).ok()?;
        (kept.class.invited_seconds()? <= last.class.invited_seconds()?).then_some(kept)
    }

    /// Keeps every input field as the stations' stores may hold it, or fails. A station may have
    /// begun an epoch that is taken back, so its fields count too.
    pub(super) fn keep_fields(
        &mut self,
        history: &History,
        last: &Roster,
        catalog: &Catalog,
    ) -> Result<()> {
        let mut held = Vec::<Field>::new();
        // One that still waits is cancelled before it begins, and is made again with its fields.
        let kept = history.kept(last);
        let taken_back =
            (history.since(last).map(|it| &it.roster)).filter(|it| !kept.contains(&it.rank()));
        for other in taken_back.chain([last]) {
            let algorithm = other.algorithm(catalog).with_context(|| {
                format!("this program cannot tell the fields of epoch {}, which may hold inputs: make this epoch with the one that made that", other.epoch)
            })?;
            held.retain(|it| algorithm.fields().iter().all(|later| later.name != it.name));
            held.extend(algorithm.fields());
        }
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
        Ok(())
    }

    fn note_new_hardware(&mut self, last: &Roster, changes: &RosterChanges) {
        let joined = |id| {
            let had_keys = last.ids().contains(&id) && last.role(id) != Role::Retired;
            match had_keys && !changes.replace.contains(&id) {
                true => last.joined.get(&id).map(|&epoch| (id, epoch)),
                false => Some((id, self.epoch)),
            }
        };
        let active = self.ids().filter(|&id| self.role(id) != Role::Retired);
        self.joined = active.filter_map(joined).collect();
        for &id in &self.relays {
            self.joined.extend(
                changes
                    .kept_relay(last, id)
                    .map(|it| (id, it.membership(id).since)),
            );
        }
        let (retired, earlier): (Vec<_>, Vec<_>) =
            (last.replaced.iter()).partition(|&&id| self.role(id) == Role::Retired);
        let retired = (retired.iter()).filter_map(|id| Some((*id, *last.joined.get(id)?)));
        self.replaced_before_retiring = last.replaced_before_retiring.clone();
        self.replaced_before_retiring.extend(retired);
        let replaced = BTreeSet::from_iter(earlier.iter().chain(&changes.replace).copied());
        self.replaced = replaced.into_iter().collect();
    }

    fn note_new_names(&mut self, history: &History, last: &Roster) {
        let rows_given = history
            .rosters()
            .filter(|it| history.was_finished(it))
            .map(|it| it.ids().end)
            .max()
            .unwrap_or(0);
        let had_another = |&id: &StationId| match last.has(id) {
            true => last.name(id).is_some() && last.name(id) != self.name(id),
            false => id < rows_given,
        };
        let renamed = self.ids().filter(had_another).map(|id| (id, self.epoch));
        self.renamed = last.renamed.clone().into_iter().chain(renamed).collect();
    }

    fn check_class(&self, last: &Roster, changes: &RosterChanges) -> Result<()> {
        let (epoch, had, has) = (last.epoch, last.class.stations, self.class.stations);
        ensure!(
            has >= had,
            "the scenario has {has} stations, but epoch {epoch} had {had}: keep every row, and retire those that are gone"
        );
        ensure!(
            self.first_run > 0 || changes.start_ns.is_some(),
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
    fn check_role(&self, history: &History, last: &Roster, id: StationId) -> Result<()> {
        let (station, is) = (last.describe(id), self.role(id));
        match history.role_until(last, id) {
            Some(was) if is != Role::Retired && is != was => {
                let [was, is] = [was, is].map(|role| format!("{role:?}").to_lowercase());
                bail!(
                    "{station} was a {was} and is now a {is}: keep the rows in their order, and add new ones last, after any relays"
                )
            }
            None if is == Role::Relay && history.gap(last) == Some(Gap::Anywhere) => bail!(
                "{station} may have been a rover, and would lose its tally: put the folders of the earlier epochs beside this one, or give the relay a new row"
            ),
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
            changes.replace.contains(&id) || changes.reinstate.contains(&id),
            "{station} is now {}: put its name back, or say --replace id:{id} if other hardware takes its place",
            self.describe(id)
        );
        Ok(())
    }
}
