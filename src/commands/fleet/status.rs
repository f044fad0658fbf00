//! `fleet status`: the fleet as one running station sees it.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_client::RunReport;
use quiet_mesh_core::{Catalog, Role, Run, StationId};
use quiet_mesh_station::{OperatorFolder, OperatorFolders, Roster};
use serde::Serialize;
use serde_json::json;

use super::changes::EpochDifference;
use super::field::Target;
use super::prospects::{may_still_be_played, prospects};
use super::request::Request;
use super::thefts::Thefts;
use super::via::{Footing, Via, held_up};
use super::waiting::await_turn;
use crate::commands::terminal::{counted, print};

/// How far back a rover's last count is looked for: a week, at the usual period.
const RUNS_SEARCHED: Run = 1_000;

/// Of more stations than this, the text gives only the count.
const IDS_LISTED: usize = 20;

/// A rover that the last commit left out.
#[derive(Serialize)]
pub(super) struct Absent {
    station: StationId,
    name: Option<String>,
    /// The last run that had it, if the station recalls one.
    last_counted: Option<Run>,
}

impl Absent {
    /// None unless the station is a rover that has seen a run commit.
    pub fn seen_by(via: &Via) -> Option<Vec<Self>> {
        let (roster, (last, excluded)) = (&via.parent.roster, via.last_census()?);
        let client = (via.status.role == Role::Rover).then(|| via.folder.client())?;
        let runs = client.runs(last.saturating_sub(RUNS_SEARCHED)).ok()?;
        // A run from before an id had its hardware neither excludes nor counts it.
        let joined_by = |id| {
            (roster.joined_in(id) > 0).then(|| {
                let first = runs
                    .iter()
                    .find(|it| it.decision().is_some_and(|it| it.0.contains(&id)));
                first.map(|it| it.run)
            })
        };
        let absent = |&id: &StationId| {
            let had_it = |it: &&RunReport| it.decision().is_some_and(|it| !it.0.contains(&id));
            let last_counted = runs.iter().rfind(had_it).map(|it| it.run);
            Absent {
                station: id,
                name: roster.name(id).map(str::to_owned),
                last_counted: last_counted
                    .filter(|&run| joined_by(id).is_none_or(|it| it < Some(run))),
            }
        };
        let is_rover = |id: &&StationId| roster.has(**id) && roster.role(**id) == Role::Rover;
        Some(excluded.iter().filter(is_rover).map(absent).collect())
    }

    pub fn describe(&self, roster: &Roster) -> String {
        let rover = roster.describe(self.station);
        match self.last_counted {
            Some(run) => format!("{rover}, since run {run}"),
            None => rover,
        }
    }
}

/// The epochs that these folders have made for a command, and that the station neither has nor descends from. It
/// leaves out thefts, which have a list, and any whose command has been repeated.
fn not_taken(via: &Via, folders: &OperatorFolders) -> Vec<u32> {
    let is_held = |it: &OperatorFolder| {
        (via.pending.iter().chain([&via.parent.roster])).any(|held| held.follows(&it.roster))
    };
    let mut asked_since = Vec::new();
    let mut epochs = Vec::new();
    for made in folders.all().iter().rev() {
        let Some(Request { asked, .. }) = Request::of(made.path()) else {
            continue;
        };
        let is_repeated = asked.is_some() && asked_since.contains(&asked);
        if !is_held(made) && !is_repeated && !made.roster.is_theft {
            epochs.push(made.roster.epoch);
        }
        asked_since.push(asked);
    }
    epochs
}

/// The text fails while stolen hardware has keys. JSON lists that, for programs that watch a theft take force.
pub(super) fn show(target: &Target, catalog: &Catalog) -> Result<ExitCode> {
    let folders = OperatorFolders::around(&target.fleet)?;
    let mut via = Via::glance(target.via(), &folders, catalog)?;
    while let Some(pending) = via.pending.as_ref().filter(|_| target.wait) {
        await_turn(&via, pending, target, false)?;
        via = Via::glance(target.via(), &folders, catalog)?;
    }
    let (roster, status) = (&via.parent.roster, &via.status);
    let lacking = status.next_epoch.as_ref().and_then(|it| it.lacking.clone());
    let pending = via.pending.as_ref().map(|it| {
        let named = it
            .clone()
            .named(it.ids().map(|id| roster.name(id).map(str::to_owned)));
        EpochDifference::between(roster, &named).map(|difference| (named, difference))
    });
    let (pending, absent) = (pending.transpose()?, Absent::seen_by(&via));
    let (thefts, unheld) = (Thefts::read(&folders)?, not_taken(&via, &folders));
    let mut prospects = prospects(&via, &folders)?;
    prospects.extend(may_still_be_played(&via, &folders));
    let stolen = BTreeSet::from_iter(prospects.iter().flat_map(|it| thefts.still_in(it)));
    let has_lost = |it: &&OperatorFolder| {
        it.roster.is_theft
            && !roster.follows(&it.roster)
            && !via.holds(&it.roster)
            && !stolen.is_subset(&thefts.still_in(&it.roster))
    };
    let lost_theft = folders.all().iter().rfind(has_lost);
    let latest_unheld = (lost_theft.map(|it| it.roster.epoch)).max(unheld.first().copied());
    let is_with_fleet = via.footing != Footing::Apart;
    let (relays, retired) = (roster.relays.len(), roster.retired.len());
    let upkeep = via.folder.client().fence()?.map(|it| it.upkeep);
    let down =
        upkeep.map(|it| Vec::from_iter(it.down.iter().map(|it| it.station).chain(it.cut_off)));
    let every_s = roster.period_s() * via.runs(1);
    if target.json {
        let under_way = pending.map(|(it, changes)| {
            json!({ "epoch": it.epoch, "first_run": it.not_before, "changes": changes, "lacking": lacking })
        });
        print(json!({
            "epoch": roster.epoch, "season": status.season, "every_s": every_s,
            "rovers": status.rovers, "relays": relays, "retired": roster.retired, "quorum": status.quorum,
            "last_run": status.last_run, "last_commit": status.last_commit, "with_fleet": is_with_fleet,
            "under_way": under_way, "not_taken": latest_unheld, "stolen": stolen, "uncounted": absent, "relays_down": down,
        }))?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut lines = vec![format!(
        "epoch {}, season {}: {}, {}, {retired} retired; a quorum is {}; a run every {every_s} s",
        roster.epoch,
        status.season,
        counted(status.rovers, "rover"),
        counted(relays, "relay"),
        status.quorum
    )];
    lines.push(match status.last_commit {
        Some(it) => format!("last commit: run {}, in epoch {}", it.run, it.epoch),
        None => "last commit: none since that station started".into(),
    });
    let earlier = status.last_commit.map(|it| it.voters);
    lines.extend(earlier.filter(|it| usize::from(it.quorum) != status.quorum).map(|it| {
        format!(
            "That run still needed {} of epoch {}'s voters. The vote passes once enough of the new ones are on.",
            it.quorum, it.epoch
        )
    }));
    lines.extend((!is_with_fleet).then(|| {
        "That station is silent or cut off, so the fleet may have gone on without it.".into()
    }));
    lines.extend(
        absent
            .iter()
            .flatten()
            .map(|it| format!("not counted: {}", it.describe(roster))),
    );
    lines.extend(
        down.iter()
            .flatten()
            .map(|&id| format!("not heard: {}", roster.describe(id))),
    );
    match &pending {
        Some((next, difference)) => {
            lines.push(format!(
                "under way: epoch {}, due with run {}",
                next.epoch, next.not_before
            ));
            lines.extend(
                difference
                    .lines(roster, next)
                    .iter()
                    .map(|it| format!("  {it}")),
            );
            lines.extend(lacking.map(|ids| match ids.len() {
                1..=IDS_LISTED => format!("  not known to have it: {ids:?}"),
                count => format!("  not known to have it: {}", counted(count, "station")),
            }));
        }
        None => lines.push("No change is under way at that station.".into()),
    }
    lines.extend(held_up(status));
    lines.extend(unheld.iter().map(|epoch| {
        format!(
            "That station lacks epoch {epoch}, which these folders have made: repeat its command."
        )
    }));
    let left_in = pending.map(|it| thefts.still_in(&it.0));
    lines.extend(stolen.iter().map(|&id| {
        let way_on = match left_in.as_ref().is_some_and(|it| !it.contains(&id)) {
            true => "The change under way shuts it out",
            false => "Repeat `fleet stolen`",
        };
        format!(
            "stolen, and not seen to be shut out: {}. {way_on}.",
            roster.describe(id)
        )
    }));
    print(lines.join("\n"))?;
    Ok(ExitCode::from(u8::from(!stolen.is_empty())))
}
