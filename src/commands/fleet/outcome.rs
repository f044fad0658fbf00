//! What a `fleet` command tells of its change, and how it waits for that.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Run, StationId};
use quiet_mesh_station::{Folder, OperatorFolder, Roster, unspread_epochs};
use serde_json::json;

use super::changes::EpochDifference;
use super::hiding::check_hiding;
use super::issue::{Edit, Via};
use super::kept::have_one_ground;
use super::request::Request;
use super::via::{lost_quorum, too_few_rovers};
use super::warnings::warnings;
use crate::commands::terminal::print;

/// `--wait` gives up so many runs after the first.
const RUNS_AWAITED: Run = 6;

pub(super) struct Outcome {
    /// The epoch that first had the change, and has the folders of its new hardware.
    pub made: OperatorFolder,
    /// The epoch with which it takes effect.
    pub given: Roster,
    /// Whether an earlier command had made both.
    pub is_repeat: bool,
}

impl Outcome {
    /// The change is told against the `last` epoch that the station held.
    pub fn report(&self, via: &Via, edit: &Edit, last: &Roster, as_json: bool) -> Result<()> {
        let (roster, out) = (&self.given, self.made.path());
        let lost = lost_quorum(&via.folder, &via.status, roster).filter(|_| !self.is_repeat);
        let too_few = too_few_rovers(&via.folder, &via.status);
        for warning in (edit.warnings.iter().chain(&lost).chain(&too_few))
            .chain(&check_hiding(&edit.scenario, roster, Some(last), None)?)
            .chain(&warnings(&edit.scenario, roster)?)
        {
            eprintln!("warning: {warning}");
        }
        let (epoch, first_run) = (roster.epoch, roster.first_run);
        let home = via.home.path();
        let out = (out.strip_prefix(home.canonicalize()?)).map_or(out.clone(), |it| home.join(it));
        let out = PathBuf::from_iter(out.components().filter(|it| it.as_os_str() != "."));
        let new = self.made.roster.new_hardware().into_iter();
        let new = Vec::from_iter(new.filter(|&id| Folder::of(&out, id).path().exists()));
        let mut difference = EpochDifference::between(last, roster)?;
        let mut taken_back = via.latest().successors()?;
        taken_back.retain(|it| it.epoch < epoch);
        difference.take_back(&taken_back, roster);
        let held = via.folder_of(last).unwrap_or(edit.last).site()?;
        if edit.site != edit.last.site()? || !have_one_ground(edit.site.as_ref(), held.as_ref()) {
            difference.note_new_ground();
        }
        let folder = |id| Folder::of(&out, id).path().display().to_string();
        let errand = |&id: &StationId| match &edit.scenario.stations[usize::from(id)] {
            it if it.is_in_fence() => format!(
                "Move {} to new hardware, and start that at {}.",
                folder(id),
                edit.scenario.locate(it.place)
            ),
            _ => format!("Move {} to new hardware, and start that.", folder(id)),
        };
        let crew = Vec::from_iter(new.iter().map(errand).chain(edit.crew.clone()));
        let mut when = Vec::new();
        if self.is_repeat {
            when.push(format!(
                "Epoch {} has this change already, so no other is made.",
                self.made.roster.epoch
            ));
            when.extend((!new.is_empty()).then(|| {
                "If a copy of its new folder is lost, erase that folder and repeat the command."
                    .into()
            }));
        }
        let last_run = via.status.last_run.unwrap_or(0);
        let wait_ns = roster.start().ns - via.seen.in_force().start().ns_of(last_run);
        when.push(match epoch > via.status.epoch {
            true => format!(
                "It takes effect with run {first_run}, as epoch {epoch}, within {} s. `quiet-mesh status` shows who has it.",
                wait_ns.max(0) / 1_000_000_000
            ),
            false => format!("It is in force at that station, in epoch {epoch}."),
        });
        Ok(print(match as_json {
            true => json!({
                "epoch": epoch, "first_run": first_run, "out": out.to_string_lossy(), "changes": difference,
                "folders": Vec::from_iter(new.iter().copied().map(folder)), "crew": crew, "repeat": self.is_repeat,
            }).to_string(),
            false => [difference.lines(last, roster), when, crew].concat().join("\n"),
        })?)
    }
}

/// Returns once a run has committed in one of the epochs that have the change, which may be made meanwhile.
/// Stations that hold the `erased` epoch by hand refuse those.
pub(super) fn await_commit(
    via: &Via,
    erased: Option<&Roster>,
    with_change: impl Fn() -> Result<Vec<Roster>>,
) -> Result<()> {
    let (client, mut epochs, mut read_at) = (via.folder.client(), Vec::new(), None);
    let by_hand = erased.map_or(String::new(), |Roster { epoch, .. }| {
        eprintln!("Waiting for a run to commit with the change, since stations may hold the erased epoch {epoch}.");
        format!(". If stations were given the erased epoch {epoch}, they refuse the change: make it by hand, with `provision --after`")
    });
    loop {
        let status = client.status()?;
        let now = (status.epoch, status.last_run);
        if read_at.replace(now) != Some(now) {
            epochs = with_change()?;
        }
        let has_change = |epoch| epochs.iter().any(|it| it.epoch == epoch);
        if status.last_commit.is_some_and(|it| has_change(it.epoch)) && has_change(status.epoch) {
            return await_remade(via, &epochs, status.last_run);
        }
        let awaited = epochs
            .iter()
            .find(|it| it.epoch >= status.epoch)
            .with_context(|| {
                format!(
                    "epoch {} has begun without the change, so it has been taken back",
                    status.epoch
                )
            })?;
        let from = awaited.first_run.max(via.status.last_run.unwrap_or(0));
        ensure!(
            status.last_run < Some(from + RUNS_AWAITED),
            "that station has seen no run commit in epoch {}. If it is cut off, the fleet has not heard of the change: repeat it --via another station{by_hand}",
            awaited.epoch
        );
        sleep(Duration::from_millis(200));
    }
}

/// Returns once the fleet has each of these `epochs` that a theft has cancelled and made again. Until
/// then it would be lost with the station. The theft committed by run `from`.
fn await_remade(via: &Via, epochs: &[Roster], from: Option<Run>) -> Result<()> {
    let is_remade =
        |it: &&Roster| Request::of(&via.path_for(it)).is_some_and(|it| it.asked.is_none());
    for remade in epochs.iter().filter(is_remade) {
        loop {
            let status = via.folder.client().status()?;
            if !unspread_epochs(&via.folder, via.catalog)?.contains(&remade.epoch) {
                break;
            }
            ensure!(
                status.last_run < Some(from.unwrap_or(0) + RUNS_AWAITED),
                "the change is in force, but that station alone has epoch {}, which was made again: repeat the command --via another station",
                remade.epoch
            );
            sleep(Duration::from_millis(200));
        }
    }
    Ok(())
}
