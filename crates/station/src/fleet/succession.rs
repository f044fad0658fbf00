//! How one epoch's roster may follow another's.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{
    Calendar, Catalog, Field, FieldKind, Role, ScheduleKind, StationId, Timing, dropped_field,
    quorum_of,
};

use super::Roster;
use super::history::{Gap, History};
use super::roster::MAX_EPOCH;
use super::taken_back::Spent;

/// What the operator says of the next epoch, beyond what its scenario does.
#[derive(Clone, Debug, Default)]
pub struct RosterChanges {
    /// Stations that get no keys from now on.
    pub retire: Vec<StationId>,
    /// Retired stations that come back.
    pub reinstate: Vec<StationId>,
    /// Stations whose id and tally pass to new hardware, perhaps under a new name.
    pub replace: Vec<StationId>,
    /// Whether the fleet may change to a schedule that can hide it less well.
    pub change_schedule: bool,
    /// Whether the last epoch has committed a run, so that no earlier one counts any more.
    pub has_committed: bool,
    /// The epoch in force, if that is one which is taken back. Time goes on by its period.
    pub taken_back_has_begun: Option<u32>,
    /// Whether the epoch may commit with no quorum of any earlier roster. It can then undo runs.
    pub without_old_quorum: bool,
    /// Whether tallies and state start again.
    pub new_season: bool,
    /// Whether the epoch's runs may overlap the last one's, where the periods leave no room. A
    /// station that misses the epoch then exposes the cells near it.
    pub share_air: bool,
}

impl Roster {
    /// Makes this roster the epoch after `last`. Keys and tallies go by id, so ids keep their
    /// meaning: a roster only grows, and a retired station stays so until it is reinstated.
    ///
    /// This knows of no other epoch. [`OperatorFolder::followed_by`](super::OperatorFolder::followed_by) does.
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
            fence.relays.retain(|relay| stays(&relay.id));
            self = (self.fenced(fence)).context("the fence does not hold without the retired")?;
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
        let spent = Spent::by(history, last);
        ensure!(spent.epoch < MAX_EPOCH, "no epoch is left");
        (self.epoch, self.leaves_given) = (spent.epoch + 1, spent.leaves);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.issued_ms = (now.as_millis() as u64).max(spent.issued_ms + 1);
        self.season = match changes.new_season {
            true => spent.season + 1,
            false => last.season,
        };
        self.has_taken_back = last.has_taken_back || spent.epoch > last.epoch;
        self.note_new_hardware(last, changes);
        self.keep_old_quorums(history, last, changes)?;
        self.keep_time(history, last, changes)?;
        Ok(self)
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
        for other in history.since(last).map(|it| &it.roster).chain([last]) {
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
        let (retired, earlier): (Vec<_>, Vec<_>) =
            (last.replaced.iter()).partition(|&&id| self.role(id) == Role::Retired);
        let retired = (retired.iter()).filter_map(|id| Some((*id, *last.joined.get(id)?)));
        self.replaced_before_retiring = last.replaced_before_retiring.clone();
        self.replaced_before_retiring.extend(retired);
        let replaced = BTreeSet::from_iter(earlier.iter().chain(&changes.replace).copied());
        self.replaced = replaced.into_iter().collect();
    }

    /// An epoch may reach only some rovers, and a retired one may go on voting. So it commits its
    /// first run only with a quorum of each roster that may have committed the run before.
    fn keep_old_quorums(
        &mut self,
        history: &History,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<()> {
        if changes.without_old_quorum {
            return Ok(());
        }
        if !changes.has_committed {
            self.old_quorums.clone_from(&last.old_quorums);
            self.supersedes_oldest =
                last.supersedes_oldest || last.epoch > 0 && last.old_quorums.is_empty();
            self.taken_back.clone_from(&last.taken_back);
        }
        self.keep_taken_back(history, last);
        let rovers = last.rovers_since(last.epoch).count();
        self.old_quorums.push((last.epoch, quorum_of(rovers)));
        for &(epoch, quorum) in self.old_quorums.iter().rev() {
            let left = self.rovers_since(epoch).count();
            ensure!(
                left >= quorum,
                "only {left} of the rovers are left since epoch {epoch}, whose quorum was {quorum}, so the new epoch could not tell which run was committed last: {}",
                match epoch == last.epoch {
                    true => "change fewer at a time, or carry this epoch by hand with --without-old-quorum".into(),
                    false => format!(
                        "wait until epoch {} has committed a run, and then say --has-committed",
                        last.epoch
                    ),
                }
            );
        }
        Ok(())
    }

    /// Whether a station that has missed this epoch would play other slots than the rest.
    pub fn is_out_of_step_with(&self, last: &Roster) -> bool {
        let air = |it: &Roster| (Timing::of(&it.class), it.shift_ns);
        air(self) != air(last) || self.fence != last.fence
    }

    /// Run numbers come from the clock, so a new period counts from the start of the first run.
    fn keep_time(
        &mut self,
        history: &History,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<()> {
        for roster in [last, self] {
            roster.class.validate().context("the class is not valid")?;
        }
        let begun = changes.taken_back_has_begun.map(|epoch| {
            let begun = (history.since(last))
                .find(|it| it.roster.epoch == epoch && it.roster.first_run < self.first_run);
            begun.map(|it| it.calendar).with_context(|| {
                format!("--taken-back-has-begun: this epoch takes back no epoch {epoch} that begins before it")
            })
        });
        let (begun, latest) = (begun.transpose()?, last.calendar());
        let old = match last.old_calendar.filter(|_| !changes.has_committed) {
            _ if let Some(begun) = begun => begun,
            Some(old) if self.first_run <= last.first_run => old,
            Some(_) => bail!(
                "epoch {} changes the period, so the time of a later run depends on whether it begins: supersede it with a --first-run of {} or less, or wait until it has committed a run and say --has-committed",
                last.epoch,
                last.first_run
            ),
            None => latest,
        };
        let calendar = old.continued(&Timing::of(&self.class), self.first_run);
        let calendar = calendar.context("the first run is centuries away")?;
        self.old_calendar = (calendar.shift_ns != old.shift_ns).then_some(old);
        self.shift_ns = calendar.shift_ns;
        self.spent_air = [last.spent_air.clone(), history.air_unknown_to(last)].concat();
        let keeps_period = |it: &Calendar| it.has_period_of(&latest) && it.has_period_of(&calendar);
        // The last epoch's part of the period may be the only one that is clear of the begun one's.
        let has_last_slots =
            Timing::of(&self.class) == Timing::of(&last.class) && self.fence == last.fence;
        let leaves_it_free = |it: &Calendar| keeps_period(it) && latest.is_silent_during(it);
        if let Some(begun) = begun.filter(|it| has_last_slots && leaves_it_free(it)) {
            self.shift_ns = latest.in_turn_with(&begun).shift_ns;
        } else if (self.fence.is_some() || last.fence.is_some())
            && (self.is_out_of_step_with(last) || begun.is_some_and(|it| it != calendar))
        {
            self.keep_clear(old, history, last, changes)?;
        }
        // The first run waits for the run before, in any epoch that is taken back and may have begun.
        let own = self.calendar();
        let may_begin = (history.since(last)).filter(|it| it.roster.first_run < self.first_run);
        let near =
            (may_begin.map(|it| it.calendar)).filter(|it| keeps_period(it) && it.is_near(&own));
        let shift_ns = |other: Calendar| own.in_turn_with(&other).shift_ns;
        self.shift_ns = near.map(shift_ns).fold(own.shift_ns, i64::max);
        Ok(())
    }

    /// Puts the runs off to a part of the period that neither `old` nor any earlier epoch has used.
    fn keep_clear(
        &mut self,
        old: Calendar,
        history: &History,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<()> {
        let (calendar, latest) = (self.calendar(), last.calendar());
        let [was, is] = [last, self].map(|it| Timing::of(&it.class));
        // The whole fleet may be in any of these.
        let taken_back = history.since(last).map(|it| it.calendar);
        let latest_ones = Vec::from_iter(taken_back.chain([old, latest]));
        let superseded = history.superseded_by(last).map(|it| it.calendar);
        let superseded = superseded.filter(|_| !changes.has_committed);
        let in_use = Vec::from_iter(superseded.chain(latest_ones.iter().copied()));
        let clear_of = match calendar.clear_of(&in_use) {
            Some(_) => Calendar::clear_of,
            None => Calendar::interleaved_with,
        };
        ensure!(
            changes.share_air || clear_of(calendar, &[old, latest]).is_some(),
            "this epoch changes the fence or the timing, and its runs cannot keep clear of the last one's, so a station that misses it would show posts the rovers near it. The two periods, {} s and {} s, need a common divisor that holds the air time of both runs, and one of {:.1} s always does. Change `period_s`, or say --share-air and see that no station stays on the old epoch",
            was.period_ns / 1_000_000_000,
            is.period_ns / 1_000_000_000,
            was.deadline_seconds() + is.deadline_seconds()
        );
        ensure!(
            changes.share_air || clear_of(calendar, &latest_ones).is_some(),
            "this epoch changes the fence or the timing, and its runs cannot keep clear of both the last one's and those that it takes back, so a station that stays in one of them would show posts the rovers near it. Say --share-air, and see that every station gets this epoch"
        );
        ensure!(
            changes.share_air || clear_of(calendar, &in_use).is_some(),
            "this epoch changes the fence or the timing, and its runs cannot keep clear of both epoch {0}'s and those of the earlier ones that may still be in force, so a station that stays in one of them would show posts the rovers near it. Say --has-committed once epoch {0} has committed a run, or say --share-air and see that every station gets this epoch",
            last.epoch
        );
        // Once the period is full, the oldest give way. One that has begun does so last.
        let begun = changes.taken_back_has_begun.map(|_| &old);
        let spent = std::mem::take(&mut self.spent_air);
        for &other in spent.iter().chain(&in_use).chain(begun).rev() {
            let all = [&[other], &self.spent_air[..]].concat();
            if let Some(clear) = clear_of(calendar, &all).filter(|_| !all[1..].contains(&other)) {
                (self.shift_ns, self.spent_air) = (clear.shift_ns, all);
            }
        }
        Ok(())
    }

    fn check_class(&self, last: &Roster, changes: &RosterChanges) -> Result<()> {
        let (epoch, had, has) = (last.epoch, last.class.stations, self.class.stations);
        ensure!(
            has >= had,
            "the scenario has {has} stations, but epoch {epoch} had {had}: keep every row, and retire those that are gone"
        );
        ensure!(
            self.first_run > 0,
            "the first run must come after run 0, with which the fleet began"
        );
        ensure!(
            self.first_run > last.first_run || !changes.has_committed,
            "the first run must come after run {}, with which epoch {epoch} began",
            last.first_run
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

    /// A relay has no row in the book, so a rover's id would lose its tally as one.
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
