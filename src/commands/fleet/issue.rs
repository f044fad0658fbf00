//! How a `fleet` command finds its turn, signs its change and hands it to a running station.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::change::Refusal;
use quiet_mesh_core::{Allowance, Catalog, Run, StationId};
use quiet_mesh_station::{
    Folder, NewEpoch, OperatorFolder, OperatorFolders, Roster, Secret, hand_announcement,
    hand_follower, note_in_force, random_secret, trial_announcement,
};

use super::changes::EpochDifference;
use super::edit::Edit;
use super::field::Change;
use super::hiding::check_hiding;
use super::kept::{keep, keep_spots};
use super::outcome::{Outcome, Stage};
use super::repeats::{asked, earlier, has_theft, is_done, pin};
use super::request::{self, Request};
use super::service::{LostService, less_the_retired};
use super::via::{Via, lost_quorum, no_quorum};
use super::waiting::{RUNS_AWAITED, await_commit, await_run, await_turn};

/// A station that refuses a change more often than this has more than a rival in the way.
const MOST_RETRIES: u32 = 3;

/// What one look at the station leads to.
enum Step {
    Tell(Box<Outcome>),
    /// Another change comes first.
    WaitFor(Box<Roster>),
}

pub(super) fn carry_out(mut change: Change, catalog: &Catalog) -> Result<()> {
    let mut folders = OperatorFolders::around(&change.target().fleet)?;
    // A theft that was signed while the change before it was under way.
    let mut signed: Option<Box<Outcome>> = None;
    let (mut retries, mut runs_apart, mut has_waited) = (0, 0, false);
    let mut passed_over = None;
    loop {
        let target = change.target();
        let turn = (!target.dry_run).then(|| folders.take_turn()).transpose()?;
        let mut via = Via::open(&target.via, &folders, catalog)?;
        // A command may have died between giving the station a change and telling it so.
        if via.pending.is_some() && via.holds_it_alone && !target.dry_run {
            via.folder.client().reload()?;
        }
        via.is_passed_over =
            passed_over.is_some() && passed_over == via.pending.as_ref().map(Roster::serial);
        // One that has just caught up with a rival is with its fleet again after a run.
        if has_waited && !via.is_with_fleet && runs_apart < RUNS_AWAITED {
            drop(turn);
            runs_apart += 1;
            await_run(&via, target)?;
            continue;
        }
        if !matches!(change, Change::Force { .. }) {
            via.check_is_with_fleet()?;
        }
        let step = match step(&mut change, &mut via, &folders) {
            // A rival has reached the station since it was read, or has begun. The next look finds that.
            Err(error)
                if retries < MOST_RETRIES && (error.is::<Refusal>() || via.has_moved_on()) =>
            {
                retries += 1;
                continue;
            }
            step => step?,
        };
        if let (Step::WaitFor(other), Change::Stolen { .. }, Some(_)) = (&step, &change, &turn) {
            // Whatever is in its way now is met again after the wait.
            let after = via.after(other, &folders);
            if let Ok(Step::Tell(it)) =
                after.and_then(|mut it| self::step(&mut change, &mut it, &folders))
            {
                signed = signed
                    .filter(|old| old.roster.serial() == it.roster.serial())
                    .or(Some(it));
            }
        }
        drop(turn);
        let target = change.target();
        match step {
            Step::WaitFor(other) => {
                let is_theft = matches!(change, Change::Stolen { .. });
                passed_over = await_turn(&via, &other, target, is_theft)?.then(|| other.serial());
            }
            Step::Tell(mut outcome) => {
                let own = signed
                    .take()
                    .filter(|it| it.roster.serial() == outcome.roster.serial());
                outcome.is_repeat &= own.is_none_or(|it| it.is_repeat);
                outcome.report(&change, &via)?;
                // A theft that has gone ahead of a change which others hold can still lose, and must then be signed
                // again. A stand-in's clock may be waiting for this command, but not if a run has started meanwhile.
                // That may have spread the rival, and used up the theft's lead.
                let has_rival = outcome.roster.is_theft
                    && outcome.stage == Stage::UnderWay
                    && (via.pending.as_ref())
                        .is_some_and(|it| it.serial() != outcome.roster.serial());
                let may_lose = !via.holds_it_alone && !via.status.virtual_clock;
                let waits = target.wait || has_rival && (may_lose || via.has_run_started());
                if !waits || await_commit(&via, &change, &outcome.roster)? {
                    if waits && outcome.stage == Stage::UnderWay {
                        outcome.report_in_force(&change, &via)?;
                    }
                    if waits || outcome.stage == Stage::InForce && !target.dry_run {
                        outcome
                            .new_folders()
                            .for_each(|it| note_in_force(&it.1, outcome.roster.epoch));
                    }
                    let folder = outcome.folder.filter(|_| !target.dry_run);
                    return Ok(folder.iter().try_for_each(|it| request::note_told(it))?);
                }
            }
        }
        (retries, has_waited) = (0, true);
    }
}

/// Hands over the last change that these folders have made, if it can still take force and the station lacks
/// it. Another station may have it, and a rival would undo what the operator was told of.
///
/// Returns it if the station holds a rival that goes first.
fn finish_last<'a>(via: &mut Via, folders: &'a OperatorFolders) -> Result<Option<&'a Roster>> {
    let last = (folders.all().iter()).rfind(|it| Request::of(it.path()).is_some());
    let mut line = last.into_iter().flat_map(|it| folders.line_of(&it.roster));
    let Some(last) = line.find(|it| it.roster.is_child_of(&via.parent.roster)) else {
        return Ok(None);
    };
    if via.pending.as_ref().map(Roster::serial) != Some(last.roster.serial()) {
        via.check_stays_in(&last.roster)?;
        match hand_over(last.path(), via) {
            Err(error) if error.is::<Refusal>() && via.pending.is_some() => {
                return Ok(Some(&last.roster));
            }
            handed => handed?,
        }
        (via.pending, via.holds_it_alone) = (Some(last.roster.clone()), false);
    }
    Ok(None)
}

fn step(change: &mut Change, via: &mut Via, folders: &OperatorFolders) -> Result<Step> {
    let (tell, wait) = (
        |it| Ok(Step::Tell(Box::new(it))),
        |it| Ok(Step::WaitFor(Box::new(it))),
    );
    let is_dry = change.target().dry_run;
    let refused = if is_dry {
        None
    } else {
        finish_last(via, folders)?
    };
    if let Some(pending) = &via.pending {
        via.check_stays_in(pending)?;
    }
    if !pin(change, via, folders)? {
        return wait(via.pending.clone().expect("only that has the station"));
    }
    let earlier = earlier(change, via, folders)?;
    let is_pending = |it: &&OperatorFolder| {
        (via.pending.as_ref()).is_some_and(|pending| pending.serial() == it.roster.serial())
    };
    if let Some(made) = earlier.filter(is_pending) {
        if !via.is_early() {
            via.folder.take_names(made.path(), via.catalog)?;
        }
        return tell(Outcome::repeat(made, Stage::UnderWay));
    }
    let in_force = earlier.filter(|it| via.parent.roster.follows(&it.roster));
    if is_done(change, in_force, via, folders)? {
        let none = || Outcome::nothing_to_do(&via.parent.roster, Stage::InForce);
        return tell(in_force.map_or_else(none, |it| Outcome::repeat(it, Stage::InForce)));
    }
    check_no_round_waits(via, folders)?;
    let (mut draft, mut notes) = match via.pending.clone() {
        None => (Draft::of(change, via, folders, &[])?, Vec::new()),
        Some(pending) if has_theft(&pending, change)? => {
            return tell(Outcome::nothing_to_do(&pending, Stage::UnderWay));
        }
        Some(pending) => {
            via.parent.outrank(&pending);
            let was_refused =
                refused.is_some_and(|it| earlier.is_some_and(|own| own.roster == *it));
            match go_ahead(change, via, folders, &pending)?.filter(|_| !was_refused) {
                Some((draft, note)) => (draft, vec![note]),
                None if is_dry => {
                    let note = format!(
                        "It would wait for epoch {}, which is due with run {}, and whose changes are left out of this.",
                        pending.epoch, pending.first_run
                    );
                    (Draft::of(change, via, folders, &[])?, vec![note])
                }
                None => return wait(pending),
            }
        }
    };
    notes.extend(passed_over(via, folders));
    let lost = earlier.filter(|_| in_force.is_none() && !is_dry);
    notes.extend(lost.map(void_folders).transpose()?.flatten());
    draft.edit.crew.extend(notes);
    tell(draft.sign(change, via)?)
}

/// The draft of a theft that is to take the place of the `pending` change, and what to say of that. Any other
/// command waits, unless it is forced. So does a theft if a run may be about to commit the other, or if it would
/// leave another thief in.
fn go_ahead(
    change: &Change,
    via: &Via,
    folders: &OperatorFolders,
    pending: &Roster,
) -> Result<Option<(Draft, String)>> {
    let (
        last,
        Roster {
            epoch, first_run, ..
        },
    ) = (&via.parent.roster, pending);
    let is_forced = matches!(change, Change::Force { .. });
    if !matches!(change, Change::Stolen { .. }) && !is_forced || !pending.has_operator_key_of(last)
    {
        return Ok(None);
    }
    // Two that start from different stations in one run race for the air, and the theft may lose.
    // One that is merely late may have spread in the last run, and be committed by the next.
    let is_in_time = |it: &Draft| {
        it.roster.first_run < first_run + Run::from(via.holds_it_alone) || via.is_passed_over
    };
    // Rovers that are stolen together go out together, unless that would leave no quorum.
    if !is_forced && pending.is_theft && pending.new_hardware().is_empty() {
        let both = Draft::of(change, via, folders, &pending.retired).ok();
        let note = format!("This takes the place of epoch {epoch}, and shuts its rovers out too.");
        return Ok(both.filter(is_in_time).map(|it| (it, note)));
    }
    let draft = Draft::of(change, via, folders, &[])?;
    let goes_first = is_forced || !pending.is_theft && is_in_time(&draft);
    let note = format!(
        "This goes ahead of epoch {epoch}, which was due with run {first_run}. Once this is in force that is dropped, with any folders that it made, so repeat its command then."
    );
    Ok(goes_first.then_some((draft, note)))
}

/// A note, if `provision` has made a later epoch that the station lacks. Another station may have it.
fn passed_over(via: &Via, folders: &OperatorFolders) -> Option<String> {
    let last = folders
        .all()
        .last()
        .filter(|it| Request::of(it.path()).is_none())?;
    let is_held = via
        .pending
        .as_ref()
        .is_some_and(|it| it.serial() == last.roster.serial());
    (last.roster.is_child_of(&via.parent.roster) && !is_held).then(|| {
        format!(
            "That station has not been given {}, so this has none of its changes. Only one of the two can take force.",
            last.path().display()
        )
    })
}

/// Stations that have had their visit take no change under the old operator key, and would undo it.
fn check_no_round_waits(via: &Via, folders: &OperatorFolders) -> Result<()> {
    let (last, next_run) = (&via.parent.roster, via.next_run()?);
    let is_to_come = |it: &&OperatorFolder| {
        let it = &it.roster;
        !it.has_operator_key_of(last) && it.follows(last) && it.first_run >= next_run
    };
    match folders.all().iter().rfind(is_to_come) {
        Some(round) => bail!(
            "epoch {} goes by hand from run {}, and the stations that have it take no other change until then. Repeat this once it has begun, or make the change by hand too, with `provision --after {}`. If no station has it, erase that folder",
            round.roster.epoch,
            round.roster.first_run,
            round.path().display()
        ),
        None => Ok(()),
    }
}

/// A change on the epoch in force, for the earliest run. Nothing of it is written yet.
struct Draft {
    edit: Edit,
    roster: Roster,
    /// The runs that it needs to spread.
    runs: Run,
}

impl Draft {
    /// It also has these ids `retired`.
    fn of(
        change: &Change,
        via: &Via,
        folders: &OperatorFolders,
        retired: &[StationId],
    ) -> Result<Self> {
        let (mut edit, parent) = (Edit::of(change, via, folders)?, &via.parent);
        edit.changes.retire.extend(retired);
        let mut roster = edit.roster(via.next_run()? + 1, via)?;
        roster.is_theft = matches!(change, Change::Stolen { .. });
        via.check_stays_in(&roster)?;
        let whole = trial_announcement(parent, &roster, edit.site.as_ref(), &edit.changes)?;
        let fleet = parent.roster.fleet(via.catalog)?;
        let runs = Allowance::of(&fleet, parent.abridged(&whole).len() as u16).runs;
        roster.first_run = via.first_run(runs)?;
        Ok(Draft { edit, roster, runs })
    }

    /// Writes the epoch and hands it over, unless this is a dry run.
    fn sign(self, change: &Change, via: &Via) -> Result<Outcome> {
        let (
            Draft {
                edit,
                mut roster,
                runs,
            },
            parent,
        ) = (self, &via.parent);
        let request = describe(change, &edit, &roster, via)?;
        if change.target().dry_run {
            return Ok(Outcome::new(roster, None, request, Stage::Tried));
        }
        // A run may have started meanwhile.
        roster.first_run = via.first_run(runs)?;
        let mut site = edit.site.clone();
        if let Some(site) = site
            .as_mut()
            .filter(|_| roster.shuts_out_hardware_of(&parent.roster))
        {
            site.secret = *random_secret()?;
        }
        let out = change
            .target()
            .fleet
            .join(format!("epoch-{}", roster.epoch));
        let after = (parent, &edit.changes);
        let new = NewEpoch::over_the_air(&out, after, &roster, site.as_ref(), Secret::Random)?;
        if let Some(kept) = &edit.after {
            let scenario = &kept.survey.scenario;
            keep_spots(scenario, &new)?;
            if !kept.is_stale {
                keep(scenario, &kept.unsurveyed, &new)?;
            }
            if !kept.is_stale && roster.fence != parent.roster.fence {
                less_the_retired(scenario, &roster).save_for_crew(&out)?;
            }
        }
        request.write_to(&out)?;
        new.sync()?;
        new.finish()?;
        hand_over(&out, via).context(
            "the change is signed, but may not have reached the fleet: repeat the command, --via this station or another",
        )?;
        Ok(Outcome::new(roster, Some(out), request, Stage::UnderWay))
    }
}

/// Checks what `roster` does to the fleet, prints the warnings, and returns what else there is to tell.
fn describe(change: &Change, edit: &Edit, roster: &Roster, via: &Via) -> Result<Request> {
    let last = &via.parent.roster;
    let lost = |roster| lost_quorum(via, roster);
    let loss = lost(roster);
    if let (Change::Replace { .. } | Change::Retire { .. }, Some(loss)) = (change, &loss) {
        ensure!(
            lost(last).as_ref() == Some(loss),
            "without that hardware, {loss}. Bring those on the air first. If it is stolen, say `fleet stolen`"
        );
    }
    let mut warnings = edit.warnings.clone();
    warnings.extend(
        loss.or_else(|| no_quorum(via))
            .filter(|_| !roster.is_forced),
    );
    let mut difference = EpochDifference::between(last, roster)?;
    if edit.site != via.parent.site || roster.fence != last.fence {
        difference.note_new_ground();
    }
    let mut request = Request {
        asked: asked(change, last)?,
        changes: serde_json::to_value(&difference)?,
        lines: difference.lines(last, roster),
        crew: edit.crew.clone(),
        ..Default::default()
    };
    if let Some(kept) = &edit.after {
        let scenario = &kept.survey.scenario;
        let is_fixed = |id: &StationId| scenario.station(*id).is_in_fence();
        let place = |id| (id, scenario.locate(scenario.station(id).place).to_string());
        request.places = (roster
            .new_hardware()
            .into_iter()
            .filter(is_fixed)
            .map(place))
        .collect();
        // A theft must go through, and a survey only says where the relays stand.
        let may_refuse = match change {
            Change::Apply { new, unfenced, .. } => (!unfenced).then_some(&**new),
            _ => None,
        };
        if !kept.is_stale {
            warnings.extend(check_hiding(scenario, roster, Some(last), may_refuse)?);
            warnings.extend(less_the_retired(scenario, roster).class_warnings());
        }
        if let Some(was) = &edit.before {
            let unserved = LostService::between((was, last), (scenario, roster));
            request.lines.extend(unserved.lines(was, roster));
            request.unserved = serde_json::to_value(unserved)?;
        }
    }
    if edit.before.is_none() && roster.fence != last.fence {
        warnings.push("these folders lack the fleet's present floor, so nothing shows who loses service. --scenario gives it".into());
    }
    warnings.iter().for_each(|it| eprintln!("warning: {it}"));
    Ok(request)
}

/// Erases the stations' folders of an epoch that has `lost`, and says so if it had any.
fn void_folders(lost: &OperatorFolder) -> Result<Option<String>> {
    let new = lost.roster.new_hardware();
    for folder in new.iter().map(|&id| Folder::of(lost.path(), id)) {
        if folder.path().exists() && !folder.has_started() {
            fs::remove_dir_all(folder.path())?;
        }
    }
    Ok((!new.is_empty()).then(|| {
        format!(
            "Another change took force before epoch {}, so the folders that it made are void. Erase any that have gone to hardware, and use these.",
            lost.roster.epoch
        )
    }))
}

/// Gives the station the epoch in the folder `made`.
fn hand_over(made: &Path, via: &Via) -> Result<()> {
    let file = made.join(OperatorFolder::ANNOUNCEMENT);
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    if via.is_early() {
        hand_follower(
            &via.folder,
            via.parent.roster.epoch,
            &via.parent.abridged(&bytes),
        )?;
        return Ok(via.folder.client().reload().map(drop)?);
    }
    hand_announcement(&via.folder, &bytes, via.catalog)?;
    via.folder.client().reload()?;
    via.folder.take_names(made, via.catalog)
}
