use serde::{Deserialize, Serialize};

use crate::durable::receipt_id;
use crate::{Outcome, Recovery, Run, StationId, StoreError};

/// What has become of an acknowledged input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "fate")]
pub enum Fate {
    /// The station has no record of a committed run since then that had it as a member.
    Waiting {
        /// The runs since the input that the station committed while excluded.
        excluded_from: Vec<Run>,
        /// Whether the station has yet to catch up. If it lost its disk, the input may be counted
        /// already, or lost.
        recovering: bool,
    },
    /// A committed run counts it, and so will every later one that has the station as a member.
    Counted {
        /// The first such run that the station has a record of.
        run: Run,
    },
    /// It went with a disk before the mesh held it. No run will count it, so offer it again.
    Lost {
        /// The run that settled the station's input without it.
        run: Run,
    },
    /// The station's records of it went with a disk, it never took that key, or a copy of it is
    /// running. Compare [`Outcome::counted`] with your own.
    Unknown {
        /// The first run that counted the station since.
        run: Run,
    },
}

/// The fate of an input, from `outcomes` in order since its first run. `on_disk` is whether the
/// disk holds the input's receipt, if that can be told.
pub fn trace_fate(
    station: StationId,
    first_run: Run,
    key: Option<&str>,
    on_disk: Option<bool>,
    is_recovering: bool,
    outcomes: impl Iterator<Item = Result<Outcome, StoreError>>,
) -> Result<Fate, StoreError> {
    let id = key.map(|key| receipt_id(key, first_run));
    let mut held = Some(true);
    // A key that neither this disk nor a lost one can have held was never acknowledged here.
    let mut is_plausible = on_disk != Some(false);
    let mut excluded_from = Vec::new();
    for outcome in outcomes {
        let Outcome {
            run,
            decision,
            counted,
            recovering,
            clone_heard,
            recovery,
            ..
        } = outcome?;
        if let Some(recovery) = recovery.filter(|it| after(it.since_run) >= first_run) {
            is_plausible |= recovery.disk_was_old;
            let was_on_disk = id.is_some_and(|id| recovery.receipts.contains(&id));
            let on_disk = on_disk.or(was_on_disk.then_some(true));
            let disk_is_whole = on_disk == Some(true) && !recovery.disk_was_old;
            if recovery.restored_through < Some(first_run) {
                held = on_disk;
            } else if hides_a_recovery(&recovery, first_run) && !disk_is_whole {
                held = None;
            } else if held.is_some() && recovery.restored_through == Some(first_run) {
                held = Some(true);
            }
        }
        // The copies' inputs differ, and the mesh keeps those of only one.
        held = held.filter(|_| !clone_heard);
        // An entry from before a restart may follow a loss that only the next recovery will show.
        if counted.is_some() && (!recovering || run == first_run && is_plausible) {
            return Ok(match held {
                Some(true) if is_plausible => Fate::Counted { run },
                Some(false) => Fate::Lost { run },
                _ => Fate::Unknown { run },
            });
        }
        if decision.is_some_and(|decision| decision.excluded.contains(&station)) {
            excluded_from.push(run);
        }
    }
    Ok(Fate::Waiting {
        excluded_from,
        recovering: is_recovering,
    })
}

/// Whether the mesh's entry is late enough to come from a start that the disk knows nothing of,
/// and that may have lost the input. A start takes one run to recover, and enters the next.
fn hides_a_recovery(recovery: &Recovery, first_run: Run) -> bool {
    recovery.restored_through > Some(after(recovery.disk_through).max(first_run))
}

fn after(run: Option<Run>) -> Run {
    run.map_or(0, |run| run + 1)
}
