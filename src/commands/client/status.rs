use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_client::{
    Battery, FenceReport, NextEpoch, NextRun, RadioState, StationClock, Status, Voting,
};
use quiet_mesh_core::Role;

use super::{connect, export, fence, print, print_json};

#[derive(Debug, clap::Args)]
pub struct ShowStatus {
    /// The station's folder
    folder: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print Prometheus metrics
    #[arg(long, conflicts_with = "json")]
    metrics: bool,
}

impl ShowStatus {
    pub(super) fn run(self) -> Result<ExitCode> {
        let (client, status) = connect(&self.folder)?;
        if self.metrics {
            print(client.metrics()?.trim_end())?;
        } else if self.json {
            let mut fields = serde_json::to_value(&status)?;
            fields["fence"] = serde_json::to_value(client.fence()?)?;
            fields["batteries"] = serde_json::to_value(client.batteries()?)?;
            print_json(&fields)?;
        } else {
            for (label, text) in lines(&status, client.fence()?, &client.batteries()?) {
                print(format!("{label:<9}{text}"))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn lines(
    status: &Status,
    fence: Option<FenceReport>,
    batteries: &[Battery],
) -> Vec<(&'static str, String)> {
    let name = status
        .name
        .as_ref()
        .map(|name| format!(" {}", crate::commands::terminal::quoted(name)));
    let standing = match (status.role, status.recovering) {
        (Role::Rover, false) => "a rover",
        (Role::Rover, true) => "a rover, recovering: no run has granted its claim yet",
        (Role::Relay, _) => "a relay",
        _ => "retired",
    };
    let Status {
        station,
        epoch,
        algorithm,
        rovers,
        quorum,
        voters,
        ..
    } = status;
    let voting = match status.voting {
        Some(Voting::Votes) => ", which votes",
        Some(Voting::Behind) => ", behind: it votes once it has caught up",
        Some(Voting::CannotSave) => ", which cannot save its votes",
        Some(Voting::NoVote) => ", with no vote",
        None => "",
    };
    let is_fenced = status.voting.is_some() || fence.is_some() || ![0, *rovers].contains(voters);
    let of_fence = if is_fenced && *voters > 0 {
        format!(" of {voters} fixed stations")
    } else {
        String::new()
    };
    let next = status.next_epoch.as_ref().map(next_epoch);
    let radio = match status.radio {
        RadioState::Attached => "attached",
        RadioState::Down => "down",
        RadioState::Refused => "refused",
    };
    let mut lines = vec![
        (
            "station",
            format!("{station}{}, {standing}{voting}", name.unwrap_or_default()),
        ),
        (
            "fleet",
            format!("{algorithm} on {rovers} rovers, with a quorum of {quorum}{of_fence}"),
        ),
        ("epoch", format!("{epoch}{}", next.unwrap_or_default())),
        ("version", status.version.clone()),
        ("radio", radio.to_owned()),
        ("clock", clock(status)),
    ];
    lines.extend(status.time.map(|time| ("time", format!("{time:.0}"))));
    if let Some((next @ NextRun { run, .. }, now)) = status.next_run.zip(status.time)
        && let Some(start) = next.own_start()
    {
        let left = start.duration_since(now).as_secs();
        lines.push((
            "next",
            format!("run {run} starts at {start:.0}, in {left} s"),
        ));
    }
    if status.role == Role::Rover {
        let values = (status.input.iter()).map(|it| match it.value {
            Some(value) => format!("{} {value}", it.field),
            None => format!("{} not set", it.field),
        });
        let doubt = if status.recovering {
            " on its disk, which may be old"
        } else {
            ""
        };
        lines.push(("input", values.collect::<Vec<_>>().join(", ") + doubt));
    }
    lines.extend(status.reports.map(|it| {
        let heard = (it.last_heard_run).map_or("not answered yet".into(), |run| {
            format!("last answered run {run}")
        });
        (
            "reports",
            format!(
                "{} waiting ({} bytes), and base camp has {heard}",
                it.waiting, it.waiting_bytes
            ),
        )
    }));
    let progress = status.progress;
    if progress.entries > 0 {
        lines.push((
            "run",
            format!("{} entries, {} votes", progress.entries, progress.votes),
        ));
    }
    let discards = status
        .discarded_frames
        .by_cause()
        .into_iter()
        .filter(|&(_, count)| count > 0);
    let discards = Vec::from_iter(
        discards.map(|(cause, count)| format!("{count} {}", cause.replace('_', " "))),
    );
    if !discards.is_empty() {
        lines.push(("frames", format!("discarded {}", discards.join(", "))));
    }
    lines.extend(status.battery.map(|it| ("battery", format!("{it}%"))));
    lines.extend(fence.iter().flat_map(|it| fence::lines(it, batteries)));
    lines.extend(status.alarms.iter().map(|alarm| ("alarm", alarm.clone())));
    lines
}

fn next_epoch(next: &NextEpoch) -> String {
    let holders = match next.lacking.as_deref() {
        None => String::new(),
        Some([]) => ", which every station has".into(),
        Some(ids) => format!(
            ", not yet confirmed by {}: {}",
            ids.len(),
            export::some_ids(ids)
        ),
    };
    format!(", then {} from run {}{holders}", next.epoch, next.first_run)
}

fn clock(status: &Status) -> String {
    let Some(StationClock { run, slot }) = status.clock else {
        return "no time lock, so the station is silent and takes no input".to_owned();
    };
    match run {
        None => "before the first run".to_owned(),
        Some(run) if slot == status.slots_per_run => format!("run {run} is over"),
        Some(run) => format!("run {run}, slot {slot} of {}", status.slots_per_run),
    }
}
