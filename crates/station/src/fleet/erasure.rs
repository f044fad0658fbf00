//! No epoch that a station holds opens a run from before the one that its keys in force are at.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use quiet_mesh_core::{Keys, Ratchet};

use super::epochs::{Epochs, hold};
use super::identity::KEYS;
use super::{Identity, Roster};
use crate::Folder;

impl Identity {
    /// The time that its `keys` have reached, unless they still wait for its first run.
    fn time_of(&self, keys: &Keys) -> Option<i128> {
        (keys.run() >= self.first_run()).then(|| self.card.roster.run_times().ns_of(keys.run()))
    }

    /// Whether its keys were past the first run of `later` before that epoch was made, by the two computers'
    /// clocks. A wrong time has then taken them there, and the station has missed no run of it.
    pub(super) fn was_misled(&self, later: &Roster) -> bool {
        let made = UNIX_EPOCH + Duration::from_millis(later.issued_ms);
        let reached_ns = self.open_keys().ok().and_then(|it| self.time_of(&it.1));
        let written = self.path.join(KEYS).metadata().and_then(|it| it.modified());
        // A computer that dates them before their own epoch has no sound clock.
        let own = UNIX_EPOCH + Duration::from_millis(self.card.roster.issued_ms);
        reached_ns > Some(later.run_times().ns_of(later.first_run))
            && written.is_ok_and(|it| (own..made).contains(&it))
    }

    /// Moves the keys of this epoch, which waits in `folder`, on as far as the `keys` of the one that is `running`.
    /// It may be overdue, or have gone by hand with a ratchet that an epoch which starts sooner shares.
    pub fn keep_up_with(&self, folder: &Folder, running: &Identity, keys: &Keys) -> Result<()> {
        let Some((ns, _turn)) = running.time_of(keys).zip(hold(folder, self)?) else {
            return Ok(());
        };
        let (mut file, old) = self.open_keys()?;
        let mut own = old.clone();
        own.erase_before(ns, self.card.roster.run_times());
        if own != old {
            file.overwrite_with(&own)?;
        }
        Ok(())
    }
}

impl Epochs<'_> {
    /// Gives the `keys` that an announcement has for `roster` the station's ratchet, and moves them on as far
    /// as its own. With a `fresh` ratchet from the operator, they stay where they are.
    pub(super) fn bring_up_to_date(
        &self,
        keys: &mut Keys,
        roster: &Roster,
        fresh: Option<&Ratchet>,
    ) -> Result<()> {
        let times = roster.run_times();
        if let Some(ratchet) = fresh {
            if roster.has_ratchet {
                keys.take_ratchet(ratchet, times, true);
            }
            return Ok(());
        }
        if roster.has_ratchet {
            let kin = (self
                .all()
                .find(|it| it.card.roster.has_operator_key_of(roster)))
            .context("this station has no epoch of that operator key")?;
            let own = kin.open_keys()?.1;
            keys.take_ratchet(
                own.ratchet().context("its keys lack a ratchet")?,
                times,
                true,
            );
            // That epoch keeps the ratchet for any that starts sooner than this one.
            if kin.is_entered() {
                keys.advance_ratchet_to(times.ns_of(roster.first_run));
            }
        }
        let now_ns = self.in_force.time_of(&self.in_force.open_keys()?.1);
        (now_ns.filter(|_| roster.has_ratchet || !self.in_force.was_misled(roster)))
            .inspect(|&ns| keys.erase_before(ns, times));
        Ok(())
    }
}
