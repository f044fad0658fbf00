//! What a start takes over from the saved outcomes, so that a station which sleeps between runs has
//! the alarms that take several.

use quiet_mesh_core::{Outcome, Run, StationId, StoreError};
use serde::Deserialize;

use super::journal::Journal;
use crate::daemon::{FenceNews, Shared};

/// A start reads no more outcomes than this.
const MOST_RECALLED: usize = 1024;

pub(super) fn recall(shared: &Shared) -> Journal {
    let mut journal = Journal::default();
    // A store that cannot be read has an alarm of its own.
    for outcome in last_outcomes(shared).unwrap_or_default().iter().rev() {
        journal.count_aborts(outcome);
        recall_fence(shared, outcome);
    }
    journal
}

/// From the latest that may be told, back to the second commit.
fn last_outcomes(shared: &Shared) -> Result<Vec<Outcome>, StoreError> {
    let state = shared.lock();
    let (Some(last), taken_back_from) = (state.last_run, state.node.taken_back_from()) else {
        return Ok(Vec::new());
    };
    let numbering = state.node.numbering().clone();
    drop(state);
    let runs = shared.store.ended_runs(0..=last)?.into_iter().rev();
    let runs =
        runs.filter(|&it| it < taken_back_from.unwrap_or(Run::MAX) && !numbering.rests_in(it));
    let (mut outcomes, mut commits) = (Vec::new(), 0);
    for run in runs.take(MOST_RECALLED) {
        let outcome = Outcome::load(run, &shared.store)?;
        commits += usize::from(outcome.as_ref().is_some_and(|it| it.decision.is_some()));
        outcomes.extend(outcome);
        if commits == 2 {
            break;
        }
    }
    Ok(outcomes)
}

fn recall_fence(shared: &Shared, outcome: &Outcome) -> Option<()> {
    let unheard = outcome.decision.as_ref()?.result.get("relays_down")?;
    let unheard = Vec::<StationId>::deserialize(unheard).ok()?;
    let mut state = shared.lock();
    // An earlier epoch may have had another fence.
    let layout =
        (state.identity.fleet.fence()).filter(|_| outcome.run >= state.identity.not_before());
    state.fence = Some(FenceNews::after(
        state.fence.as_ref(),
        outcome.run,
        layout?,
        unheard,
        0,
    )?);
    Some(())
}
