//! Epochs by hand that the operator's folder has made, and that no run is seen to have committed.
//!
//! The new keys may be written anywhere, as to a stick. So the folder that they were made from notes the round.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use quiet_mesh_private::create_private;
use quiet_mesh_station::{OperatorFolders, Roster};

use super::field::Change;
use super::via::{Footing, Via};

/// Starts the name of a note, which has the round's roster.
const NOTE: &str = "by-hand-";

/// Notes the epoch by hand of `roster`, before any station can have it.
pub(super) fn note(roster: &Roster, folders: &OperatorFolders) -> Result<()> {
    let home = folders.named();
    let write = || {
        let mut file = create_private(&home.join("round.new"))?;
        file.write_all(&serde_json::to_vec(roster)?)?;
        file.sync_all()?;
        let name = format!("{NOTE}{}.json", roster.epoch);
        fs::rename(home.join("round.new"), home.join(name))?;
        File::open(home)?.sync_all()
    };
    write().with_context(|| format!("cannot write to {}", home.display()))
}

/// Those that can follow the epoch `in_force`, each with the note or the folder that shows it.
pub(super) fn open_rounds(
    in_force: &Roster,
    folders: &OperatorFolders,
) -> Result<Vec<(Roster, PathBuf)>> {
    let mut rounds = Vec::new();
    for folder in folders.all() {
        rounds.push((folder.roster.clone(), folder.path().to_owned()));
        for file in fs::read_dir(folder.path())?.flatten() {
            let name = file.file_name();
            let number =
                (name.to_str()).and_then(|it| it.strip_prefix(NOTE)?.strip_suffix(".json"));
            if number.and_then(|it| it.parse().ok()) > Some(in_force.epoch) {
                let roster = Roster::glance(&file.path()).context(
                    "an epoch by hand may be waiting. If no station has it, erase its note",
                )?;
                rounds.push((roster, file.path()));
            }
        }
    }
    rounds.retain(|it| !it.0.has_operator_key_of(in_force) && it.0.follows(in_force));
    Ok(rounds)
}

/// Fails if a child of `parent` would leave out a round that may have had a quorum. Stations that hold a proposal of
/// that round take no such epoch.
pub(super) fn check_none_is_left_out(
    parent: &Roster,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<()> {
    let started = via
        .status
        .clock
        .and_then(|it| it.run)
        .max(via.status.last_run);
    let has_lost = |round: &Roster| {
        via.footing == Footing::Settled
            && (via.status.last_commit).is_some_and(|it| it.run >= round.not_before)
    };
    let mut rounds = open_rounds(parent, folders)?;
    rounds.retain(|it| started >= Some(it.0.not_before) && !has_lost(&it.0));
    if let Some((round, trace)) = rounds.iter().max_by_key(|it| it.0.serial()) {
        bail!(
            "epoch {} has gone by hand since run {}, and may have had a quorum: say --after its folder, or --via a station that has begun it. If no station has it, erase {}",
            round.epoch,
            round.not_before,
            trace.display()
        );
    }
    Ok(())
}

/// A station that has had its visit takes no change under the old operator key, so such a change would split the
/// fleet. Once the fleet is seen to have gone on without the round, a theft comes first, and makes the round void.
pub(super) fn check_no_round_waits(
    change: &Change,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<()> {
    let rounds = open_rounds(&via.parent.roster, folders)?;
    let Some((round, _)) = rounds.iter().max_by_key(|it| it.0.serial()) else {
        return Ok(());
    };
    let (epoch, first_run) = (round.epoch, round.not_before);
    let traces = Vec::from_iter(rounds.iter().map(|it| &it.1));
    let is_late = via.status.last_commit.is_some_and(|it| it.run >= first_run);
    if is_late && via.footing == Footing::Settled && matches!(change, Change::Stolen { .. }) {
        eprintln!(
            "warning: epoch {epoch}, which goes by hand, did not take force with run {first_run}, and this makes it void. Stations that have had its visit stay out until another round: make that with `provision --after --via`"
        );
        return Ok(());
    }
    bail!(
        "epoch {epoch} goes by hand from run {first_run}, and the stations that have it take no other change. Repeat this with its folder once it has begun, or make the change by hand too, with `provision --after` that folder. If no station has it, erase {traces:?}"
    )
}
