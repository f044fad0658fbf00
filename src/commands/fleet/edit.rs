//! What a `fleet` command makes of the epoch in force.

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Role, Run, Site, StationId};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_station::{OperatorFolders, Roster, RosterChanges};
use quiet_mesh_testbed::roster_of;

use super::field::Change;
use super::hiding::check_is_fenced;
use super::kept::{self, Kept, site_of};
use super::via::Via;
use super::warnings::{field_warnings, reach_warning};
use crate::commands::plan::output::unsurveyed;

/// A change as it applies to one epoch.
pub(super) struct Edit {
    /// The roster that `changes` are made to.
    wanted: Roster,
    pub changes: RosterChanges,
    pub site: Option<Site>,
    /// The scenario as it was, unless the operator's folders lack its floor.
    pub before: Option<Scenario>,
    /// As it is to be. A change that needs none is made without, if the folders have none.
    pub after: Option<Kept>,
    pub crew: Vec<String>,
    pub warnings: Vec<String>,
}

impl Edit {
    pub fn of(change: &Change, via: &Via, folders: &OperatorFolders) -> Result<Self> {
        let (target, last) = (change.target(), &via.parent.roster);
        let kept = Kept::of(
            &via.parent,
            folders,
            target.scenario.as_deref(),
            via.catalog,
        )?;
        let before = kept.as_ref().filter(|it| !it.is_stale);
        let mut edit = Edit {
            wanted: last.clone(),
            changes: RosterChanges {
                committed: via.status.last_commit,
                aired: last.epoch,
                share_air: target.share_air,
                ..Default::default()
            },
            site: via.parent.site.clone(),
            before: before.map(|it| it.survey.scenario.clone()),
            after: kept,
            crew: Vec::new(),
            warnings: Vec::new(),
        };
        match change {
            // A theft alters nothing but what the list of thefts does.
            Change::Status { .. } | Change::Stolen { .. } => {}
            Change::Force { .. } => {
                let (left, risks) = super::forcing::plan(via)?;
                (edit.changes.voters, edit.crew) = (Some(left), risks);
                edit.changes.without_old_quorum = true;
            }
            Change::Season { .. } => edit.changes.new_season = true,
            Change::Retire { ids, .. } => {
                let ids = ids.iter().map(|it| last.find(it));
                edit.changes.retire = ids.collect::<Result<_>>()?;
            }
            Change::Voters { ids, .. } => {
                ensure!(
                    last.fence.is_some(),
                    "this fleet has no fence, so all its rovers vote"
                );
                let ids = ids.iter().map(|it| last.find(it));
                edit.changes.voters = Some(ids.collect::<Result<_>>()?);
            }
            Change::Rename { id, name, .. } => edit.rename(last.find(id)?, name)?,
            Change::Replace { id, .. } => match last.find(id)? {
                id if last.role(id) == Role::Retired => edit.reinstate(id, via)?,
                id => edit.changes.replace.push(id),
            },
            Change::Add { positions, .. } => {
                edit.scenario()?.survey.add_rovers(positions)?;
                edit.take_scenario(via)?;
            }
            Change::Move { to, .. } => {
                let Kept {
                    survey, unsurveyed, ..
                } = edit.scenario()?;
                edit.crew =
                    to.lay_fence((survey, unsurveyed), via, &target.fleet, target.dry_run)?;
                edit.take_scenario(via)?;
                edit.move_vote_first(last);
            }
            Change::Apply {
                new,
                unfenced,
                change_schedule,
                ..
            } => {
                let survey = kept::read_new(new, Some((&via.parent, folders)), via.catalog)?;
                edit.warnings.extend(reach_warning(&survey.scenario));
                edit.after = Some(Kept {
                    unsurveyed: unsurveyed(new, &survey.scenario),
                    survey,
                    is_stale: false,
                });
                edit.take_scenario(via)?;
                let roster = &edit.wanted;
                (edit.warnings).extend(check_is_fenced(roster, Some(last), new, *unfenced)?);
                (edit.warnings).extend(field_warnings(new, roster, Some(last)));
                edit.changes.change_schedule =
                    *change_schedule || *unfenced && last.fence.is_some();
            }
        }
        Ok(edit)
    }

    /// The child of the epoch in force that begins with `first_run`.
    pub fn roster(&self, first_run: Run, via: &Via) -> Result<Roster> {
        let mut wanted = self.wanted.clone();
        wanted.not_before = first_run;
        via.parent.followed_by(wanted, &self.changes, via.catalog)
    }

    /// Whether the scenario is as it was.
    pub fn is_empty(&self) -> bool {
        self.changes.voters.is_none()
            && self.before.as_ref() == self.after.as_ref().map(|it| &it.survey.scenario)
    }

    fn scenario(&mut self) -> Result<&mut Kept> {
        self.after.as_mut().filter(|it| !it.is_stale).context(
            "this change needs the fleet's floor, and these folders have no scenario of its present fence: give that with --scenario. The folder that last changed the fence has it",
        )
    }

    /// Makes the changes to the roster of the scenario as it is now.
    fn take_scenario(&mut self, via: &Via) -> Result<()> {
        let Survey {
            scenario, warnings, ..
        } = &mut self.scenario()?.survey;
        if scenario.has_fence() {
            scenario.fit_fence()?;
        }
        scenario.algorithm(via.catalog)?;
        let (site, warnings) = (
            site_of(scenario, via.parent.site.as_ref())?,
            warnings.split_off(0),
        );
        (self.wanted, self.site) = (roster_of(scenario)?, site);
        self.warnings.extend(warnings);
        Ok(())
    }

    /// Relays that are shut out have no vote on that. So if the rest would have few to spare, this change only
    /// passes the vote to them, and those that are to leave vote until it has.
    fn move_vote_first(&mut self, last: &Roster) {
        let (link, next) = (last.link(), Vec::from_iter(self.wanted.link().voters()));
        let (staying, leaving): (Vec<_>, Vec<_>) = link.voters().partition(|id| next.contains(id));
        let spare = link.margin(link.electorate(), staying.iter().copied());
        if last.fence.is_some() && !leaving.is_empty() && spare < (staying.len() / 5) as isize {
            (self.wanted, self.changes.voters) = (last.clone(), Some(staying));
            let kept = self.after.iter_mut().zip(&self.before);
            kept.for_each(|(after, before)| after.survey.scenario = before.clone());
            self.crew = vec!["No relay is freed yet: this passes the vote to those that stay. Repeat this command once a run has committed with it.".into()];
        }
    }

    fn reinstate(&mut self, id: StationId, via: &Via) -> Result<()> {
        self.changes.reinstate.push(id);
        let row = &mut self.scenario()?.survey.scenario.stations[usize::from(id)];
        // A move has taken its role, if it stood in the fence.
        if row.role == Role::Retired {
            row.role = via.parent.roster.former_role(id).unwrap_or(Role::Rover);
        }
        self.take_scenario(via)
    }

    fn rename(&mut self, id: StationId, name: &str) -> Result<()> {
        let last = &self.wanted;
        ensure!(
            !name.is_empty() && name == name.trim() && !name.contains(char::is_control),
            "a name is one line of text, with no space at either end"
        );
        if let Some(other) = last.ids().find(|&it| last.name(it) == Some(name)) {
            anyhow::bail!("station {other} is named {name:?} already");
        }
        let new_name = |it| if it == id { Some(name) } else { last.name(it) };
        let names = Vec::from_iter(last.ids().map(|it| new_name(it).map(str::to_owned)));
        self.wanted = last.clone().named(names);
        self.changes.rename.push(id);
        if let Some(kept) = &mut self.after {
            kept.survey.scenario.stations[usize::from(id)].name = Some(name.into());
        }
        self.crew.push("Names do not go over the air. The station of --via has the new one, and the others drop the old. To give it to another rover: quiet-mesh rekey FOLDER --from this epoch's folder".into());
        Ok(())
    }
}
