//! `fleet force`: gives the vote to the fixed stations that are left, when no quorum is.

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{StationId, quorum_of};

use super::via::Via;

/// The fixed stations that get the vote, and what the operator must know of that.
pub(super) fn plan(via: &Via) -> Result<(Vec<StationId>, Vec<String>)> {
    ensure!(
        via.parent.roster.fence.is_some(),
        "this fleet's rovers vote. If a quorum of them is gone for good, retire them by hand with `provision --after --without-old-quorum`"
    );
    ensure!(
        !via.has_committed() || via.is_held_up(),
        "that station's last run committed, so a quorum is left: `fleet replace` or `fleet retire` what is destroyed"
    );
    // A rover may have no cell among the relays that are left. It would then begin the epoch alone.
    let fleet = via.parent.roster.fleet(via.catalog)?;
    ensure!(
        fleet.may_vote(via.status.station),
        "a rover may be unable to hand this in: give --via one of the fixed stations that are left"
    );
    let (heard, unheard) = via.fixed_stations().context(
        "that station heard no fence in its last run. If it has just started, repeat this after its next whole run, or else give --via another of the relays that are left",
    )?;
    let since = match via.status.last_commit {
        Some(it) => format!("That station last saw run {} commit.", it.run),
        None => "That station has seen no run commit since it started.".into(),
    };
    let mut lines = vec![
        format!(
            "The vote goes to the {} fixed stations that it heard, and a quorum is {} of them: {heard:?}.",
            heard.len(),
            quorum_of(heard.len())
        ),
        format!(
            "These {} must be destroyed, or stay off: {unheard:?}. If they are only out of reach, they go on committing, and runs get two results.",
            unheard.len()
        ),
        format!(
            "{since} Any run that only the others have saved is undone, with its inputs, state and orders. So is a change that they have committed, and a station that has begun one needs a new folder."
        ),
        "Before one of them is switched on again, give it this epoch with `rekey --catch-up`, or `fleet replace` it. `fleet voters --all` then gives the vote back.".into(),
    ];
    if unheard.is_empty() {
        lines.truncate(1);
        lines.push(format!("{since} The fleet goes on from the latest run that they or the rovers now on have kept, so first switch on every rover that you can. Any later run is undone, and the tallies that it alone counted are missing until their rovers are back."));
    }
    Ok((heard, lines))
}
