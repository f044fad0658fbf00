use quiet_mesh_client::{FieldValue, NextEpoch, RadioState, RunProgress, Status};
use quiet_mesh_core::FieldKind;
use quiet_mesh_radio::LinkState;

use crate::daemon::State;
use crate::fleet::Identity;

/// The station's status. `heard` is the alarms that came as events.
pub(super) fn of(state: &State, heard: impl Iterator<Item = String>) -> Status {
    let (identity, node) = (&state.identity, state.node.status());
    let fleet = &identity.fleet;
    let filled = fleet.fields().iter().zip(node.input);
    let filled =
        filled.filter(|(field, _)| field.kind != FieldKind::Memo && fleet.is_rover(identity.id()));
    Status {
        station: identity.id(),
        name: identity.card.name.clone(),
        role: fleet.roles()[usize::from(identity.id())],
        epoch: fleet.epoch(),
        next_epoch: state.next.as_ref().map(|next| next_epoch(state, next)),
        season: fleet.season(),
        algorithm: fleet.algorithm().name(),
        rovers: fleet.rovers(),
        quorum: fleet.quorum(),
        slots_per_run: fleet.timing().slots_per_run,
        radio: match state.link {
            LinkState::Attached => RadioState::Attached,
            LinkState::Connecting | LinkState::Down(_) => RadioState::Down,
            LinkState::Refused(_) => RadioState::Refused,
        },
        clock: node.time.map(Into::into),
        last_run: state.last_run,
        recovering: node.recovering,
        disk_failing: state.write_error.is_some() || state.keys_error.is_some(),
        input: (filled.map(|(field, value)| FieldValue {
            field: field.name.clone(),
            kind: field.kind,
            value: field.reading(value as u32),
            max: field.max(),
        }))
        .collect(),
        progress: RunProgress {
            entries: node.entries,
            voted: node.voted,
            votes: node.votes,
        },
        alarms: alarms(state).chain(heard).collect(),
    }
}

fn next_epoch(state: &State, next: &Identity) -> NextEpoch {
    let (roster, epoch) = (&next.card.roster, state.identity.fleet.epoch());
    let courier = (state.courier.as_ref()).filter(|it| it.known() == next.serial());
    let courier = courier.filter(|it| it.has_answered(next.id()).is_some());
    let staying = || (roster.ids()).filter(|&id| roster.has_stayed_since(epoch, id));
    NextEpoch {
        epoch: roster.epoch,
        first_run: roster.first_run,
        lacking: courier.map(|courier| {
            (staying().filter(|&id| courier.has_answered(id) == Some(false))).collect()
        }),
    }
}

fn alarms(state: &State) -> impl Iterator<Item = String> {
    let has_failed = matches!(state.link, LinkState::Down(_) | LinkState::Refused(_));
    let radio = has_failed.then(|| format!("the radio is {}", state.link));
    let write = state.write_error.as_ref();
    let write =
        write.map(|error| format!("the station cannot save, so it takes no input: {error}"));
    let keys = state.keys_error.as_ref();
    let keys = keys.map(|error| format!("old keys could not be erased: {error}"));
    let silence = state.silence.map(|silence| silence.to_string());
    [
        radio,
        silence,
        write,
        keys,
        state.shut_out.as_ref().map(ToString::to_string),
        state.announcement_error.clone(),
    ]
    .into_iter()
    .flatten()
}
