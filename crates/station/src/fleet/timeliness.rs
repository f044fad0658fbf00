//! Whether an epoch that is given to one station can reach the others before its first run.

use anyhow::{Result, ensure};
use quiet_mesh_core::change::Source;
use quiet_mesh_core::{Allowance, Catalog, Run, abridge};

use super::epochs::Epochs;
use crate::Folder;

/// Fails if a new announcement is too soon for a fleet with no fence, where those that it has reached
/// cannot tell that others lack it. A fence only begins it late.
pub fn check_time_to_spread(
    folder: &Folder,
    bytes: &[u8],
    next_run: Run,
    catalog: &Catalog,
) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, (new, enclosure)) = (&epochs.in_force, epochs.last().read_announcement(bytes)?);
    let is_new = !epochs.holds(&enclosure.key_id) && epochs.admit(&new, Source::Offer).is_ok();
    let len = abridge(bytes, &in_force.common_text()?).len().try_into()?;
    let earliest = next_run + Allowance::of(&in_force.fleet, len).runs;
    ensure!(
        !is_new || in_force.fleet.fence().is_some() || new.first_run >= earliest,
        "run {} is too soon for the announcement to reach every station: make the epoch again, with a --first-run of {earliest} or later. If the other stations have it already, say --catch-up",
        new.first_run
    );
    Ok(())
}
