use std::time::Duration;

use jiff::Timestamp;
use quiet_mesh_client::{
    FieldValue, NextEpoch, NextRun, RadioState, RosterEntry, RunProgress, Status, VERSION, Voting,
};
use quiet_mesh_core::chain::Disk;
use quiet_mesh_core::{FieldKind, Run};
use quiet_mesh_radio::LinkState;

use crate::Folder;
use crate::daemon::{DiskTask, State};
use crate::fleet::Identity;

/// The station's status, less its battery, reports and alarms.
pub(super) fn of(folder: &Folder, state: &State) -> Status {
    let (identity, node) = (&state.identity, state.node.status());
    let fleet = &identity.fleet;
    let filled = fleet
        .fields()
        .iter()
        .zip(node.input)
        .zip(state.node.revisions());
    let filled = filled
        .filter(|((field, _), _)| field.kind != FieldKind::Memo && fleet.is_rover(identity.id()));
    Status {
        version: VERSION.to_owned(),
        time: Some(Timestamp::now()),
        clock_error_s: state.clock_error_s(),
        next_run: node
            .time
            .map(|now| next_run(state, now.next_run().next_multiple_of(fleet.rest()))),
        fleet: identity.fleet_id().to_owned(),
        station: identity.id(),
        name: folder.own_name(&identity.card),
        role: fleet.roles()[usize::from(identity.id())],
        silent: state.silence().is_some(),
        epoch: fleet.epoch(),
        next_epoch: state.pending.as_ref().map(|next| next_epoch(state, next)),
        last_commit: state.node.last_commit(),
        season: fleet.season(),
        algorithm: fleet.algorithm().name(),
        rovers: fleet.rovers(),
        quorum: fleet.quorum(),
        voters: fleet.link().voters().count(),
        voting: voting(state),
        voters_sound: (node.last_run.as_ref()).is_some_and(|it| it.are_disks_sound),
        slots_per_run: fleet.timing().slots_per_run,
        radio: match state.link {
            LinkState::Attached => RadioState::Attached,
            LinkState::Connecting | LinkState::Down(_) => RadioState::Down,
            LinkState::Refused(_) => RadioState::Refused,
        },
        clock: node.time.map(Into::into),
        resend: state.node.resend(),
        forgot_keys: state.node.has_forgotten_keys(),
        lapse: state.node.lapse(),
        virtual_clock: state.clock_waits,
        last_run: state.last_run,
        skipped: state.node.numbering().clone(),
        rests: state.node.numbering().rests.clone(),
        recovering: node.recovering,
        disk_failing: state.faults.any(),
        input: (filled.map(|((field, value), revision)| FieldValue {
            field: field.name.clone(),
            kind: field.kind,
            value: field.reading(value as u32),
            max: field.max(),
            revision,
        }))
        .collect(),
        dropped: node.dropped,
        discarded_frames: state.node.discards(),
        battery: None,
        reports: None,
        progress: RunProgress {
            entries: node.entries,
            voted: node.voted,
            votes: node.votes,
        },
        alarms: Vec::new(),
    }
}

pub(super) fn voting(state: &State) -> Option<Voting> {
    Some(match state.node.voters_disk()? {
        _ if !state.node.has_vote() => Voting::NoVote,
        _ if state.faults.of(DiskTask::Save).is_some() || state.mark_error.is_some() => {
            Voting::CannotSave
        }
        Disk::Sound => Voting::Votes,
        Disk::Behind { .. } | Disk::Unmarked => Voting::Behind,
    })
}

fn next_epoch(state: &State, next: &Identity) -> NextEpoch {
    let (roster, epoch) = (&next.card.roster, state.identity.fleet.epoch());
    let courier =
        (state.changes.courier.as_ref()).filter(|it| it.has_answered(next.id()).is_some());
    // A relay cannot tell one rover from another.
    let courier = courier.filter(|_| state.identity.fleet.is_rover(state.identity.id()));
    let staying = || (roster.ids()).filter(|&id| roster.has_stayed_since(epoch, id));
    NextEpoch {
        epoch: roster.epoch,
        first_run: roster.not_before,
        lacking: courier.map(|courier| {
            (staying().filter(|&id| courier.has_answered(id) == Some(false))).collect()
        }),
    }
}

fn next_run(state: &State, run: Run) -> NextRun {
    let period = Duration::from_nanos(state.identity.fleet.timing().period_ns);
    // Another epoch may have another period, or keep to another part of it.
    let air = |it: &Identity| (it.fleet.timing().clone(), it.card.roster.shift_ns);
    let next = state
        .pending
        .as_ref()
        .filter(|next| next.not_before() <= run);
    let keeps_pace = !state.clock_waits && next.is_none_or(|it| air(it) == air(&state.identity));
    let is_in_pace = |timed| keeps_pace && timed >= state.identity.not_before();
    let starts_at = (state.run_start).filter(|it| it.is_timed && is_in_pace(it.run));
    let starts_at = starts_at.and_then(|start| {
        let periods = run.checked_sub(start.run)?.try_into().ok()?;
        (start
            .by_present_clock()
            .checked_add(period.checked_mul(periods)?))
        .ok()
    });
    // A start that was noted before a restart is wrong if the clock was set meanwhile, and then it is often too far off.
    let longest_wait = period * (state.identity.fleet.rest() as u32 + 1);
    let starts_at =
        starts_at.filter(|it| it.duration_since(Timestamp::now()).unsigned_abs() <= longest_wait);
    // A computer that slept between runs would sleep through every beacon of another timing.
    NextRun {
        run,
        starts_at: starts_at.filter(|_| !state.changes.searches()),
        expected_at: starts_at.filter(|_| state.changes.searches()),
    }
}

pub(super) fn roster(folder: &Folder, identity: &Identity) -> Vec<RosterEntry> {
    let names = folder.names(&identity.card.roster);
    let entry = |(station, &role)| RosterEntry {
        station,
        name: names.get(usize::from(station)).cloned().flatten(),
        role,
    };
    (0..).zip(identity.fleet.roles()).map(entry).collect()
}
