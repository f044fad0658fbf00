//! What is wrong with a station as it stands. The [journal](super::journal) adds what has happened.

use std::path::PathBuf;

use quiet_mesh_client::Voting;
use quiet_mesh_core::chain::Disk;
use quiet_mesh_core::{Role, Stall};
use quiet_mesh_radio::LinkState;

use crate::daemon::{DiskTask, Shared, State, hearing};
use crate::fleet::{BY_HAND, unsaved};

/// Lost frames may shut a cell for fewer runs in a row.
const RUNS_SHUT: u32 = 3;

pub(super) fn of(shared: &Shared) -> Vec<String> {
    let state = shared.lock();
    let has_failed = matches!(state.link, LinkState::Down(_) | LinkState::Refused(_));
    let condemned = shared.store.condemned().map(ToString::to_string);
    let alarms = [
        has_failed.then(|| format!("the radio is {}", state.link)),
        state.radio_trouble.clone(),
        state.silence().map(|silence| silence.to_string()),
        state.doubts_fix.then(|| hearing::ALARM.to_owned()),
        (condemned.as_deref().or(state.faults.of(DiskTask::Save)))
            .map(|error| format!("the station cannot save, so it takes no input: {error}")),
        slow_disk(&state),
        dropped_inputs(&state),
        state.node.orders_given_up().map(|count| {
            format!(
                "the station runs from a copy or an old disk, and has given up {count} of the orders that it \
                 acknowledged, since they may have been withdrawn. They are `unknown`: give each that still holds \
                 again, with a new key. This alarm lasts a day"
            )
        }),
        lone_relay(&state),
        lost_vote(&state),
        (state.mark_error.as_ref())
            .map(|it| format!("identity/mark cannot be saved, so the station casts no vote: {it}")),
        lone_epoch(&state),
        rival_runs(&state),
        state.changes.is_barred().then(|| {
            format!(
                "the station stays in epoch {0}, since a run may have committed in it, and the next does not follow from \
                 it: make another by hand, with --after the folder of epoch {0} or --via this station",
                state.identity.fleet.epoch()
            )
        }),
        state.node.has_moved().then(|| {
            "the relay's fix or its paths show that it has moved, so no listener counts on it: put it \
             back, or survey it again for a new epoch"
                .to_owned()
        }),
        (state.runs_shut >= RUNS_SHUT).then(|| {
            "the listener keeps its cell shut, since too few relays answer it to hide a rover".to_owned()
        }),
        super::recovery::alarm(&state),
        (state.fence.as_ref().is_some_and(|it| it.needs_mending))
            .then(|| "relays are down: `quiet-mesh status` says which to mend first".to_owned()),
        (state.fence.as_ref().map(|it| it.lastingly_mute).filter(|&it| it > 0)).map(|count| {
            format!("{count} of the relays are on the air and cast no vote, as when their disks fail: their own alarms say why")
        }),
        (state.has_lost_store && state.node.status().recovering).then(|| {
            "state/store.redb was missing when the station started: it will recover from its log \
             and the mesh"
                .to_owned()
        }),
        (state.faults.of(DiskTask::EraseKeys)).map(|it| format!("old keys could not be erased: {it}")),
        (state.faults.of(DiskTask::BeginEpoch)).map(|it| format!("the next epoch cannot begin: {it}")),
        shared.store.log_error().map(|error| {
            format!("identity/own-entry is not up to date, so do not put the store back: {error}")
        }),
        state.shut_out.as_ref().map(ToString::to_string),
        state.announcement_error.clone(),
        state.changes.dropped_theft().map(|epoch| {
            format!("the theft in epoch {epoch} has lost to another change: repeat `fleet stolen`")
        }),
    ];
    let (identity, next) = (state.identity.clone(), state.next().cloned());
    let last_run = state.last_run;
    drop(state);
    // An epoch's files are erased when it ends, or when the next takes the place of lost ones.
    let is_ending = next.is_some_and(|it| {
        identity.has_reached(last_run, &it) || !identity.path.exists() && it.path.exists()
    });
    let files = identity.files().map(|name| identity.path.join(name));
    let is_missing = |file: &PathBuf| file.try_exists().is_ok_and(|exists| !exists);
    let lost_files = files
        .filter(|file| !is_ending && !unsaved::has(&identity.path) && is_missing(file))
        .map(|file| {
            let file = file.display();
            format!("{file} is missing, so the station cannot start again: {BY_HAND}")
        });
    alarms.into_iter().flatten().chain(lost_files).collect()
}

fn dropped_inputs(state: &State) -> Option<String> {
    let count = state.node.status().dropped;
    (count > 0).then(|| {
        format!(
            "the station has dropped {count} of the inputs that it acknowledged: `quiet-mesh \
             dropped` lists them, and sends them again or dismisses them"
        )
    })
}

fn lost_vote(state: &State) -> Option<String> {
    let why = match (super::status::voting(state)?, state.node.voters_disk()?) {
        (Voting::Behind, Disk::Unmarked) => {
            "it has no record of its last vote, and will catch up with the next proposal. If its folder was \
             moved here, stop it and run `quiet-mesh bind --moved`"
        }
        (Voting::Behind, _) => {
            "it has lost what it saved, and will catch up once any station brings the last run that it voted for"
        }
        (Voting::CannotSave, _) => "it cannot save",
        (Voting::Votes | Voting::NoVote, _) => return None,
    };
    Some(format!("the station counts toward no quorum: {why}"))
}

fn rival_runs(state: &State) -> Option<String> {
    let (first, last) = state.rival_runs.clone()?.into_inner();
    Some(format!(
        "the vote was forced from run {first}, but the earlier voters went on until run {last} at least. Those runs may \
         have two results, and what only that side has committed is undone: `season_sum` may lack tallies until each \
         rover has been counted again"
    ))
}

fn lone_relay(state: &State) -> Option<String> {
    let stall = state.node.status().last_run?.stall?;
    (stall == Stall::NoRollCall && state.identity.role() == Role::Relay).then(|| {
        "the relay hears no other relay. Either they are down, or it has missed an epoch and may \
         need `rekey --catch-up`"
            .to_owned()
    })
}

fn lone_epoch(state: &State) -> Option<String> {
    let late = state
        .pending
        .as_ref()
        .filter(|_| state.changes.committed().is_none())?;
    let is_due = Some(late.not_before()) <= state.last_run;
    (is_due && !state.changes.has_lapsed(&state.node)).then(|| {
        format!(
            "epoch {} is late, since no run has committed it. It takes force once a quorum holds it, as after a \
             break is mended. If that cannot wait, repeat the change --via a station whose runs commit",
            late.fleet.epoch()
        )
    })
}

fn slow_disk(state: &State) -> Option<String> {
    let allowed = state.save_time();
    state.saves.are_late(allowed, state.last_run).then(|| {
        format!(
            "the disk of state/store.redb is slow: a save took more than the {} ms that the \
             class's `save_ms` gives it, so the station may miss its entry or its vote",
            allowed.as_millis()
        )
    })
}
