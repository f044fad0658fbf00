//! The mark of an epoch that a rover held before its first run. It lets the rover count toward a quorum there,
//! though its store is lost.

use anyhow::Result;
use quiet_mesh_core::change::Standing;
use quiet_mesh_core::{Boot, Catalog, Node};

use super::{Identity, Outlook, epochs};
use crate::binding::Binding;
use crate::{DiskStore, FileVolume, Folder};

impl Identity {
    /// Whether the `node` of this epoch is sure to leave it for the `next` below that one's first run.
    pub fn ends_in_time(&self, next: &Identity, node: &Node) -> bool {
        self.run_at_start_of(next) <= next.first_run() && node.has_kept_below(next.first_run())
    }
}

/// Marks the next epoch of a stopped rover, as its next start would.
pub fn mark_next_epoch(folder: &Folder, catalog: &Catalog) -> Result<()> {
    let own = epochs::current(folder, catalog)?;
    let next = Outlook::read(folder, &own, catalog)?.identity;
    let is_sure =
        |it: &&Identity| it.standing() == Standing::Committed && it.fleet.is_rover(it.id());
    let Some(next) = next
        .as_ref()
        .filter(|it| is_sure(it) && folder.store().exists())
    else {
        return Ok(());
    };
    let store = DiskStore::open_in(FileVolume(folder.store()), folder, &own)?;
    let (keys, boot) = (own.open_keys()?.1, Boot::Restart { salt: 1 });
    let mut node = Node::boot(own.fleet.clone(), own.id(), keys, boot, &store)?;
    node.move_into(Binding::load(folder)?.unwrap_or_default().home(folder)?);
    next.mark_in_time(own.fleet.epoch(), own.ends_in_time(next, &node));
    Ok(())
}
