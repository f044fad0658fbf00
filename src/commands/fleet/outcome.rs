//! What a `fleet` command tells of its change. It says that a change is in force only once it has seen that.

use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::StationId;
use quiet_mesh_station::{Folder, OperatorFolder, Roster};
use serde::Serialize;
use serde_json::json;

use super::field::Change;
use super::request::Request;
use super::status::Absent;
use super::via::Via;
use crate::commands::terminal::print;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Stage {
    /// A dry run has made nothing.
    Tried,
    /// No station has been given it.
    Signed,
    /// The station has the change, and passes it on.
    UnderWay,
    /// The station plays it.
    InForce,
}

pub(super) struct Outcome {
    /// The epoch that has the change.
    pub roster: Roster,
    /// Its folder, if these folders made it for the change.
    pub folder: Option<PathBuf>,
    pub request: Request,
    pub stage: Stage,
    /// Whether no epoch was needed, since an earlier one has the change.
    pub is_repeat: bool,
}

impl Outcome {
    pub fn new(roster: Roster, folder: Option<PathBuf>, request: Request, stage: Stage) -> Self {
        Outcome {
            roster,
            folder,
            request,
            stage,
            is_repeat: false,
        }
    }

    pub fn repeat(made: &OperatorFolder, stage: Stage) -> Self {
        Outcome {
            roster: made.roster.clone(),
            folder: Some(made.path().into()),
            request: Request::of(made.path()).unwrap_or_default(),
            stage,
            is_repeat: true,
        }
    }

    pub fn nothing_to_do(has_it: &Roster, stage: Stage) -> Self {
        Outcome {
            is_repeat: true,
            ..Outcome::new(has_it.clone(), None, Request::default(), stage)
        }
    }

    /// Those that it has made for new hardware, and that are still there.
    pub fn new_folders(&self) -> impl Iterator<Item = (StationId, Folder)> {
        let folder = |id| Some((id, Folder::of(self.folder.as_ref()?, id)));
        let new = self.roster.new_hardware().into_iter().filter_map(folder);
        new.filter(|it| it.1.path().exists())
    }

    /// Ends a wait that it was reported before.
    pub fn report_in_force(&mut self, change: &Change, via: &Via) -> Result<()> {
        self.stage = Stage::InForce;
        match change.target().json {
            true => self.report(change, via),
            false => Ok(print(format!("Epoch {} is in force.", self.roster.epoch))?),
        }
    }

    pub fn report(&self, change: &Change, via: &Via) -> Result<()> {
        let (
            Roster {
                epoch,
                not_before: first_run,
                ..
            },
            request,
        ) = (&self.roster, &self.request);
        let new = Vec::from_iter(self.new_folders());
        let errand = |(id, folder): &(StationId, Folder)| {
            let place = (request.places.get(id)).map_or(String::new(), |it| format!(" at {it}"));
            format!(
                "Move {} to new hardware, and start that{place}.",
                folder.path().display()
            )
        };
        let crew = Vec::from_iter(new.iter().map(errand).chain(request.crew.clone()));
        let closes = matches!(change, Change::Season { .. }) && self.stage != Stage::InForce;
        let absent = closes.then(|| Absent::seen_by(via));
        if change.target().json {
            let folders = new.iter().map(|it| it.1.path().to_string_lossy());
            return Ok(print(json!({
                "epoch": epoch, "first_run": first_run, "stage": self.stage, "repeat": self.is_repeat,
                "out": self.folder.as_ref().map(|it| it.to_string_lossy()),
                "changes": request.changes, "unserved": request.unserved, "uncounted": absent.flatten(),
                "folders": Vec::from_iter(folders), "crew": crew,
            }))?);
        }
        let mut lines = request.lines.clone();
        lines.extend(
            absent
                .into_iter()
                .flat_map(|it| uncounted_lines(it, &via.parent.roster)),
        );
        if self.is_repeat {
            lines.push(format!(
                "Epoch {epoch} has this change already, so no other is made."
            ));
        }
        let wait_s = (first_run + 1).saturating_sub(via.next_run()?) * via.parent.roster.period_s();
        lines.push(match self.stage {
            Stage::Tried => format!("Nothing has been changed. This would be due with run {first_run}."),
            Stage::UnderWay if self.roster.is_forced => format!("The --via station passes it on as epoch {epoch}. Each that hears of it plays it from run {first_run}."),
            Stage::Signed => unreachable!("that is told with no station"),
            Stage::InForce => "It is in force at the --via station.".into(),
            Stage::UnderWay => format!(
                "It is not in force yet. The --via station passes it on as epoch {epoch}, which is due with run {first_run}, within {wait_s} s, if a run commits it by then. `quiet-mesh fleet status` shows when it has begun."
            ),
        });
        if let (Change::Stolen { .. }, Stage::UnderWay, [(id, _)]) = (change, self.stage, &new[..])
        {
            lines.push(format!(
                "It shuts out the hardware that is station {id} now. If its new folder is stolen too, say --joined {epoch}."
            ));
        }
        Ok(print([lines, crew].concat().join("\n"))?)
    }
}

/// A season counts an input only in a run of its own, and the next takes what is left.
fn uncounted_lines(absent: Option<Vec<Absent>>, roster: &Roster) -> Vec<String> {
    let Some(absent) = absent else {
        return vec!["The --via station cannot tell whose inputs are not yet counted. A rover that has committed a run can.".into()];
    };
    let fate = match absent.is_empty() {
        true => "The last commit counted every rover.",
        false => {
            "What these rovers have taken since goes to the next season, unless a run counts them before it begins."
        }
    };
    let lines = absent
        .iter()
        .map(|it| format!("not counted: {}", it.describe(roster)));
    lines.chain([fate.into()]).collect()
}
