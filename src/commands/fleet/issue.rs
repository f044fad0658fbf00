//! How a `fleet` command looks at a running station, takes a step, and waits, until its change is made.

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::Catalog;
use quiet_mesh_core::change::Refusal;
use quiet_mesh_station::{OperatorFolders, note_in_force};

use super::apart::sign_theft;
use super::field::Change;
use super::outcome::{Outcome, Stage};
use super::overtaken::sign_again;
use super::prospects::void_twins;
use super::request;
use super::step::{Look, Step, can_be_beaten};
use super::thefts::Thefts;
use super::via::{Footing, Via};
use super::waiting::{RUNS_AWAITED, await_commit, await_roll_call, await_run, await_turn};

/// A station that refuses a change more often than this has more than a rival in the way.
const MOST_RETRIES: u32 = 3;

pub(super) fn carry_out(mut change: Change, catalog: &Catalog) -> Result<()> {
    let mut folders = OperatorFolders::around(&change.target().fleet)?;
    let Change::Stolen {
        fleet: target,
        id: name,
        joined,
        no_wait,
        after,
    } = &mut change
    else {
        return pursue(change, &mut folders, None, catalog);
    };
    target.wait = !*no_wait && !target.dry_run;
    if target.via.is_none() {
        ensure!(!target.dry_run, "a dry run needs --via");
        let id = Thefts::read(&folders)?.report((name, *joined), (None, *after), &folders)?;
        return sign_theft((id, *after), target, &mut folders, catalog);
    }
    let via = Via::open(target.via(), &folders, catalog)
        .and_then(|it| it.check_is_with_fleet().map(|()| it));
    let (mut thefts, is_dry) = (Thefts::read_for(target.dry_run, &folders)?, target.dry_run);
    let id = thefts.report((name, *joined), (via.as_ref().ok(), None), &folders)?;
    *name = format!("id:{id}");
    match is_dry {
        true => via.and_then(|_| pursue(change, &mut folders, Some(thefts), catalog)),
        false => (via.and_then(|_| pursue(change, &mut folders, None, catalog))).with_context(|| {
            format!("station {id} is listed as stolen, and every later change shuts it out, but that is not seen to be in force")
        }),
    }
}

/// A dry run of a theft brings the list that it would have left, as `tried`.
fn pursue(
    mut change: Change,
    folders: &mut OperatorFolders,
    mut tried: Option<Thefts>,
    catalog: &Catalog,
) -> Result<()> {
    // The epochs that this very command has signed, and those that it has told of.
    let (mut signed, mut told) = (Vec::new(), Vec::new());
    let (mut retries, mut unsettled_runs, mut has_waited) = (0, 0, false);
    let mut passed_over = None;
    if matches!(change, Change::Force { .. }) && !change.target().dry_run {
        await_roll_call(change.target(), folders, catalog)?;
    }
    loop {
        let target = change.target();
        let turn = (!target.dry_run).then(|| folders.take_turn()).transpose()?;
        let mut via = Via::open(target.via(), folders, catalog)?;
        // A command may have died between giving the station a change and telling it so.
        if via.pending.is_some() && !target.dry_run {
            via.folder.client().reload()?;
        }
        via.is_passed_over = passed_over.as_ref().is_some_and(|it| via.holds(it));
        let mut listed = Thefts::read_for(target.dry_run, folders)?;
        let thefts = tried.as_mut().unwrap_or(&mut listed);
        // One lost run is no reason to give up a wait, as when the station has just caught up with a rival.
        let step = if has_waited && !via.may_sign() && unsettled_runs < RUNS_AWAITED {
            Ok(Step::AwaitRun)
        } else {
            let look = Look {
                change: &mut change,
                via: &mut via,
                folders,
                thefts,
                signed: &mut signed,
                told: &told,
            };
            look.take_step()
        };
        drop(turn);
        let target = change.target();
        match step {
            // A rival has reached the station since it was read, or has begun. The next look finds that.
            Err(error)
                if retries < MOST_RETRIES && (error.is::<Refusal>() || via.has_moved_on()) =>
            {
                retries += 1;
                continue;
            }
            Err(error) => return Err(error),
            Ok(Step::AwaitRun) => {
                ensure!(
                    unsettled_runs < RUNS_AWAITED && !target.dry_run,
                    "epoch {} has this change, but that station has not seen a run commit in it. Repeat this once it has, or --via another",
                    via.parent.roster.epoch
                );
                unsettled_runs += 1;
                await_run(&via, target)?;
            }
            Ok(Step::WaitFor(other)) => {
                let is_theft = matches!(change, Change::Stolen { .. });
                passed_over = await_turn(&via, &other, target, is_theft)?.then_some(*other);
            }
            Ok(Step::Tell(mut outcome)) => {
                outcome.is_repeat &= !signed.contains(&outcome.roster.serial());
                told.push(outcome.roster.serial());
                if see_through(&mut outcome, &change, &via, folders)? {
                    return Ok(());
                }
            }
        }
        if via.footing == Footing::Settled {
            unsettled_runs = 0;
        }
        (retries, has_waited) = (0, true);
    }
}

/// Tells the `outcome`, and waits if it must. Returns false if the change has lost, and is to be signed again.
fn see_through(
    outcome: &mut Outcome,
    change: &Change,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<bool> {
    let target = change.target();
    // The command that waited for this theft may have been stopped.
    let is_awaited_theft = matches!(change, Change::Stolen { .. }) && target.wait;
    if is_awaited_theft && outcome.stage == Stage::InForce && outcome.roster.is_theft {
        sign_again(&outcome.roster, target, via.catalog);
    }
    outcome.report(change, via)?;
    if target.dry_run {
        return Ok(true);
    }
    // Nobody else would sign a theft again at once, so even --no-wait stays while a known rival can win.
    let is_at_risk =
        || matches!(change, Change::Stolen { .. }) && can_be_beaten(&outcome.roster, via, folders);
    let awaits_vote = target.wait && matches!(change, Change::Voters { .. });
    if outcome.stage == Stage::UnderWay && (target.wait || is_at_risk()) || awaits_vote {
        if !await_commit(via, change, &outcome.roster)? {
            return Ok(false);
        }
        if outcome.stage == Stage::UnderWay {
            if matches!(change, Change::Stolen { .. }) {
                sign_again(&outcome.roster, target, via.catalog);
            }
            outcome.report_in_force(change, via)?;
        }
    }
    if outcome.stage == Stage::InForce {
        (outcome.new_folders()).for_each(|it| note_in_force(&it.1, outcome.roster.epoch));
        (outcome.request.asked.iter())
            .try_for_each(|it| void_twins(&outcome.roster, it, folders))?;
    }
    (outcome.folder.iter()).try_for_each(|it| request::note_told(it))?;
    Ok(true)
}
