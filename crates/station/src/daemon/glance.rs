//! Takes an announcement up in memory, ahead of the disk.

use quiet_mesh_core::change::{Heard, Source, Standing};
use quiet_mesh_core::unabridge;

use super::State;
use crate::fleet::{RadioClock, Roster};

impl State {
    /// Has a fixed station hold any command among what it has `heard`, with no wait for the disk's thread. As the
    /// proposer it can then name that though its card hangs. If another had to, posts would hear that a change is near.
    pub(super) fn glance_at(&mut self, heard: &[Heard]) {
        if self.identity.fleet.index_of(self.identity.id()).is_none() {
            return;
        }
        for heard in heard {
            let Heard::Whole(abridged) = heard else {
                continue;
            };
            // The disk's thread reads it again, and reports what is wrong with it.
            let reader = self.pending.as_ref().unwrap_or(&self.identity);
            let whole = unabridge(abridged, &self.identity.common_text());
            if let Some(Ok((roster, _))) = whole.map(|it| reader.read_announcement(&it))
                && self
                    .changes
                    .weigh(&roster.as_successor(), false, &self.node)
                    == Ok(Some(Source::Offer))
            {
                self.hold_in_memory(&roster, abridged);
                self.changes.follow(&mut self.node);
            }
        }
    }

    /// Passes a command on before it is saved, or every hop would wait for a card. It gets no vote until then.
    pub(super) fn hold_in_memory(&mut self, roster: &Roster, abridged: &[u8]) {
        if self.radio_clock() == RadioClock::Believed {
            (self.changes).hold(Some(roster.pending(Standing::Offered, false)), abridged);
            (self.pending, self.only_in_memory) = (None, Some(roster.serial()));
        }
    }
}
